# `call --batch` gave up on answers that a voter remembered

**How it showed.** An independent tester killed the command, restarted two of three voters from new snapshots, and repeated it. With replies of 60 KB, `--answers` lacked over 60 lines, and with the third voter frozen, over 1,400. It exited with 0, and said nothing.

**Cause.** `Command.Replica` holds only for a first attempt. After `overloaded` or a lost connection, the client sent the copy to its current replica, whose `out_of_sequence` passed for the named voter's word.
Also, one voter's word was enough, and the report did not count an earlier run's answers.

**Fix.** Each copy goes to its voter alone, and that voter is asked again until it has spoken for every missing answer. If it gives nothing for `--timeout`, a run whose `--answers` is a regular file stops, and names it. The report counts what the file still lacks after its last line.
The first question can still overload a voter, since the size of the replies is not yet known. The second has the narrow window.

**Cost.** Such a run cannot go on while a voter is away and the others have forgotten, unless `--addr` leaves that voter out. Other runs go on, and report the loss.
After a restore, the answers up to the file's last line are asked for, but an absent voter is not waited for, and their loss is not counted.

**Test.** `TestAnswersAreGivenUpOnlyOnEachVotersOwnWord`, which failed without the fix.

**Attack.** Another independent tester ran a dozen files on real processes, with voters killed, stopped, frozen or removed, and the command killed too. No answer was missing or repeated.
With one voter down and the rest forgetful, it stopped and named that voter. With `--addr` it finished, and counted exactly the missing answers. By reading, a voter whose handshake takes over half a second may stop it in the same way. [It did](batch-cannot-ask-a-distant-voter.md).

# Moving the only voter stopped the archive, with no alarm

**How it showed.** An independent tester of the operator's tools moved the only voter of a cluster. The archiver never found its successor, which showed no archive and no alarm.

**Cause.** An archiver asks the voters that it knows for the others every two seconds, and a replica learns of an archive only from its archiver. The old voter could be gone between two looks. Replacing every voter while the archiver is down did the same.

**Fix.** `rulebook voters` removes no voter while it knows of an archive that none of the other voters that answer does. It says what it waits for. `--force` passes over that, so that a voter cannot keep its seat by inventing an archive.

Another tester found that a restart of that voter ended the wait (`restart-ends-the-wait-for-an-archiver`). Now only its own word, or another voter's, does.

**Test.** `only-voter-with-an-archive.txtar`, which fails without the fix.

**Cost.** One more survey before each removal, which takes three seconds if a voter is silent. The check is the command's, so a program that calls `ChangeVoters` has none. A voter that is added, or gets a new disk, still keeps no log for an archive until its archiver has reported.

**Attack.** The second tester worked on real processes, and that script passes with the last fix. In one run, `voters move` said that nothing was changed when its last step was refused, although it had promoted the successor.

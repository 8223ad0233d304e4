# A voter that had halted for a failed log panicked when its leader's connection closed

**How it showed.** A voter could not read a batch from its disk, and halted, as it should. Then its connection to the leader closed, and the process died with `panic: damaged on disk`.

**Who found it.** An independent review of release 1.1.0.

**Cause.** `Replica.Lost` drove the Raft library without checking that the log works, or catching its failure, as the other entrances do. So a withdrawn voter could also still answer a kept request for a vote.

**Fix.** `Lost` is guarded like the others, and `Vouch` catches a failure too. We went through the replica's other entrances: the rest are guarded, or read no log.

**Test.** `failed-log-then-closed-connection.txt` and `failed-save-then-closed-connection.txt`.

**Cost.** None.

**Attack.** An independent reviewer read the replica's other ways in for a use of the log that nothing catches, and found none. Only its own story was run.

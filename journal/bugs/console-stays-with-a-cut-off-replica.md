# `rulebook console` stayed with a replica that was cut off

**Who found it.** An independent test of the clients, by a model.

**How it showed.** Look-ups got 503 `no_majority` for good, while the other two voters served. The console was also stranded once all the voters had moved.

**Cause.** It moved on only after an error of the transport, and kept the list of voters that it began with.

**Fix.** A 503 under `/v1/` also sends it to the next replica, and is passed on only if none does better. It asks for the voters every five seconds.

**Test.** `TestTheConsoleLeavesAReplicaThatDoesNotServe` and `TestTheConsoleFollowsTheVoters`.

**Cost.** A status from each voter every five seconds.

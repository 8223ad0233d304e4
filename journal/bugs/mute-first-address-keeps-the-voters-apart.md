# A name's first address that accepted and said nothing kept the voters apart

**Found by** a developer's trial of the real programs behind bad name servers and addresses, by a model. Until then that had only been read.

**How it was tried.** Three voters, MinIO and a fake Kafka had names, in a network of their own. Thirty commands, the console's relay, the archiver, the exporter and the gateway then ran under each fault.

| Fault | Before | Now |
|---|---|---|
| The first name server is dead | All worked, 5 s later. The console's survey called the other replicas unreachable at first, and each new connection to S3 or Kafka waited 5 s | Only a process's first look-up of a name waits |
| Each name's first address drops all packets | The survey never reached another replica. The archiver took 33 s to start, and the exporter 15 s | The survey works, and they take 3 s and 1 s |
| One voter is paused | All worked. `revoke` waits 13 s, as it says | Not run again |
| Every voter and both stores are paused | Each command ended within 4 s of its `--timeout`, `verify` in 60 s and the relay in 12 s. The services went on afterwards | Not run again |
| Each name's first address accepts, and says nothing | **No voter ever reached another** | The cluster serves, and commands take 5 s longer |

**Cause.** A name's addresses race only until TCP connects, so a hung proxy wins every time. The survey, S3 and Kafka did not use `internal/dial` at all.

**Fix.** An address that has given no answer goes last for a minute, and those three dial as the rest do. A command's first search for a status dials again after five seconds.

**Tests.** `TestAnAddressThatAcceptsAndSaysNothingGoesLast` and `TestTheSearchForAStatusDialsAgainAfterASilence`. That the survey, S3, Kafka and the voters use this was seen only in the trial.

**Cost, and what is left.** After a replica was paused, its name's addresses may be tried in another order for a minute. A handshake for a first status is begun anew after five seconds.
With S3's first address mute, `verify` and `export` still failed after a minute, since the library does not repeat its request for the bucket's region. We now do, once (`TestAFirstRequestThatIsNeverAnsweredIsSentAgain`). So a server that is wholly silent takes two minutes to fail them.

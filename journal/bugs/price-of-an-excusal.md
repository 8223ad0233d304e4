# Four connected voters did not serve, because one of them had been silent for five seconds

**How it showed.** It was found twice, as `price-of-an-excusal` and `excused-voter-stops-a-majority`. One voter is cut off or paused for over five seconds, three others are lost, and the first returns.
The four reach each other, none has restarted, and none answers. That showed in the simulator, on seven real processes, and in the audit's `leap`.

**Who found it.** An independent review of release 1.1.0. That release's documents had admitted some of it.

**Cause.** The leader excused any lone voter for its silence, and rule 12 then bars that voter until four others have readmitted it.

**Fix.** The leader now also needs evidence that the voter's process has ended ([ending.go](../../internal/node/transport/ending.go)). Either the voter closed its link and its address then turned a new connection away, or it says in the handshake that it has withdrawn.
Every voter gathers evidence, so the next leader has it too. Any packet from the voter withdraws it, and so does a roll that names a later boot. The rules of safety are as before, and the model allows any policy.

**What is still open.** A voter that really was stopped is still excused, as is one behind a firewall that resets its connections. If three others are lost before it is readmitted, the four wait.
No rule can end that wait while an excused voter is done without after a power cut, and three disks may be old. Suppose that the voter and three others could answer a command.
Those three then come back on old disks, the other three return, and the voter is away. The six see exactly what they would after a power cut with that voter excused, so they go on, and lose the answer.
The model shows it too (`NO_12_ACKS`, `NO_12_VOTES`, and events 2 and 9). Excusing nobody would end this wait, but then every power cut would wait for a voter that was known to be down.

**Test.** `four-connected-voters-serve.txt` and `four-connected-after-an-excusal.txt` failed without the fix. `TestAnyMajorityServes` cuts off and pauses voters at random, and then leaves a bare majority.
`evidence-against-an-earlier-boot.txt`, `next-leader-excuses.txt`, `machine-dies-in-silence.txt` and the tests in `ending_test.go` cover the evidence. The planted bugs are `excused-for-silence` and `old-evidence`.
Older stories that needed a silent voter to be excused now stop it, or forge the evidence with the verb `reject`. What remains is a limit. `excused-voter-as-the-fourth-waits.txt` shows that the four wait, run nothing, and serve once the others return.

**Cost.** Availability. A machine that dies in silence, by its power, kernel or cable, is no longer excused. Until it returns, is removed, or has [outlasted the patience](../healing-after-a-lost-site.md), a power cut waits for it, and `status` says so.
Below format level 3, the same holds if [the leader did not see the process end](evidence-lost-in-a-restart.md). Tests that stand in for a power cut by killing a process leave evidence, which a real one does not: the stories' verb for that is `vanish`.
No format changes: the handshake has one more reason for a refusal.

**Attack.** An independent reviewer found that [a leader which started after the voter's end never excused it](evidence-lost-in-a-restart.md). Five of 1,200 new seeds of `TestOutages` also ended stuck. In the two that were traced, a packet of the dead boot came after the simulator's one report of its end, and withdrew the evidence. The transport repeats its report for two seconds, and the simulator now does too. The transport itself was only read.

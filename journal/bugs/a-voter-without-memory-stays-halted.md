# A voter that briefly could not map memory stayed halted

**What went wrong.** A model's stress test lowered voters' limits on address space for a moment. Eight of 21 halted, since they could not map an instance of the rules, and stayed so after the limit was lifted.
Four did so together, and calls stopped until an operator restarted them.

**Why.** Every error of the host was taken for one that lasts, like a binary that is too old.

**The fix.** `ENOMEM` is told apart, at each place where it can arise:

| Where | What happens now |
|---|---|
| An instance or a compilation, while executing | The turn is undone, as for a change of leader, and tried again every 100 ms. Meanwhile the replica does not serve or lead, and raises an alarm |
| The same, while loading a snapshot | It loads again after 5 s |
| Compiling ahead | It tries again after 1 to 30 s, and then replaces its vote of `incapable` |
| Pages for the state | A table cannot stop half-way through a block, so the replica waits there for up to a minute, before it ends as it used to |

I first meant to halt as before, and load the snapshot again later. That takes as long as a restart, and needs more memory just when there is none.
If Go's own heap cannot grow, the process still ends, and its supervisor starts it again.

With three real voters under load, each limited to 12 MiB beyond its size for about four seconds, all three met the shortage. Two went on as soon as the limit was lifted, and the cluster served again. The third had ended, since its heap had to grow.
In two other tries, in which the limit was lower or a compilation was under way, two of the three ended that way before any met the shortage.

**Tests.** `TestATurnThatFindsNoMemoryRunsAgainWithTheSameResults` refuses a quarter of all loads, and compares the machine with a sound one. `TestVotersGoOnByThemselvesAfterAShortageOfMemory` refuses all voters at once.

A later trial, by a model that did not write the fix, never reached the shortage on real processes. It lowered the limit around upgrades, rollbacks and restarts, to anything from 300 MiB below a voter's size to 60 MiB above.
Voters either went on unharmed, or ended because Go could get no memory, which happened 58 times. Each served again once it was restarted, and no answer was lost or wrong. So under such a limit, the supervisor is the usual way back.

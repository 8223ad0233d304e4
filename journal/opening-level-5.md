# Opening level 5

**The problem.** The worst bugs of release 1.3.0 change results, so they need a new level. Serving at three levels would give each fix two more halves, as it did in 1.2.0.
So 1.4.0 serves at 4 and 5, and treats level 3 as [1.3.0 treated 1 and 2](old-levels-are-read-and-not-served.md).

## Knowing an earlier release

A leader raised an outdated cluster once every report said `Raises`. But 1.3.0 says that too, and serves at level 3. With only the constant changed, one new binary that won an election would have raised a serving cluster, and taken away its way back to 1.2.0.
A report now gives the level to which its release raises, so the next release needs no new field. `Raises` stays, because 1.3.0 also reads it as "this report has waivers".

## What went, and what stayed

The client port no longer asks for the level, since no command passes below level 4: not for jobs, the patience, jumps or a receipt's grace. The Go client no longer filters events for a replica that cannot.

Three guards stay, though they look alike:

| Guard | Why |
|---|---|
| A leader sets no ceiling, and excuses nobody for silence, below level 4 | A new binary can lead a cluster of 1.2.0 while it waits, and must not halt it |
| The client refuses `--keep-old` below level 4 | A replica of 1.2.0 would skip the field, and destroy the old rows |
| A replica withholds from the command line of 1.2.0 a finding that it would not show | That program would call the plan passed |

Each refuses an old program. None serves one.

## Fixtures

The fixtures of level 4 were recorded before 1.3.0's last commits, and hold no repair in the middle of a pass. `repairs-4.txtar` has the released binary record both kinds, and a write after a repair's rollback.
They hold the old wrong order, which is the point: nine of thirty equal members end with another balance, and must go on doing so at level 4.
Level 5 has no fixtures until it is released.

## Tests that changed

The rolls now start from 1.3.0, with the same steps. `beside-level-3.txtar` and `client-of-1.2.0.txtar` take over what still applies from the three scripts, the story and the Go test that served at level 3.

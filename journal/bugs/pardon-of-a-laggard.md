# An override failed, or began a history every second, while one of its voters caught up

**How it showed.** In the simulator, an operator vouched for four voters and accepted a loss, and one of them was 32 MB behind. A leader was elected, gave up after a second, and none was elected again.
A plain `vouch` went on instead, but began 41 histories in a minute while a voter copied a snapshot. A term can count only 4,095.

**Who found it.** An independent review of release 1.1.0.

**Cause.** A vouched boot counts only in the founder's first term, and rule 9 ended that term after a second without a commit. The override then had to be founded again.
The second era was drawn without the bit that marks an accepted loss, so the excused voter was barred once more.

**Fix.** A founder calls no election for a stall while it has committed nothing, and still hears the boots that elected it. It does if one of them has ended, so that a second `vouch` can take effect, or if it has lost its snapshot.
An override that is founded again before any batch of its era is committed keeps the bit. In the last era, `vouch` is refused and no history is begun, so a term cannot wrap. These are timers and policy, which the model leaves free.

**Test.** `pardon-of-a-laggard.txt` and `TestOneOverrideBeginsOneHistory` failed without the fix. Each half has a story and a planted bug of its own: `founder-waits-for-a-laggard.txt` for `founder-gives-up`, and `pardon-is-founded-again.txt` for `pardon-forgotten`.
`TestTheLastEraTakesNoOverride` covers the limit.

**Cost.** None.

**Attack.** An independent reviewer found a stop that the fix had caused. A founder waited for ever for one voter that was heard and saved nothing, even after two more had returned and been vouched for. It now gives up once a majority has saved its roll without the laggard. `founder-is-relieved.txt` failed before that, and the planted bug is `founder-never-gives-up`.

A second reviewer read that fix, and saw its planted bug caught. Nothing was found.

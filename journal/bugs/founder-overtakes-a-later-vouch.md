# A leader that an earlier override had elected overtook a later `vouch`, so an answer was lost and the history kept its name

**How it showed.** In the simulator, as in [the bug that it varies](old-leader-overtakes-a-vouch.md). The old leader had founded the present history, and was still in its first term.

**Who found it.** An independent reviewer of [the fix for old leaders](old-leader-overtakes-a-vouch.md).

**Cause.** The check that no other leader proves vouched boots exempted every founder's first term, which lasts for as long as that founder leads.

**Fix.** Where a majority rests on an operator's word, a roll is accepted only on a majority of proven boots and of those that elected this leader, and never because all are present.
The check also looks at the acknowledgements themselves, since the vouched voters need not all have been heard within one lease. No test shows that half: the story that we tried passed without it.

**Test.** `founder-overtakes-a-later-vouch.txt` failed without the fix. The planted bug is `founder-overtakes-a-vouch`.

**Cost.** None that we know of.

**Attack.** An independent reviewer read that the new rule accepts no roll which the old one refused, and saw the planted bugs caught. Nothing was found.

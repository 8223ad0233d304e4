# A leader from before an outage overtook a `vouch`, so answers were lost and the history kept its name

**How it showed.** In the simulator, the leader's site was cut off, and the other four answered a payment. They came back on old disks, and were vouched for. The old leader returned before they had founded a history.
All seven acknowledged its roll, the payment's index was given out again, and no history began.

**Who found it.** An independent review of release 1.1.0.

**Cause.** An override outranked the presence of all the voters only among pre-votes. A sitting leader needs none for its roll, and one that calls an election by rule 9 skips them.

**Fix.** Voices that are a majority only on an operator's word elect nobody outside a founder's first term, and no other leader's roll is accepted while they are heard. The old leader stalls, and the founding goes ahead.
Both checks are needed, since `voiceForRoll` hides a vouch from the first. The model has the rule too, and breaks without it (`OUTLIVED`, `NO_OUTRANK`).

**Test.** `old-leader-overtakes-a-vouch.txt` failed without the fix. The planted bugs are `roll-overtakes-a-vouch` and `election-overtakes-a-vouch`.

**Cost.** A vouch that the missing voters' return has made needless still begins a history, about a second later, unless a proven majority is back.

**Attack.** An independent reviewer told the story with an old leader that had itself been elected by an override, and [lost the payment again](founder-overtakes-a-later-vouch.md). That is mended.

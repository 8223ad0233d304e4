# After a power cut, one halted voter of an abandoned history took the lead, and halted the other six

**How it showed.** In the simulator, two rival overrides left one voter halted with the abandoned history, whose era was the higher. After a power cut it had forgotten that it had parted, and its log counted as the longest.
All six elected it, halted at its first append, and told the operator to discard the history that had been serving.

**Who found it.** An independent review of release 1.1.0.

**Cause.** Only a proven majority ignored a higher era, and after a power cut nobody is proven.

**Fix.** Rule 5 of [history.go](../../internal/replica/consensus/history.go): a voter takes neither a campaign nor a term from a higher, rival history that has lost its own last final batch. The six then elect one of their own, and the seventh parts as before.
The rule lapses once the voter hears that its own history has no majority, so the holders of a lost history still vote, and then halt. It also yields to a `vouch`, so stop the rival's voters before one. If the majority cannot do without the rival's voters, its status names them, and says what to do.
Our first rule covered every higher era, and vouched voters too. Seed 12 of the reckless vouches then drew an era every three seconds, since voters learned the rival's term from a laggard, and gave it their pre-votes but not their votes.
We did not record the parting on the disk. That needs a new format, and misses a voter that first turns up after the power cut. Nor does the rival part for a majority that is unproven, since one old disk could then halt the true history.
The rule only withholds votes, which the model allows. It has no rival overrides.

**Test.** `abandoned-history-after-a-power-cut.txt` failed without the fix. `abandoned-history-is-needed.txt` and `abandoned-history-is-the-lower.txt` play the other two cases. The planted bugs are `elect-an-abandoned-history` and `minority-shuns`.

**Cost.** None that we know of.

**Attack.** An independent reviewer ran new seeds of the reckless storms, and found no fault. By reading, and not run: the rule does not cover a rival that was frozen while it led, whose appends halt voters that are not yet proven until they are restarted. And a wiped voter still takes the rival's term, so that the others shun it too.

# A founder that returned late renamed the history

**Found by** independent tests of overrides, by models, over [several](proven-founder-renames-the-history.md) [earlier](given-up-era-stops-the-cluster-after-a-power-cut.md) [fixes](hand-over-lets-a-vain-era-spread.md).

**How it showed.** A vouch came to nothing, and the others served on. Its era still spread if the founder had restarted, had missed a removal, or returned in a long election or while a voter was away. Every reader of the feed then had to begin again.

**Cause.** Only memory said why an era had been drawn, and giving one up forgot that it had been drawn at all. So a founder that was in any doubt had to spread it.

**Fix.** The disk keeps both facts ([vain.go](../../internal/replica/consensus/vain.go)), and so does that of a voter which only voted in the era. Each may now give it up without hearing everyone, which removed the rules for insisting and for removed voters.
Until it has listened for a second, such a voter tells those of a lower era nothing but a campaign. That only withholds messages. The notes are saved as marks of eras that cannot exist, which release 1.3.0 reads and ignores.

**What failed.** Having the majority ignore a vouch for as long as it could elect a leader stopped `pardon-of-a-site.txt` for good: three voters did not know that they were excused.
Noting only the founder's last era stopped the cluster after a power cut, since it had drawn several, and another voter held the first.

**Test.** The four stories `founder-is-cut-off-and-restarts`, `founder-returns-after-a-removal`, `founder-returns-in-a-long-vacancy` and `founder-returns-while-a-voter-is-away`, and `voter-returns-with-a-vain-era`. It was not run on real processes.

**Cost.** An override whose first campaign fails may take a second longer. A voter that gives an era up counts as an old disk until it is proven. An era that release 1.3.0 drew has no note, and may still spread.

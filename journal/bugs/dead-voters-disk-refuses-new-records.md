# A voter that died while its disk was short kept new records refused for five minutes

**Found by** `TestStormsOnShortDisks`, in about one seed of eighty, such as 78 and 148.

**How it showed.** A minority was killed for good just after a ceiling was set. The rest had plenty of room, and refused every new record.

**Cause.** [The fix for a restart](restart-of-a-short-voter-lifts-the-disk-ceiling.md) froze the ceiling while such a voter was away. But new records stop at 90% of its room, and it is lost only near 125%.

**Fix.** Nobody can tell a dead voter from one that reboots, so the leader now serves both cases. It freezes the ceiling for 20 s. Then it lets new records take half of what that voter last had left, so that it still fits if it returns.
After five minutes the voter no longer counts, as before. Merely shortening the five minutes would have passed the search too, but a reboot would then have cost the voter.

**Tests.** Those seeds.

**Cost.** Callers who use up that half still wait for the five minutes, or for `rulebook voters remove`. A leader that has not heard the absent voter since its own start keeps the ceiling frozen for all that time.
At first it lifted it after 20 s. An independent test of the fix, by a model, then saw that voter return to a full disk (`TestACeilingOutlastsARestartOfAllButTheShortVoter`).

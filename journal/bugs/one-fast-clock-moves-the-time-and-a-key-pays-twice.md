# In a cluster that had grown, one fast clock moved logged time for good

**Found by** an independent test of the core, by a model.

**How it showed.** A founder restarted with a damaged `voters.json` and a clock that was an hour fast. Two of three voters then served an hour ahead, and a key paid twice.

**Cause.** The roster counted its majority from the cluster file, which again listed one voter. The founder kept the reckoning that it began alone, and the others adopted it.

**Fix.** The roster's majority also counts every voter that the log has. All its users go through that one method. But the log may be stale too, or empty. So until a replica has served, its reckoning names the voters that it rests on. It drops it when those change, and a voter that counts others does not adopt it.

**Left open.** With some voters away, a right clock and timer beside a slow pair look just like a fast pair beside a right one. A clock that falls behind gradually therefore drags the time with it, since lagging heals. And fast timers that were cut off come back ahead by what they gained, since more than a second apart the right clock looks like one that was set back.

**Test.** `TestAMajorityOfAStaleListMovesNoTime`.

**Cost.** One more field in the reports of a voter that has yet to serve. Release 1.3.0 ignores it.

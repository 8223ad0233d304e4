# `vouch` and `salvage` missed an observer that held answered writes

**How it showed.** An independent tester of the operator's tools cut the power, and brought back an old disk. An observer that was in no `cluster.json` had ten answered top-ups. `salvage` left them out, and `vouch` lost them without `--force`.

**Cause.** Such an observer was known only as a replica's child, and a voter that does not serve takes none.

**Fix.** An observer with no parent keeps asking every voter. Each now lists those as `seekers` in its status, for 30 s and up to 1,024, and both commands ask them.

**Test.** `vouch-asks-an-unlisted-observer.txtar`, which fails without the fix.

**Cost.** One more field in the status. An observer that is down, or has not yet reached a voter, is still not asked.

**Attack.** The finder's script passes. Another independent tester left six real observers of both releases alone for 70 s. All were listed within 2 s, and stayed listed for 50 s.

# `enrol` and `provision` ran out of memory on busy pooled accounts

**Found by** an independent test of the fixes, by a model.

**How it showed.** A range of 32 failed once each had 121 sessions and events. Under release 1.3.0 it took 161.

**Cause.** Both read each whole record, only to learn that it exists.

**Fix.** From v6, an account that has the timer `dormant` is known by that. The rest is open: rules have no other way to ask for a record without reading it. A smaller `count` works.

**Tried since.** The largest arena that a host allows, 4 MiB, only moved the limit. Pools of 200 sessions and events take 37,500 fuel each to read, so a range of 24 then ran, and one of 28 ran out of fuel. With 1 MiB, 16 run and 20 do not.
No change to the rules can do it: the answer depends on 32 keys, `get` is the only import that tells of a record, and the host charges for unpacking all of it. So those 32 pools cost 1,200,000 fuel before the rules do anything, of 1,000,000.
The cure is an import that asks whether a record exists. That is a new host level, and rules that linked it could not run at format level 4.

**Test.** `TestARangeOfBusyAccountsIsEnrolledAndLeftAlone`. The rest is [still open](../a-clean-record-for-lanterna.md#what-did-not-change).

**Cost.** One read of a timer for each account. Doing that for new ones too took `provision` to 99% of its fuel, so it asks only after one that existed.

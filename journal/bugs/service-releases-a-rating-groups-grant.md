# A service released the grant of the rating group with its number

**How it showed.** With no upgrade and no fault, rating group 1 was granted 6000 s on money for 6300 s. Service 1, which had no Rating-Group and no live grant, reported 1 s and was granted another 6000 s. An independent tester of the fixes to Lanterna's rules found it.

**Cause.** [An earlier fix](grants-lose-cover-across-upgrade.md) let such a service draw on what release 1.1.0's gateway may have reserved for it, and then ended that reservation. A grant to a rating group looks the same, whichever gateway asked for it.

**Fix.** The rules now know when the old gateway is in use: it alone sends a session's request with `kept` 0, and the account notes when it last did. No later reservation is taken for one of that gateway's.
At first the reservation also ended only once it was empty. That [billed bundles in money](stale-grant-bills-a-bundle-in-money.md), and was undone.
It was not enough to stop ending it. A late report of 6000 s would still have taken the group's cover, and left its own money free to be granted.

That left the 300 s after an account's last request from the old gateway, in which a service could still release the grant of the rating group with its number.
Since [Pools of cover](../pools-of-cover.md), a report only borrows from a grant of another name, and never ends it.

**Test.** `TestAServiceTakesNothingFromTheRatingGroupOfItsNumber` and `TestAServiceLeavesAnUndatedGrantToARatingGroupAlone`. Each failed without the fix. So did `TestAServiceDoesNotReleaseWhatMayBeARatingGroupsGrant` without the later one.

**Cost.** One more field in an account.
The gateway now sends `kept` with a session's undated requests too. So a prompt copy of one gets 5012 at a gateway of release 1.1.0, as a copy of a dated one already did. It is not charged again.

**Attack.** Another independent tester ran the first form of the fix on real processes. The finder's quick case passed, but [a bundle was billed in money](stale-grant-bills-a-bundle-in-money.md).

**Attack.** An independent tester attacked the present rules as a whole, on real processes, and found four new bugs: see [Pools of cover](../pools-of-cover.md#attack).

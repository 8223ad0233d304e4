# The longest request runs out of fuel if it is overtaken

**How it showed.** An independent tester wrote a search that changes an account and a request of 204 entries for as long as the fuel rises. It reached 1,057,000 for an overtaken request, and 999,841 for one in order.
The account was pooled and full, and the session held about 64 reservations, which happens only while gateways of release 1.1.0 are replaced. On real processes the request got 5012, and its usage was never charged.

**Cause.** [The last fix](longest-request-still-runs-out-of-fuel.md) was measured on requests that were written by hand. In the search's, each entry both borrows and exchanges, and the request is also granted 32 reservations.

**Fix.** The rules give the same answers for less fuel.

- Settling made a call for each entry, so it kept its variables in memory. It is now two loops that make none.
- Releasing copied each of the account's reservations by itself. It now moves them in runs.
- A table's four bytes share one base address, and borrowing takes fewer jumps and checks no bounds.

The search now peaks at about 910,000. That is the most that it found, and not a proven bound.
The rules from before and after gave the same replies and accounts in 32,000 of its requests, and in 19,500 short histories.

**Test.** `TestTheLongestOvertakenRequestFitsTheFuel` is a regular form of the search's worst case. Without the fix it took 979,000 fuel, where it allows 950,000.

**Cost.** None.

**Attack.** Another independent tester found no fault. On real processes, the finder's two requests now get 2001.
In `sdktest`, the rules from before and after gave the same replies and stored records in 712,000 random requests, under v2, v5, and v5 after the upgrade from 1.1.0, and none failed. Their accounts included empty and pooled ones, bundles that had expired under reservations, and sessions with no reservations or 64.
The finder's search peaked at 884,413 fuel from 37 fresh starts, and at 908,188 from three of its earlier worst cases.

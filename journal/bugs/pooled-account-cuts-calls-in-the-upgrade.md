# A pooled account cuts calls in the upgrade

**How it showed.** An independent tester of [the pools of cover](../pools-of-cover.md) moved 200 calls with no Rating-Group from the gateway of release 1.1.0 to the new one, and 144 got 4010. On an account that is not pooled, so did a call through the earlier gateway, once a session of 16 services had moved.

**Cause.** The old grants stay until they expire. A pooled account has no room beyond its 256 reservations, and a plain request of the earlier gateway none beyond 32.

**Fix.** For 300 s after any joined request, the extra room is there for every request of the account.

**Test.** `TestTheEarlierGatewayHasRoomBesideASessionThatHasMoved` failed without the fix.

**Still open** for a pooled account (`TestAPooledAccountsCallsAllMoveToTheNewGateway`). We built room for 512, and that test passed. But the longest request of `TestTheFullestAccountFitsTheLimits` then took 892,000 fuel and not 747,000, and [the costliest known](longest-request-still-runs-out-of-fuel.md) has less than that difference to spare. It would leave usage unrecorded, so we dropped it.
Releasing the old grant may release a rating group's, or one that a second service still uses, and so grant money twice.

**Attack.** Another independent tester reran the finder's cases on real processes. The call through the earlier gateway passed, but [still got 4010 if the services had rating groups](old-gateway-gets-4010-beside-moved-rating-groups.md). The pooled account still lost 144 of 200 calls.

**Since release 1.3.0** the gateway of release 1.1.0 is granted nothing, and its modules are not supported. What was open went with that, as did its tests. See [One quota for each name](../one-quota-for-each-name.md).

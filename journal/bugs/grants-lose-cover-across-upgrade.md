# Grants lost their cover in the upgrade from release 1.1.0

**How it showed.** Sessions ran through the upgrade of the rules and the gateways. One was cut off with money left, one was granted 180 s on money for 120 s, and one had a grant from its bundle billed in money. An independent tester of the Diameter gateway and Lanterna's rules found it.

**Cause.** A converted reservation held money but no bought units, so it could neither lend nor make up for a loan.
And the old gateway filed a service with no Rating-Group under its Service-Identifier, where the new one's report did not look.

**Fix.** At its session's next request, a converted reservation gets that request's price, and as many units as its money buys. From then on it is like any other. The conversion cannot do that, as it knows no zone.
The gateway passes on the old group as `former`, and a report draws on it if no grant of its new group can be meant. To tell that, the `part` of one service with no Rating-Group is now marked as single.
We first went by which grant was older, but then a service could take the cover of a rating group with the same number, long after any upgrade.
This rule [still allowed that](service-releases-a-rating-groups-grant.md), and [Pools of cover](../pools-of-cover.md) has since replaced it.

**What stays open.** All of it ends 300 s after the last grant of the old gateway.

- Release 1.1.0 recorded neither the price nor the units of a grant. The same money stands for a minute abroad or eight at home, so any guess undercharges one or leaves the other unpaid. If the price has risen, the report pays the new one, as under 1.1.0.
- A session's old reservations beyond the 64th are not drawn on.
- The old gateway did not say which service a grant was for. What a service leaves unused stays held until it expires, since it may be the whole group's.

**Test.** `TestAGrantOfRelease110CoversTheReportsOfItsGroup` and `TestAnEarlierGatewaysGrantToAServiceWithNoRatingGroupCoversItsReport`, which failed without the fix.
Also `TestAServiceLeavesTheRatingGroupOfItsNumberAlone`. `TestAGrantOfRelease110KeepsItsPrice` is expected to fail.

**Cost.** One more field in each entry of a request. The longest request on the fullest account takes 93% of a command's fuel. Looking for the former group of all 204 entries took more than all of it, hence the limit of 64.

**Attack.** Another independent tester found three bugs on real processes. A bundle was still billed in money if an old gateway got the report ([its entry](mixed-gateways-bill-a-bundle-in-money.md)), and a loan piled up reservations ([its entry](a-loan-piles-up-reservations-until-4010.md)).
The fix itself let a service release a rating group's grant ([its entry](service-releases-a-rating-groups-grant.md)). A search for the most fuel, in `sdktest`, reached 944,000. By reading, a converted grant that was made abroad may get the price at home.

**What failed.** `former` was first a field of each entry, which made an entry 8 bytes larger in the guest. A call of 20,000 empty entries then no longer fitted, and the scripts `caller-undoes-upgrade` and `kafka-large-write` failed. It is now a list beside the entries.

**Attack.** An independent tester attacked the present rules as a whole, on real processes, and found four new bugs: see [Pools of cover](../pools-of-cover.md#attack).

**Since release 1.3.0** the gateway of release 1.1.0 is granted nothing, and its modules are not supported. What was open went with that, as did its tests. See [One quota for each name](../one-quota-for-each-name.md).

# Three shapes of Diameter request got 2001 and the wrong charge

**How it showed.** An independent tester reported a megabyte through the gateway in three unusual ways. The usual way costs 9,750 at home, and 95,000 abroad.

| Request | Charged | Cause | Fix |
|---|--:|---|---|
| A total in one Used-Service-Unit, and the same octets by direction in another | 19,500 | Each group was read alone, and then they were added | The totals and the directions are added apart, and the larger counts |
| Usage in the request itself, beside a Multiple-Services-Credit-Control | 0 | It was read only where there was no such group | It is one more entry, which asks for nothing |
| A foreign network in the request itself | 9,750 | It was read only in PS-Information | It is read there if PS-Information has none |

The tester's cases now cost what their controls do.

**Cost.** A gateway of release 1.1.0 makes another call of such a request. So a copy that goes through both releases gets 5012, and is not charged again.
A network that gave only a total for one part of its usage, and only directions for another part of the same entry, would be charged for the larger alone, unless Tariff-Change-Usage tells the parts apart. We know of none that does.

**Test.** Three cases of `TestRequestsBecomeCalls` fail without the fix.

**Attack.** An independent tester sent 21 shapes to a real gateway, and a copy of each to it and to one of 1.1.0. No copy was charged.
The fix had made one shape worse. A megabyte whose first half was a total before a change of tariff, and whose second half was given by direction after it, cost 4,875. The sides of such a change are now added, and it costs 9,750 again. A new case of `TestRequestsBecomeCalls` failed without that.
Usage beside the groups follows the rules for any entry. So seconds that stand there alone are charged as voice, even in a data session, and beside 204 rating groups it makes a 205th, so that the request gets 5012.

Another tester then sent 17 shapes with Tariff-Change-Usage, in a group and beside it, and a copy of each to both releases' gateways. No usage was charged twice, and sums that overflow got 5031.
A Tariff-Change-Usage of the wrong length gets 5014, where 1.1.0 ignored it. A total with no mark, beside directions with one, still counts as the same octets.

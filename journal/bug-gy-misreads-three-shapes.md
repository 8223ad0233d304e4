# Three shapes of Diameter request got 2001 and the wrong charge

**How it showed.** An independent tester reported a megabyte through the gateway in three unusual ways. The usual way costs 9,750 at home, and 95,000 abroad.

| Request | Charged | Cause | Fix |
|---|--:|---|---|
| A total in one Used-Service-Unit, and the same octets by direction in another | 19,500 | Each group was read alone, and then they were added | The totals and the directions are added apart, and the larger counts |
| Usage in the request itself, beside a Multiple-Services-Credit-Control | 0 | It was read only where there was no such group | It is one more entry, which asks for nothing |
| A foreign network in the request itself | 9,750 | It was read only in PS-Information | It is read there if PS-Information has none |

The tester's cases now cost what their controls do.

**Cost.** A gateway of release 1.1.0 makes another call of such a request. So a copy that goes through both releases gets 5012, and is not charged again.
A network that gave only a total for one part of its usage, and only directions for another part of the same entry, would be charged for the larger alone. We know of none that does.

**Test.** Three cases of `TestRequestsBecomeCalls` fail without the fix.

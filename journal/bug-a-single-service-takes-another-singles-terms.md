# A single service takes another single service's terms

**How it showed.** An independent tester of [the pools of cover](pools-of-cover.md) had service 3 granted 600 s in Europe, and left it idle. In the zone `world`, service 1 of the same rating group then used five grants of 60 s to the whole group, or to a list.
On real processes those 300 s cost 1,101,989, and not 3,600,000. No fault, upgrade or overshoot is needed. The rules of commit d98291b had it too, and charged 550,000.

**Cause.** In `tariff/cover.go`, `match` leaves other single services out when it decides whether an entry may borrow. But `borrow` then takes the oldest of the whole pool, although two single services share nothing.

**Still open** (`TestAServiceOnItsGroupsGrantTakesNoOtherServicesTerms`). No fix has been tried.

**Left to try.** Let a single service borrow first from the grants that it can have meant, as rule 8 does in a joined session. It must still reach the others, which may hold cover that has moved.
What is left may then not last longest, as [happened with rule 8](bug-joined-session-bills-on-another-groups-terms.md). The search of short histories should also compare each bill with its grant's terms, which it does not.

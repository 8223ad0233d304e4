# Reports that cannot be taken at their word

A model that tested the gateway found two faults in public bug reports of real peers, and reproduced both against release 1.4.0.

- A peer asked for quota by service and rating group, and reported by the group alone. The report found no grant, so it was excess. The grant still held the bundle, so the excess cost money: 900 MB emptied a balance beside an untouched gigabyte.
- A peer with a fault in its clock arithmetic reported 71,582,788 s for a call of two seconds. That took the whole balance.

The code followed RULES.md, and so did the independent model, so no drill could have found either. We mended the page first. The model was then changed from the page alone, by another author, whose reading found two more holes in it. Both are below.

## Reports that lack their grant's name

The cause is wider than the report. A peer may leave out the service or the group, in its request or in its report, or report on a list of services. All of those missed their grant.

| Option | Verdict |
|---|---|
| Refuse such an entry, as the rules did for a sum | The usage is lost, and the peer will do the same in every session |
| Draw on the group's grants, and end them | It frees the bundle, but a service that is still using its grant loses its cover. For a list it is plainly wrong |
| Let any excess draw on any grant of its group | A service that overshoots would take another's cover in networks that name everything |
| **Draw on the grants that the entry may mean, end none, and mark them as shared** | Chosen. Networks that name their grants see no change |

The mark is needed because the draw is a guess. If it took service 1's cover for service 2's usage, service 1's own report must be able to take service 2's. Otherwise it pays money beside a bundle again.

- Our first rule gave the shared grants only to an entry that still had its own. But a grant that the guess has used up is removed. Our test and the model's author found that at the same time.
- The model's author also saw that a report with no rating group is read in the unit of its context, while its grant may have had the group's. Recounting now looks at the grants that an entry may mean.
- The comparison with the model then found an old slip: a new grant overwrote the flag `recounted`.

The special case for sums is gone, since a sum is now just a list.

**The price.** Usage under a name that was never granted may now take the cover of a grant that it may mean, whose own usage is then excess. The same units are charged either way.

## Reports of more than time allows

| Option | Verdict |
|---|---|
| Charge at most the grant | Usage during an outage goes unpaid, with 2001 |
| Bound by the time since the session's last request | It needs no new field, but refuses a true report that another has overtaken, and one session's groups report at different times |
| Bound by the two requests' dates | The clock that broke the counter writes those too |
| Charge up to the bound, and drop the rest | The subscriber still pays for 15 minutes of a two-second call, and the peer hears nothing |
| **Refuse the entry if it exceeds its grants by more than the session's age allows** | Chosen |

The age runs from the session's first date to the cluster's present, so lateness only ever widens the bound. A first date is believed for at most a day, or a node that boots in 1970 would have no bound.
A report with no session, and the method `usage`, get a day. The leeway is 15 minutes, so that an error of a time zone, even of half an hour, is caught.

Messages and octets have the same fault, so each service has a pace: 10 messages or a gigabit a second, beyond all grants. Those are our judgement, and were not measured on a network.
They catch a counter that is garbage, and not one that has wrapped at 4 GiB. Events need no bound, since they are paid only from credit that is there.

[Some false reports cannot be told from true ones](what-no-account-can-know.md#4-a-false-report-that-is-possible).

## Fuel

A request of 204 entries must fit in 1,000,000 fuel. Our first form, with one function for each entry, took 998,000 in the search for the costliest: in Go's WebAssembly a call costs more than the arithmetic.
With the common path written into the loop, the costliest that we know takes 937,000. Two sets of bits say which grants have bundled units or anything left, so no entry searches the grants.

**Tests:** `vague_test.go`, `impossible_test.go` and `TestVagueImpossibleAndLateReportsAgreeWithTheModel`. The search in `search_test.go` knows which grant each unit was used under. After a vague report in a session it no longer checks that session's prices and cover, since the rules only guess there. It still checks that every unit is counted once.

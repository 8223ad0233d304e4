# A Diameter grant is charged in another unit

**How it showed.** An independent tester asked a real gateway for 60 s in a packet session (`32251@3gpp.org`), on an account with 100,000. They were granted, and 90,000 was set aside. No fault is needed.

| The report of those 60 s | Result | Charged | Unpaid |
|---|--:|--:|--:|
| Seconds alone | 2001 | 90,000 | 0 |
| With the 50 MB that flowed meanwhile | 2001 | 100,000 | 387,500 |
| With 0 octets | 2001 | 0 | 0 |

It also goes the other way. An idle session that was granted a megabyte, and reported 150 s with no counter of octets, paid for 150 s of voice.
The gateway promises that a grant's use never costs more than was set aside for it.

**Cause.** `unitOf` chooses the unit for each request anew, from the units that it names. The gateway keeps no state, and the rules are told only of that one unit. So a report can be rated as another service than its grant, whose reservation then covers nothing.

**What failed.** We let a known Service-Context-Id alone choose the unit. That passed the new test, but one session may have both voice and data, as the gateway's README says.
Its seconds then became free, and `TestRequestsBecomeCalls` and the test with Erlang's client failed. That is worse, so we undid it.

**Fix.** The context decides after all, but `--rating-group` overrides it for a group, so one session can still have both voice and data.
An entry that names only other units gets 5031, so no seconds are free in silence. See [the decision](../gateway-units-and-dates.md).

**Test.** `TestAGrantIsChargedInItsOwnUnit`, which was an expected failure, and `TestAnotherUnitThanTheConfiguredOneIsRefused`.

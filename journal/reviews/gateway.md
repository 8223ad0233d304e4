# An independent review of the gateway, the model and the drill's Diameter side

It covered release 1.3.0's changes to `examples/lanterna/gy` and `examples/lanterna/model`. The model was compared with RULES.md alone, and the rules' code was not read.

## What was found

| Fault | Fix | The test that failed without it |
|---|---|---|
| A request for quota beside the groups got 2001 and no units | It is an entry like any other | `TestUnitsBesideGroupsAreAnEntryLikeAnyOther` |
| An event's units beside its groups were ignored under 2001 | The event gets 5031 | `TestAnEventWithUnitsBesideItsGroupsPaysNothing` |
| `ccr event` took a new date each time, so by RULES.md a repeat after five minutes was charged | It sends a date only with `--made` | `undated.txtar` |
| Kamailio's story depended on its timers, and never saw a Final-Unit-Indication | A tap records what was reported and answered | The story itself, in 2 of 6 runs with random pauses |
| Wireshark's requests were dated when the test program began, so a slow run could make them `too_late` | Each is dated when it is made | None: found by reading |

## What held

- The model follows steps 4 to 8 of "A request of a session". The later change to step 7 is right in it, and `TestTextsAndOctetsMayShareAName` now covers that.
- A session in Open5GS's shape is granted, crossed, told of its final unit and refused: `TestASessionInTheShapeOfOpen5GSRunsDry`. Open5GS itself was not run.
- Gateways that differ in `--keep-events` cannot charge a copy twice. Their look-ups have a deadline that has passed, so they never run, and the rules trust a longer life only for events that are newer than all with a shorter one.
  Three values in place of ten would be the same code, so the design stays.
- Usage in over 204 rating groups gets 5012, and can be sent in parts. Folding it into fewer groups would charge some of it at another price than its grant's, in silence.
- Gateways with different tables refuse what they cannot read (`two-tables.txtar`). A report that has both units is still read in the wrong one, which stays a limit.
- Kamailio's story passed 8 of 8 runs with random pauses. Four had twice the money, which gives the lengths of calls off the peak. No run was really off the peak.
- After the fixes, `TestFailoverThroughDiameter` passed, and so did the audit's episodes `diameter` and `squall`, with 62,196 and 141,691 requests under faults.

## Deleted and changed tests

| Tests | Reason | Verdict |
|---|---|---|
| `TestAGrantIsChargedInItsOwnUnit`, `TestACopyGetsTheFirstAnswerWhateverTheOtherGatewayKeeps` | Expected failures that now pass | Stricter. The first could pass with no grant, and now asserts the cost |
| `TestAnEarlierGatewaysGrantToAServiceWithNoRatingGroupCoversItsReport`, `TestAServiceLeavesAnUndatedGrantToARatingGroupAlone`, `TestACopyGetsTheAnswerThatAnEarlierGatewayGot` | Deleted with release 1.1.0's gateway | Right. The last one's other two cases live on |
| `TestAGrantToServicesWithNoRatingGroupCoversTheReportOnEach`, `TestAServiceLeavesTheRatingGroupOfItsNumberAlone` | Lists get no grants | Right. The first's replacement asserts the refusal and the charge |
| `TestGrantsToServicesOfOneRatingGroupStayWithinTheBalance`, `TestALongUpdateIsChargedOnItsGrant`, `TestAnEventThatPaidNothingIsNoSuccess`, `TestARequestIsDatedByItsEventTimestamp`, `TestAnAnswerAgesWhileItLiesUnread`, `FuzzRequest`, `BenchmarkTranslation` | A shared helper, and more checks | As strict or stricter |
| `TestRequestsBecomeCalls` | Dates, units by context, and sums by name | As strict |
| `doubt`, `events`, `full-quota`, `padded`, `refusals`, `starting` | Events are dated | The assertions are unchanged, or added to |
| `late-copy`, `frozen-gateway`, `old-grant` | They stay undated, under `--accept-undated` | The same timing and assertions |
| `erlang`, `relay`, `wireshark`, `network.erl` | Dates, `--rating-group`, distinct names, and rounding by account | Still exact |
| `survival` | A report pays its grant's price | Stricter: a second price is checked |
| The model's 20 tests of loans, margins, joined sessions, remainders and the room for an upgrade | RULES.md has none of those | Right. `report_test.go` covers what replaced them |
| The model's other tests of credit control | `kept` is sent, and answers changed as RULES.md did | As strict. The check of a session's spare moved to `TestTheRestOfAKilobyteOutlastsItsGrantAndItsSession` |
| `TestCreditControlAgreesWithTheModel` | Its histories of loans and of release 1.1.0's gateway went | Right. It demands each new refusal and a restated grant |
| The drill and the audit | Requests are dated. The drill reads a refusal from Error-Message | As strict, since the result code must agree with it. No limit, timing, rate or seed changed |

## A second reading of Kamailio's story

Another independent review read the story as this one had rewritten it. It still asserts that a call is renewed twice, that Kamailio ends a call after a final grant, and that an empty account's call never rings.
The tap makes the first two stricter, and the bill must now equal the reported seconds.

Two checks had gone, and are back. A call that is cut off must have used all its money, or a final grant that came too early would have passed. And the account that a call has emptied must be refused, as well as a new one.
With those it passed 8 of 8 runs on busy cores, all at the peak price, and none with pauses.

# The 5G gateway

**The problem.** A 5G core charges through Nchf_ConvergedCharging, and not Diameter. A toy of 86 lines had already charged through Lanterna's unchanged rules. What it lacked was all that makes a charge safe: knowing a copy, at another gateway, after the first has died.

The rules did not change. Package `charging` now holds the rating, admission, copies and flags that were `gy`'s, and each gateway only translates. `gy`'s commands and ids are the same as before, so it still runs beside release 1.4.0's.

## A session's name

In Diameter the client names the session. In Nchf the server does, and two gateways with no state must give a copied create the same name. So the name comes from the request.

| Name a create or an event by | Verdict |
|---|---|
| A random number | A copy of an event pays twice |
| Its charging identifier | It survives a copy with a new time. But the member is optional, and free5GC's counts from 1 again after a restart, so a new session would be refused as an old one |
| All that it says, with its time | It always exists. But a sender may give a copy a new time, which would pay twice |
| All that it says without its time, and with it only if that name is taken | It serves everyone, with two ids for one request. But when the first id's receipt expires, a copy of the second request runs under the first, and a very busy account may have forgotten it. Not built |

**We use the identifier where a request charges something and has one, and otherwise all that it says.** A create that charges nothing can safely open a second session.
That leaves an event with no identifier that is marked as a copy, and finds no receipt. Its first was either lost or had another time. Charging it could pay twice, so it is refused.

The reference also holds the subscriber, the service and the country. An update may leave out the phone number, and before v6 the rules cannot find an account without it.

## When the SMF never sets the sequence number

free5GC's SMF sends 0 in every request, and the rules then decline all but the create as `number_reused`. We read its source for the rest: it takes a fresh time in nanoseconds for each request, never sends one again, and forgets a report once it is sent.

| Option | Verdict |
|---|---|
| Refuse such updates | Safe, and all of that core's traffic is free, since its SMF only logs the error |
| Take the next number, in the gateway or the rules | A copy gets a new number, and pays twice |
| A hash of the request | Numbers would not rise. The rules would take half of the updates for overtaken ones, and refuse them grants |
| **The session's age in milliseconds, by the SMF's clock** | Numbers rise, and a copy has the same one at any gateway |

Two things keep that from reporting a success falsely. A hash of the request goes into an argument that the rules ignore, so a second request in one millisecond cannot get the first's receipt, and is refused.
At first that argument had only the time's nanoseconds. With a clock of whole seconds, a second report of the same amount then got the first one's 200, and was not charged.
And a request that is marked as a copy only looks for a receipt, since a new time would give it a new number. The price is that the rules see skipped numbers, and hold the rest of a grant for them until the next request.

Three more traps came from that source, and from 3GPP's definition:

- The SMF enforces a quota only if the answer has the trigger `QUOTA_EXHAUSTED`, even when it grants nothing. So every entry that asks gets one.
- One edition of the definition spells `UsedUnitContainer` with a capital. A reader that minds case would skip the usage, and answer 200. Ours matches either.
- A release's 204 has no body in which one entry could fail. So a release with usage that was not charged gets 400, with a list.

## What a lying network found

`TestEachUseIsChargedOnceOrRefusedWhateverTheNetworkDoes` loses, repeats, delays and redates requests, and holds each answer against the account. With some cases by hand, it found that the first design broke its promise in these ways:

| Wrong answer | Cause | Fix |
|---|---|---|
| A second event of one identifier and second got the first one's 201 | Only the time's fraction told them apart | A hash of all that it says does |
| A marked copy with a new time paid again, once the receipt had gone. That held for events, and on a busy account for creates, updates and releases too | The rules know a forgotten request only by its date | See below |
| A release that was corrected after a 400 paid again, once the account had forgotten the session | The rules charge a dated report of an unknown session | A release has no date |
| A report that was refused got 200 when it came again after its receipt had gone | The account's trace has neither the hash of an unnumbered update, nor the verdict on an impossible report | The hash goes into an idle entry. A late copy of a report that may have been impossible gets `too_late`, from `gy` too |
| A redirect by the NRF passed for a registration | HTTP turns the PUT into a GET | Only 307 and 308 are followed |

| For a marked copy, whose date may not be the first one's | Verdict |
|---|---|
| Keep every receipt for a day | The quota holds 7 million, and a copy could be later still |
| Never run it | Safe, and all that a dead gateway lost is refused |
| Have the rules ignore the date of a marked event | It changes every version of the rules, and a busy account forgets the event anyway |
| Run it if another of its times shows that any first still has a receipt | It passed the search. But a first that its copy has overtaken, as in a frozen gateway, has another date than the one that the account forgot |
| **Date every copy by another time that it mentions. With none, send an update with no date, and refuse the rest** | All copies have one date, as in Diameter. An update with no date runs only while its session's numbers show that it is new |

The price is that some usage which used to be charged is now refused: a marked event that has no other time near its own, and the release of a forgotten session.

### Two requests that no gateway can tell apart

- In one past, an SMS function sends an event, which is charged. The answer is lost, and a proxy or the function sends the same bytes again, without the optional mark.
- In the other, the answer arrives. The subscriber sends a second message within the same tick of the function's clock, and the function gives it no identifier or reference of its own. So it sends the same bytes.

The gateways have received the same bytes at the same times in both. In the first, the right answer is the first one's 201, and no charge. In the second, it is a charge or a refusal.
A refusal would block a message that was paid for whenever an answer is lost, and would make the advice of a 504 false. A charge would make each such loss pay twice.
At first we gave the first answer, which is wrong only for a function whose requests nothing tells apart. The same holds, with the roles changed, for a copy that has a new time and no mark: it is all that a new request would be.

### A check of that argument

A model that did not write it checked the argument. **Its verdict: the pasts are alike, but the wrong answer does not follow.**

The pasts are alike. TS 32.290's table 7.1 makes the charging identifier an element that an operator may leave out, and `retransmissionIndicator` and `messageReference` are optional in the client that free5GC generates from TS 32.291. We could not open the text of 32.290's clause on retries, so nothing here rests on it.
Nor would a rule that every copy be marked help. The second message's first sending may be lost, and its marked copy is then all that a copy of the first would be.

But the promise is that each use is charged once or refused, and that no success is given for usage that was not charged. A refusal of the repeat keeps that in both pasts, and success breaks it in one.
The gateway already refused a paid event's copy that had a later time, so the argument ruled out an answer that the design allows elsewhere. And a refusal can say that a request like it has run, which ends the doubt of a 504.

| For a repeat of a request with no identifier | Verdict |
|---|---|
| The first answer | A use can succeed unpaid |
| The first answer only if it is marked, or has a time with a fraction | The same, more rarely. A time is no name, and the gateway cannot see a clock's tick |
| Charge it | A copy pays twice |
| Refuse the first too | Nobody is wronged, but a function that follows the standard is never served |
| **Refuse the repeat** | Chosen. Such a request gets a random mark, so only its own gateway's resends find its receipt |

The price falls on a function that names nothing and loses an answer: its subscriber has paid for a message that it may block. No gateway that serves the first request can avoid both harms. It charges the same in both pasts, and one more message is sent in the second.
A `messageReference` now counts as a name, so that an SMS function with no charging identifier still gets its first answer. `TestTwoMessagesThatSayTheVerySameAreNotBothSentForOnePrice` holds the refusals, for events, creates and unnumbered reports.

## What a request costs the gateway

One voter and one gateway shared six busy cores with the drill, at 20,000 commands a second, of which 89% went through the gateway. The three took turns.

| | The gateway's cores | Median wait |
|---|--:|--:|
| Nchf, on the replica's own HTTP/2 server | 1.15, 1.14, 1.27 | 25, 70, 21 ms |
| Nchf, on net/http (commit 00d362779) | 1.84, 1.68 | 2.8 and 4.8 s: it fell behind |
| Diameter, without TLS | 0.80, 0.86 | 36, 21 ms |

## The waits

The target is a rewrite's worst window within 10 ms of the Go client's. We suspected that a gateway's one connection pays the gap that replicas ask of each client, and that spreading it over the site's voters would help.
Commit 17e25d1a4 has a switch for each idea.

These are single runs on a separate machine of 32 cores, with seven voters, 2 million accounts and 60,000 commands a second. **Its host was starved for most of them,** so most floors are far above the usual 26 ms. Each row has its run's best and worst window.

| Way in | Best write p99, and its floor | Worst, and its floor | Replicas' cores |
|---|--:|--:|--:|
| Go client | 67, 32 | 1,794, 81 | 13.2 |
| `http --lean` | 108, 45 | 140, 48 | 14.8 |
| `http` | 9,077, 40 | 16,253, 43 | 12.5 |
| `gy --lean` | 39, 26 | 170, 42 | 15.4 |
| The same, with no gap | 369, 58 | 915, 76 | 13.8 |
| The same, spread over the voters | 41, 27 | 220, 50 | 15.8 |
| The same, with rarer collections | 150, 43 | 329, 44 | 15.0 |
| `gy`, with no gap and rarer collections | 76, 33 | 247, 44 | 15.6 |
| `chf --lean` | 342, 47 | 2,892, 62 | 13.6 |
| The same, with all three | 50, 28 | 87, 30 | 15.5 |
| `chf` | 69, 28 | 684, 47 | 14.3 |

**That does not show the target to be met, and the few calm windows miss it.** They do tell against the suspicion:

- In the calm window of `gy --lean`, the replicas' own stages added up to a mean of 21.9 ms, and the run's median wait was 23.4. That leaves little for a gap, or for the gateway.
- Reads go over HTTP, past the gateway, and had nearly the same tail in that window: 36.5 ms against 38.7.
- Spreading gave 41 ms over a floor of 27, which is no better.

What differs is the work. Executing took a mean of 2.1 to 2.8 ms there, where the Go client's runs on a calm host have about 1.2, and the replicas used 15.4 cores against about 11.7.
`credit_control` is [dearer than the calls that it replaces](what-diameter-costs.md), most of all on busy accounts, whose calls cannot run in parallel. So we kept none of the three ideas.

We also had the four ways take turns on 10 or 12 cores of a busy machine, with three voters and `--lean`. Each cell has every run's worst window of a rewrite, and that window's floor in brackets, in ms. The floors make nearly all of them useless.

| Way in | 15,000 a second | 30,000 a second |
|---|---|---|
| Go client | 565 (58), 156 (68), 29 (24) | 427 (94), 413 (75) |
| `http` | 260 (69), 253 (69), 28 (23) | 294 (71), 696 (71) |
| `gy` | 181 (70), 429 (62) | 1,946 (82), 6,570 (84) |
| `chf` | 268 (61), 42 (27) | 1,335 (88), 2,720 (102) |

**What stands in the way:**

- In one voter's profile at 20,000 a second, deciding calls a second time, in their turn, took a quarter of the time of the goroutine that applies batches. Those are the calls on busy accounts. Copying memory was 9% of the whole replica.
- In an overload, a gateway's calls wait far longer than others': 6,570 ms against 899 for the reads beside them, and 2,892 against 369. We think that the cause is admission control, which gives a gateway with 89% of a site's load the share of one client. That is not tested.
- The gateway's own profile is flat. Reading JSON is 21% of it.

Three runs of each way on a calm machine, at full rate, are still to be made.

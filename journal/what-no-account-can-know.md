# What no account can know

Release 1.4.0 listed four wrong answers of Lanterna's. Three are fixed, by [a new record](a-clean-record-for-lanterna.md) and [a block of IMSIs](bugs/swap-sim-gives-away-an-old-imsi.md).
The fourth was that an account forgets. We fixed the case that its test showed. This entry proves that the rest cannot be fixed, and does the same for the doubts that [the new rules for reports](reports-that-cannot-be-taken-at-their-word.md) leave.

Each proof gives two pasts, and one next request that must be answered differently in them. It then shows that the program holds the same state in both.

## The setting

A *program* is everything that decides an answer: rules, replicas, receipts and gateways. It sees the requests that reach it, and the time. It cannot ask the network anything, since the gateway sends no credit-control requests of its own.
It holds at most B bits. B may be as large as all of the cluster's quotas and disks together: the proofs need only that it is finite, and that the network may go on sending.
An archive that grows without end does hold the answer, which is why the manual says to reconcile from the feed. It is asynchronous and optional, and no command can read it.

The *right answer* to a request is to charge it if it has never been charged, and to charge nothing otherwise. The subscriber has the money for it.

## 1. A late request with a date

Take 2n distinct events of one account, with the same date and the same amount. They differ only in their Session-Ids. The network may choose any ids.
For each subset S of n of them, let past S be: the events of S arrive in order of their ids, at the same times in every past, and each is charged. Then nothing arrives for as long as you like.

There are at least 2^n such subsets. With n > B, two of them, S and T, leave the same state. They have the same size and differ, so some event e is in S and not in T.
Now e arrives. After S it is a copy, and must not be charged. After T the network stored it during an outage, and it must be charged. The state and the request are the same, so the answer is too, and it is wrong in one past.

- The date does not help, since all 2n have the same one. A limit on events a second does not either: spread the 2n over many seconds, in pairs that share a date, and let each past take one of each pair.
- The T flag does not help. A node sets it on whatever it sends again after a failover, whether or not the first arrived, so e may have it in both pasts.
- For reports, put "the termination of a session whose initial request was lost" in place of "event".

So a program can only choose which of the two errors to make. **We never charge twice.** The request gets `too_late`, which says that this copy charged nothing, and that the first may or may not have. That statement is true in both pasts.

### What the proof does not show

It shows that some bound exists, and not that ours is the largest possible. The expected failure of release 1.4.0 had only 400 events, so more memory could pass it, and we did not call that case impossible.
An account now notes up to 2,048 events for a day once a late one comes, and that test passes (`TestASecondBacklogIsChargedForADayAfterTheFirst`).

| Memory | Cost | Verdict |
|---|---|---|
| 272 events and four spans of dates, with five more minutes for a backlog | As in release 1.4.0 | A second node's backlog was refused ten minutes after the first |
| **The same, and 2,048 fingerprints for a day after a late event** | Up to 8 KiB, only in accounts that had a backlog | Chosen |
| As many fingerprints as a record of 64 KiB holds | Every write to the account copies them, and the fullest account already needs about half of that room | It would move the bound by a factor of three or four |
| A row for each request, for a day | [280 GB](what-an-account-remembers.md) at the target load | It cannot run, and the proof applies on the second day |

An operator who needs more can buy it with `--keep-events`, up to the quota of receipts.
A fingerprint has 32 bits, so a new event that we would otherwise have refused is still refused about once in two million, at worst. A fingerprint never lets a copy through.

**Tests of the bound:** `TestAfterABacklogOfOver2048OthersHaveFiveMinutes` and `TestALateRequestDatedAmongForgottenOnesIsRefusedAndChargesNothing`.

## 2. A request with no date

The same S, T and e serve, with the dates left out. But now e is also what every *new* undated event looks like. After T, nothing marks it as late.
So a program that never charges an undated copy must, from some point on, refuse new undated events, and one that serves them all must charge some copy.

**The default is the safe one:** the gateway refuses every undated event and initial request with 5005, so the network learns at its first request. Only `--accept-undated` chooses the other error, and its help says so.
A program that calls `credit_control` itself has the cluster's own protection, by its key and its time of first sending. `TestAnUndatedEventIsKnownForADayAnd256Others` shows the bound.

## 3. A request that the rules of release 1.3.0 or earlier forgot

Those rules stored no caller, and only the last 16 events. Let x and y be two events of the same amount and date, and let 16 events of that date follow.

- In past A, caller `gy` sends x and then the 16.
- In past B, caller `gy` sends y and then the 16.

The account's record is the same in both. The rules are then replaced, and caller `other` sends x. It is a copy in A, and new in B.
The receipts do differ, so this is a proof about the rules alone, which cannot read receipts. The host must not answer from them either: a key is private to its caller, and two callers may use the same one for different calls.

Release 1.4.0 charged x, and so charged it twice in A. **The conversion now refuses it.** We had [rejected that](lanterna-beside-earlier-releases.md) because it refuses sound requests when busy accounts go straight from 1.3.0's rules.
That step is no longer supported. An account that 1.4.0's rules have not served has had no request since they came, so five minutes after that, it loses nothing by the refusal, unless its network's clock was fast.
Any request that is refused then is older than its receipt, which is case 1.

## 4. A false report that is possible

A session opens at noon, and at 13:00 reports 3,000 s beyond its grant. In one past the call lasted that long while the gateway was out of reach, and in the other it lasted 30 s and a counter is broken.
The program receives the same bytes at the same times, so this needs no bound on memory. We charge it, since that is what the network says and time allows it.

Beyond what time allows there is no such pair for a single call, and we refuse. One entry that adds up many calls which had no grants can still be true there. It has the same bytes as a false one, and gets 5031, which tells the network that nothing was charged.

## 5. A report that does not say which grant it used

Two services of one rating group hold grants at different prices, and a report names only the group. In one past the first service was used, and in the other the second. The bytes are the same.
Here no answer is wrong by RFC 8506, which gives a rating group one price. We draw bundled units first, and from then on let each of those services use the other's cover.

## The check

A model that did not write this entry checked it against the six rows that release 1.4.0 had for Lanterna. **The arguments hold. Two claims went beyond them, and one row had left with neither a fix nor a proof.**

| Part | Verdict |
|---|---|
| 1 | The count is right: every finite program answers some late request wrongly. It did not excuse our bound for sessions, where an account with 33 requests lost a call after 70 minutes. [That is fixed](bugs/live-session-shuts-out-stored-calls.md), so a session that was stored whole now has a day and a count, as an event has. Those bounds are choices of cost, and a larger memory would pass any one case just beyond them |
| 2 | It holds, with the same reservation |
| 3 | It holds for the rules, and the row was ended by a fix. But "five minutes" is the life of a receipt, which `--keep-events` lengthens. The changelog's first step now says so |
| 4 | The first pair holds. "No such pair for a single call" was false for a session with no dates, [which is fixed](bugs/new-rules-for-reports-misjudge-late-ones.md). It is also false if the network dates a session's opening long after the call began, or if a call with no session lasted over a day. A broken counter sends those same bytes, so each is one more pair, in which we choose to refuse |
| 5 | The pair holds. Its last sentence was false for an overtaken report, [which is fixed](bugs/new-rules-for-reports-misjudge-late-ones.md) |
| The rollback to 1.2.0, the old IMSI, and the gateway of 1.3.0 | The first is now refused, and the second is fixed. The third ended with the support for that gateway |
| `provision` and `enrol` over busy accounts | It gives no wrong answer, but a stated limit is no fix, and a host that could ask whether a record exists would cure it. It is back in the README, with its expected failure |

## The check of the fixes

The author of those fixes changed the checker in `model` after reading the rules, so the two no longer vouched for each other. Another model, which wrote neither, checked them.

It first read only RULES.md, and worked out 14 cases with their answers and balances, for undated sessions, repeats of an initial request, overtaken reports and notes.
The rules and the checker both gave every answer at the first run. They are in `TestTheRulesAndTheModelGiveTheAnswersOfTheText`, with two that it added after reading the code.

It then read each changed line of the checker against the text, and found no difference.

| Part of the checker | What was compared |
|---|---|
| `notes.go` | The four drops, both bounds, `horizon`, and a note with or without a number |
| `find` in `credit.go` | The three refusals that ask for a note or do not, a note's `at`, `opened`, and the age of an initial request |
| `sessions.go` | Both ways to forget a session add a note |
| `pool` in `report.go` | A shared grant counts though it is newer than the request, and not once an earlier request has ended it. Only grants in force become shared |
| `past.go`, `messages.go` | Notes count in the comparison of accounts, and the three fields of the reply are always 0 |

Two faults lay elsewhere. The rules had [a collision that was no chance](bugs/session-zero-shares-its-notes.md). And the text promised a stored session 256 notes from its date, though they count from when the account's `dated` reached it, which is earlier behind a fast clock. The text now says so.
`TestNoSessionsRequestIsChargedTwiceAcrossConversions` needs no checker: it sent over 20,000 copies under two names, across three conversions, and none was charged.

# What an account remembers of its requests

Seven open bugs of credit control had one cause. An account knew 16 events and 4 closed sessions, however young, and of all else only the highest date.
Each fix had added another date: `unordered`, `forgotten`, `handover` and `lead`. An event that was declined left nothing, and a number that had run said nothing of what had run under it.

The target load sends 11,400 events and 42,000 requests of sessions a second to 30 million accounts, or 33 and 121 a day to each. The state is 9 GB before any of them.

| Option | Cost, by arithmetic | Verdict |
|---|---|---|
| A row and a timer for each request, for a day | 4.6 billion rows of about 60 bytes: 280 GB, which is above the largest quota. 53,000 timers a second, where the background runs 50,000. v1 to v4 would need parts | Simplest, and it cannot run |
| Receipts of a day | The same bytes, and they belong to one caller's name | No |
| Every request in its account, for a day | 2.6 KB each, 78 GB. The busiest account would pass 64 KiB in three seconds | No |
| Fingerprints of 32 bits | 18 GB, and some 150 sound requests a day would be refused by chance | No |
| **Traces in the account, by age and count, and spans of dates for the rest** | See below | Chosen |

A trace of an event lasts a day, and that of a session's request an hour, since its session knows most copies anyway. Each sort has at most 256, which is what the fuel of the costliest request allows.

One highest date would have refused a busy account's whole backlog after an outage, as soon as a later request was forgotten. An outage is a gap in the dates, so the account keeps four spans, and joins the nearest.
That also sets a fast clock's dates apart, with no rule of their own. Events and sessions have separate spans, or a data session would cover every stored message's date.

A trace does not depend on the caller. Only what is forgotten within five minutes still rests on receipts, and so on the name.

**Measured,** on one account that ran 33 events and 33 sessions of four requests a day, against release 1.3.0's v1:

| | 1.3.0 | Now |
|---|--:|--:|
| Bytes of the record, without a subscriber, estimated from its fields | 365 | 882 |
| Fuel of a session's request | 23,000 | 39,000 |

So 30 million accounts that keep up the full rate over Diameter all day need about 16 GB more. Accounts that use no credit control are as before. While the quota of records is full, an update now gets 3004 too, since its trace adds bytes. The costliest request that the search finds takes 943,000 fuel, and took 937,000.
It first took 972,000, so a single service's grants are now found with one look-up. Splitting `grant`, to spare refusals the fuel of reserving, gained nothing.

The layouts are fixed, so that the rules can be rolled back. Traces therefore lie in the field `unordered`, where the earlier rules even recognize the events, and spans lie in `remainders`. A checksum shows whether earlier rules have run since.

**What stays.** [No bounded memory](bugs/late-diameter-requests.md) tells every forgotten request from a new one. `TestALateRequestDatedAmongForgottenOnesIsRefusedAndChargesNothing` and `TestAnUndatedEventIsKnownForADayAnd256Others` show where that begins.
A backlog of over 256 closes its own gap as it runs. The account [keeps what it knew before for five minutes](bugs/live-event-splits-a-backlog.md), for other nodes' backlogs.

## What the notes cost

Release 1.5.0 added [notes of forgotten sessions](bugs/live-session-shuts-out-stored-calls.md). We then weighed a stored record of v1, with its subscriber, after three even days of sessions of four requests.

| Sessions a day, and as many events | Bytes in 1.4.0 | Bytes in 1.5.0 | Mean fuel of a session's request in 1.4.0 | In 1.5.0 |
|--:|--:|--:|--:|--:|
| 0 | 278 | 271 | | |
| 5 | 751 | 804 | 36,900 | 29,700 |
| 33 | 1,157 | 1,437 | 39,800 | 31,200 |
| 300 | 5,841 | 7,905 | 54,800 | 47,000 |

At the target load that is 8.4 GB more than 1.4.0. The 16 GB above counted only the growth since 1.3.0: in all, credit control took 26 GB in 1.4.0, and takes 35 GB now. The page on sizing had left it out, and now has it.

We found no simple way to spare ordinary accounts. A note must be written before anyone knows that an outage will need it, and without it the account must refuse, as it did.
Dropping each note's date for one date an hour would save under 4 GB, or a tenth of the records, so we did not build it.

The costliest request takes 985,000 fuel when it also meets a full backlog, a conversion, a new caller and a search of all the notes. Its usage alone, which the gateway sends if fuel runs out, takes 847,000.

# Keeping receipts

A resend must get the first receipt, so receipts are state until their deadlines. At 120,000 commands a second and a
minute each, 7 million are alive, in a process that also holds 5 million records in 4 GiB.

We weighed these on paper, and built the last.

| Option | Why not |
|---|---|
| A Go map, and a heap of deadlines | The collector scans them and keeps slack for them. After a jump in time, one command would expire millions |
| A map for each second of deadline | A resend over HTTP names another deadline, so a lookup would try every map |
| A sequence number for each client | Less memory, but it needs sessions, and an `Idempotency-Key` has none |
| **A bucket for each second, and one index of ids** | |

A bucket is a chain of pages with its own sum and size. It expires by a subtraction, and a jump of a day costs one for each
of at most about 2,100 buckets. Long-lived receipts go by the minute: by the second, a trickle of them would take 86,400 pages.
So a receipt outlives its deadline by up to a second or a minute, the same on every replica.

Clearing the index is not replicated. It removes two expired ids for each command that is settled, and a lookup ignores
those that remain. That is also why expiry can be rewound: nothing is gone until its time is settled.

A receipt holds four bytes of a hash of its command, where a copy would have doubled it. A client that reuses an id by
mistake goes unnoticed once in four billion times.

With Lanterna's mix, 3.35 million receipts counted 57 bytes each against their quota, 16 of them for the index. The
default quota of 4 GiB therefore holds a minute of over a million commands a second. It is not a memory budget: a
small replica needs a smaller one at genesis. An activation is exempt, so that a flood of calls cannot keep an upgrade out.

## Five minutes of every call

An HTTP caller's key used to be kept for a day, in the quota of long-lived receipts. That quota, 512 MiB, is a day of 105 calls a second,
so at 60,000 a second every call was refused after 158 s. The store was sound, and the policy was wrong.

A key now lives five minutes unless its caller asks for longer, and each receipt says until when it is kept. The line between the two quotas
moved from ten minutes to six, just above the default, so that any caller who asks for much more draws on the second quota and cannot fill the first.
Evicting the oldest receipts when a quota is full was never an option: a key that is forgotten early charges twice.

The quotas moved from the constants of genesis into the immutable part of the state that upgrades already replace. The command that changes them
therefore needed no code for rewinding, hashing or snapshots. Entries are now aligned to eight bytes and not four, which costs two bytes each
on average and doubles what a 32-bit reference can reach, so each of the two quotas may be raised to 12 GiB.

`BenchmarkKeyedCalls` keeps 60,000 receipts for each second of logged time, for five minutes each, through half an hour. That is 18 million at once.

| Reply | Bytes a receipt | Memory after 10 minutes | After 30 | Of the default quota |
|---|--:|--:|--:|--:|
| 12 bytes, like a charge's | 63 | 1,087 MiB | 1,087 MiB | 26% |
| 100 bytes | 151 | 2,611 MiB | 2,611 MiB | 63% |

Of the 51 bytes beside the reply, the id takes 16, the index about 15, and the command's index and time 11. Storing those last two
once for each batch would save about 7 bytes, or 120 MiB, at the price of a second structure to rewind and snapshot. We did not build that.

## One caller could take the whole long-lived quota

A sequence counts 4 KiB for thirty days, so 131,072 calls by any caller filled the default quota, and no other could begin a batch or keep a key for long. Revoking it freed nothing.

| Option | Verdict |
|---|---|
| A permission for sequences | Rejected. Keys with a life of 25 hours fill the same quota |
| A fixed share for each caller | Rejected. The cluster does not know how many callers there are, and most have one that needs nearly all of it |
| A caller may hold only so many times what is free | Rejected. A lone caller could never reach the quota, so "full" would no longer say when calls are refused |
| An overdraft, which shrinks as a caller's own share grows | Chosen. Below the quota nothing changes. Above it, a caller that holds a fraction *f* of the quota may go (1 − *f*) / 8 of it further |

So with the default quota, a hog leaves the others about 57 MiB, which is 14,000 sequences, while the alarm calls for an operator. The check of a machine's memory allows for the overdraft.

To count by caller without growing every receipt, the first four bytes of a private id are now a hash of the caller's name. That leaves 96 bits to tell one caller's ids apart.
Ordinary receipts have no overdraft: they are gone six minutes after their caller is revoked, and counting them would cost a map update in every command.

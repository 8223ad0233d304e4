# Formulas for sizing

**The problem.** The rules for memory, disk and snapshots were spread over three pages, and were written as a replica computes them. Nothing said how many cores, or how wide a link, to buy.
[The page on sizing](../docs/sizing.md) now has one formula for each. We chose short ones that err high over the exact sums, which the code has.

| Constant | Where it comes from |
|---|---|
| 360 bytes an account, against the quota | [100 million counted 33.3 GiB](quotas-that-fit.md), which is 358. 100,000 new accounts of v3, with no traffic, counted 341 |
| 60 bytes a receipt | [Lanterna's mix counted 57](kept-receipts.md) |
| 1.5 and 1.35 times those | `MemoryFor`, exactly, up to 16 GiB of records. At 100 million accounts they give 58 GiB, and the table has the exact 53 |
| 280 bytes an account, in a snapshot | The largest of three: [220 in a benchmark](large-snapshots.md), 240 for those 100,000 accounts, and [280 in an archive under load](archive.md#figures). Receipts are taken not to compress |
| 2 cores, and one for each 80,000 commands a second | A replica among seven took [2.2 at 60,000 a second, and 2.9 at up to 250,000 on a full machine](the-gains-again.md). A lone voter took [8.8 at about 600,000](the-cost-of-a-message.md). At 1,000 a second a follower takes only [0.4](the-cost-of-a-batch.md) |
| 40 bytes a command, on the link | [A leader sent 29 MB/s at 120,000 a second](separate-machines.md). The Go client's own ids make it [about 25](front-door.md#fewer-bytes) |
| 15 Mbit/s besides | [A leader needed 17 at 3,000 a second](narrow-links.md), of which the commands explain 6. That is one point, rounded up |
| 30 bytes a command, in an archive | Between the [22 that we measured](archive.md#figures) and the link's 40 |

The formula for cores is the weakest, since its points are from different builds and numbers of voters. A later run of one voter on 16 cores, with 20 million accounts and 2,500 connections, was far above it:
8, 12 to 13, and 15 cores at 150,000, 300,000 and 600,000 a second, where it gives 3.9, 5.8 and 9.5. We put that down to serving every caller alone, but did not separate it from the larger state.
Seven voters of 8 cores then [bore it out](../docs/sizing.md): they took about 3 and 5 cores where it gives 2.75 and 5.75, and saturated just above the 480,000 a second at which it gives 8.

**A wrong guess.** The sums put 5 million accounts on a machine of 8 GiB. But `quotas --fit` gives that machine about 1.06 GiB of receipts, and 60,000 keyed calls a second need 1.2. So the table says 16 GiB.

# Importing balances

## The problem

Real balances could not be loaded. A trial had to write a method that creates money, and then remove it, and estimated 38 minutes for 30 million accounts. An export could not be loaded either.

## Where the rows enter

| Option | Why not, or why |
|---|---|
| A command that stores any entry | It is a way to make money in a running ledger, and needs a format level. Every row would cross the log and the wide area |
| **The first snapshot** | Chosen. Nothing that replicas compute changes, and a wrong total leaves nothing behind. It cannot add to a cluster that exists |

## How the rules check a row

A new export of the module would need a new level of the module interface, and Lanterna must still build on the SDK of 1.4.0. So the check is an ordinary read with an agreed name.

The first plan ran it on each row as that was parsed. But Lanterna's worst fault is between rows: an account whose IMSI has no SIM, which `swap_sim` could then give away. So the check runs once all are in, and again after any rejection.
That needs each row's line afterwards. Reading the file twice would rule out pipes, so the keys and lines are kept, which takes about 17 bytes for a phone number.

## What is not guessed

- An empty or null number is rejected. A field that is left out is zero, since few systems have all of Lanterna's 28, but the import counts each.
- A column that names nothing stops the import. A sheet only warns of one, but here a misspelt `balance` would zero every account.
- A tester imported an export of v2 under v3, which took its millionths for billionths, and only said that `rollover` was left out. An export gives every field, so above layout 1 such a line is now rejected.
  Two layouts with the same fields still looked alike, so [each line now names its layouts](bugs/an-export-of-another-layout-is-misread.md).
- Without `--rejects`, one bad row leaves no cluster.
- Kept old rows were at first left out with a notice. They are the only way back from a wrong conversion, so next the import failed unless `--discard` named them. Now [they come along](#old-rows).
- `--pause` is off, since a forgotten pause would stop the renewals of idle accounts. The overdue timers are counted before any replica starts.

CSV goes through the sheets' own reader of cells, on a moving window, so both take the same spellings. Of 118 variants of two samples, none was misread. Times with a space in place of the T were refused at first, and are now read, since PostgreSQL writes them.

## Old rows

Keeping old rows is a migration's default, so most exports have some, and those did not come back the same. A table of old rows took its type from the version that wrote it, which a new cluster lacks.
From `{"balance":5}` nobody can tell an int32 from an int64, which a mending conversion must declare exactly.

| Where the type comes from | Why not, or why |
|---|---|
| The importing rules' conversion | It describes only the layout before theirs, and a later change of prices need not have it |
| The old module, named by a flag | The operator must have kept it, and the default would still fail |
| A first line of the file | Programs that read an export expect a key on every line, and `sort`, `split` or `grep` would lose it |
| **Each line that has an old row** | Chosen. Lines stay independent. The price is a longer line, until those rows are dropped |

The type is in the short form that errors already show, such as `{balance int64}`. The stored form does not depend on the fields' offsets, so those are left out.
The catalog writes the type only after a kept table that no version declares. So no other cluster's bytes or hashes changed.

We guessed that the type would add a third to a line. Lanterna's is about 1.2 KB, so 20,000 accounts with two old rows each took 101 MB in place of 51. With gzip they took 7.8 MB in place of 6.9.
That export, imported and exported again, had the same lines.

This showed a second way in which the lines differed. Tables were printed in the order of their ids, which is that in which the cluster met them, so an upgraded cluster and an imported one disagreed. They are now in the order of their names.

Rows of a table that the rules no longer declare are still rejected, by name. Their shares of the totals come from an earlier version's code, which no export can carry.

## Speed

Five million of Lanterna's accounts, as 4 GB of JSON in zstd, took 35 s on six cores of a busy machine, or 35 µs of processor time each. Parsing JSON is most of it.
Thirty million took 117 s on 16 cores beside other work, with one replica's disk of 5.9 GB, in 11.0 GiB of memory. That was one run, of 10,240 accounts repeated under new keys. The target is 120 s on 32 cores.

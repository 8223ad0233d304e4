# Events, steps and tables, seen from outside

Timers and jobs change a key without any write, and an entry holds more than a record. The feed, Kafka, exports, backups and the rehearsal all assumed otherwise.
All figures are from a machine with 32 cores that was busy with other work.

## The feed

The machine encodes each command's steps and events as a log without pointers. The window copies those bytes, and readers decode them. So rules with neither pay one test of a flag, and their records are the same bytes as before.

A line stays whole under a filter. Cutting it down would spare a reader of one key the other steps of a job's line. But then one index would have several texts, and an event's number in Kafka would depend on the filter.
The look-up of one record does cut them, since it shows twenty lines and resumes nothing.

**A midnight** is 50,000 renewals a second beside 60,000 calls.

| `BenchmarkMidnight` in `recent`, for one second of it | |
|---|---|
| Turning it into JSON, on one core | 57 ms, for 23 MB |
| The window that it takes | 4.4 MB, so 256 MiB hold a minute |

So one reader has about seventeen times the speed that it needs, and we did not optimise it. A third of the time goes to formatting times and values, and no part stands out.
These events have one number. One of 300 bytes would shorten the window to about 14 s, by arithmetic.

| `BenchmarkMidnight` in `cmd/rulebook/exporting`: three real replicas on 16 cores, two runs each | No reader | Two readers |
|---|---|---|
| The calls' p50 | 4.7 and 4.7 ms | 4.7 and 4.1 ms |
| Their p99 | 24.8 and 17.5 ms | 21.7 and 16.7 ms |
| The lag's p99 over HTTP, and over gRPC | | 29 and 23 ms; 36 and 29 ms |
| The longest lag | | 55 ms |

Each reader got all 500,000 renewals once. The floor of the lag is the 20 ms between a reader's looks. The runs differ by more than the readers cost.

## Kafka

| Option | |
|---|---|
| One exporter writes both topics | Every witness, cut and rewind would need a topic beside its partition. An exporter that may write only today's two topics would begin to fail. Not built |
| **A second exporter, with `--events`** | Only the encoding differs, so all that guards against the brokers' losses applies unchanged. It costs a second reader, which asks only for lines with events |

The cursor records which kind a topic holds, since a mixed one would break its consumers' rule for repeats.
The header `order` has the command's logged time, and not the step's. A failed timer that a later version runs has an old time, and would be dropped as a repeat.

## Exports

An export settles a copy of each entry. Otherwise a month's closing total would depend on how far the background had got. The cost is that it can include a step whose line has a later index.
With `--until-time`, it settles past the last command. At first that gave a midnight's renewals the old price, if a new one was scheduled for that very time and no command had yet brought it in.
For 400,000 of Lanterna's accounts, the lines are the same as release 1.2.0's. It took 2.1 s on three cores, against 1.4 and 1.5.
We suspected the settling, but the profile has the growth in wazero's compiler, which is a fixed cost.

A story showed that `backup` and `salvage` told of a migration whenever an entry had a timer. They compared a stamp with a layout.

## The rehearsal

It used to imitate the machine's transaction, in a hundred lines. Imitating tables, timers and their order too would have been a second machine. It now calls the machine's own code on copies, under a catalog that supposes the activation.

The trap is that voters of release 1.2.0 must get the same digest, which covers each `Put` in the order made, and a fixed fuel for a call that the host ends.
So the settler tells the rehearsal of each write. We compared the digests of the old code and the new in ten scenes, with migrations, stuck records, a repair and calls beyond the limits, and none differed. One voter of 1.2.0 and two of this release also agreed, under either command line.
Rehearsing a rewrite of 400,000 accounts on three cores took 10.0 to 10.5 s, against 9.1 and 9.3 for release 1.2.0.

**Timers run 35 days ahead, under both versions.** That takes 12 µs a key for a monthly timer.

| Choice | Why |
|---|---|
| Only a new failure blocks | Or one bad account would block every new price, and operators would learn to pass `--force`. At first a timer that had already failed counted as new, since the active rules never run it again |
| At most 64 due times a key | A timer may run every second. A limit on fuel alone would spend everything on a few keys, and miss a failure in one key of a hundred |
| The first 65,536 keys | A failure in one key of 10,000 is missed once in 700 rehearsals. More would take fuel from the conversion's sample |
| Totals are compared before the next version's timers run | A timer that is tried again takes its fee at once, which would look like a conversion that loses money |

A job's dry run is the same scan, with the job as its pass.

## What `--yes` accepts

| It stops a change of layout if | |
|---|---|
| No record and no call was tried | That is only ever an empty cluster, which has nothing to lose |
| No call was replayed | Any two upgrades in a row would stop, even where a total was compared for every record |
| **No call was replayed, and no total compared** | Then nothing has looked at what the conversion writes. An empty cluster and `--keep-old` go ahead |

**`--keep-old`** is off because the old rows about double the state. A replica of release 1.2.0 would skip that field of the request, and rewrite with nothing kept. So the client checks the format level itself.

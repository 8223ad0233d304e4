# A clean record for Lanterna

Release 1.4.0 kept an account's past in fields that meant something else: hashes and spans of dates lay in a list of sessions, under a checksum that showed whether older rules had run since.
That avoided a new layout, so Rulebook allowed a rollback to rules that misread the record, and they charged a begun kilobyte again. It also allowed a rollback to release 1.3.0's v5, which ran no timers, so v6 wrote a second row with every payment to detect that.
The [bound on reports](reports-that-cannot-be-taken-at-their-word.md) then needed the time at which a session began, for which no field was left.

A new cluster's layouts must stay 1, 2 and 3, since the workloads and the manual count on those. A module converts one record type, from the number before its own.

| Option | Verdict |
|---|---|
| Hide one more value in an old field | It is how the faults above came about |
| A v8 with a fourth layout | v1 to v7 serve credit control too, so they would keep the faults and the disguise |
| Sessions and traces in tables of their own | v1 to v4 would have to link tables, which makes every call of the main job dearer. With no new layout, the rollback stays allowed |
| **New types under the same numbers, and a second family of builds for older clusters** | Chosen |

An older cluster takes `from140`, which numbers each layout one higher and converts the record of the same layout. Its next rewrite takes `after140`. That is twelve folders of eight lines, and one forced rewrite.
**The price:** such a cluster cannot use the folders `v1` to `v7`, and cannot roll back to release 1.4.0's rules. Rulebook refuses both, so a mistake costs only a message.

All that knows about older records is now in `from140.go`, and runs once for each account. It settles the doubt about an expiry then, so the table `seen` and the files `fallback.json` are gone.

## What it costs

The past is a list of at most one element, so an account that uses no credit control stores four empty fields where it stored eleven. A provisioned record of layout 1 averages 280 bytes, and averaged 287.

| Fuel, on a provisioned account | v1 of 1.4.0 | v1 | v6 of 1.4.0 | v6 |
|---|--:|--:|--:|--:|
| `charge` | 8,863 | 8,773 | 13,834 | 11,255 |
| `topup` | 6,249 | 6,159 | 10,985 | 8,406 |
| `usage` | 10,259 | 10,414 | 15,247 | 12,904 |
| An update of a session | 32,598 | 27,310 | 38,120 | 30,322 |

We guessed that the new bound had made `usage` dearer under v1, but it takes only 50. The rest comes from the reservation's being *smaller*: with 16 bytes of padding the call took 10,227.
The compiler presumably copies a struct of that size by other instructions. We did not store padding to please the meter, and did not measure the time.

## What did not change

`provision` and `enrol` still read each existing record whole, so [a range of very busy accounts](bugs/enrol-runs-out-of-memory.md) can still meet a command's limits. We weighed three more cures.

| Option | Why not |
|---|---|
| Store sessions and traces as opaque bytes | 32 accounts with 320 reservations each exceed the 1 MiB for records by those alone |
| Stop early, and say how many are left | A caller that ignores the new field would silently skip accounts |
| Decline by an estimate of the cost | It refuses ranges that work today, to give another name to the same refusal |

The command fails at once, with the limit's code, and changes nothing. The README lists that as an open bug, and `TestARangeOfEightFitsInACommandHoweverBusyItsAccountsAre` holds the size that always works.

## Old gateways

A gateway of 1.3.0 sent fewer arguments, so it could not find the receipt of a newer one's request. Such gateways are no longer supported, and the gateway no longer tries that form.
It refuses to start on rules that lack today's arguments, so it also needs no way to compare terms through receipts. It still sends `former`, which is in the receipts of 1.4.0's gateways.

# Sheets

**The problem.** A rate table was code. Reading a CSV in `init` ran out of fuel before 2,000 rows, each edit needed Go, and the plan showed no changed row.
We wanted 50,000 prefixes active within 2 s of the operator's yes, a look-up under 1 µs, and room for ten times as many.

## The design

The rows lie in a custom section of the module, and the host looks them up. So staging, votes, schedules, rollback, snapshots and replay did not change, and the state machine only refuses a module that would empty a sheet unasked.

| Question | Choice | Otherwise |
|---|---|---|
| How is a prefix found? | A hash index, built at load, with one probe for each length of key | The prototype (88dd9b45) took 356 ns at 50,000 rows. A binary search takes 20 dependent steps at a million; we did not time that |
| How do 500,000 rows fit in 16 MiB? | Zstandard. A million random prefixes with a place and a price go from 44 MB of CSV to 11.2 | Uncompressed, 500,000 of those take over 20 MB |
| Is the code compiled again? | Yes | Sharing a program needs counted references. The compiling comes before the operator's yes, and the whole command takes 0.6 s without a rehearsal |

## Measured

Three replicas and the command line shared three busy cores. One run each, with no calls to replay:

| Rows | The whole `upgrade --sheet --yes` | From the yes |
|--:|--:|--:|
| 50,000 | 1.1 s | under 0.1 s |
| 50,000, with `--skip-rehearsal` | 0.6 s | 0.5 s |
| 500,000 | 2.5 s | under 0.1 s |
| 1,000,000 | 5.1 s | under 0.1 s |

`BenchmarkLongest` looks up a million different numbers from inside the rules, among prefixes of nine lengths, and checks every sum: 277 ns at 50,000 rows, 586 at 500,000 and 830 at a million.
The floor is about 100 ns, which a record's get takes to leave the guest and place a row. The rest grows with the misses of the cache. A sheet with many more lengths of key costs more, and fuel is charged for each.

## Files

We rewrote one sample in 66 ways, as people and spreadsheets do. 41 gave the same sheet but for a no-break space that one kept, 7 had been changed on purpose and showed that change, and 18 were refused with a row and a cause. None was misread.

- The header is the first row that names every field. That finds the separator and skips a title with no statistics.
- `1,200` in a column of integers is refused. It could be taken for thousands, but a price of 1.2 in the wrong unit looks the same.
- A file with its columns reordered is refused, since the key is by definition first. A column added before the key would silently become the key, so the active sheet's heading is checked.
- Text goes out as `'0044`. The other common form, `="0044"`, is a formula, and a spreadsheet saves only its value, so the zeros would last for one round.

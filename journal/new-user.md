# A new user's first hour

One of us, who had not read the code, cloned the repository with empty Go caches, and read only the README and what it leads to.
They ran its two commands on two cores, wrote rules for loyalty points, and upgraded, rolled back, scheduled, rewrote, repaired, backed up and restored them.
They ran a TLS cluster with an observer, called it from a Go module of their own, and made every usual mistake on the way. The stumbles were written down before any code was read.

Most mistakes in rules were already explained well: a map or a `time.Time` in a record, a skipped layout, a conversion that loses points.

## The tests failed on two cores

Other work kept the machine's 32 cores at a load of 35 to 56, so these times are long. The demo took 2 min 29 s and 2 min 31 s with an empty build cache, where the README said about a minute.

| `go test ./...` on two cores, one run each | `cmd/rulebook` | `internal/proof/drill` | All |
|---|--:|--:|--:|
| As it was | failed: out of time at 542 s | failed at 530 s | 13 min 38 s |
| With the stories in two packages (df7540f) | 257 s and 313 s | 356 s | 13 min 38 s |

Alone, `cmd/rulebook` took 266 s, and kept both cores busy. But `go test` runs two packages at once, gives each ten minutes, and ran this one beside the drill's.
There `TestEveryFault` gave up on its last two upgrades. No answer was wrong. We think that its replicas, which compile at a low priority, were starved by the stories' replicas.
Now the stories take both turns first. No test's limits or load changed. The margin is still thin: a much busier neighbour could starve the drill again.

As the tests grew, two packages came near the limit again. On two cores that other work shared, the drill's took 489 s, and `cmd/rulebook/running` ran out of time.
Each is now two packages. Since then the longest has taken 299 s, and all of them 18 min 20 s with warm caches (20bcae5).
We did not put the drill's two halves next to each other in the order of `go test`, since two cores would then run two clusters at once.

## Stumbles

| What happened | What we did |
|---|---|
| **Harm, or a false belief** | |
| `time.Now()` said 1970, and `crypto/rand` gave every command the same code, with no word of it | Every build warns, with the file and line. The SDK's page has the sandbox and its limits, as the README had claimed |
| `download 1 -o main.go` replaced the source | `-o` replaces only a module |
| `rotate retire`, as the first step, said that the old authority was shut out | It says that nobody is. It cannot refuse, since that is also how an interrupted step is finished |
| Corrected rules without `--repair` succeeded, and left the records stuck | The plan warns |
| "points stays 0, over every record", when the only record was stuck | It says how many were not compared |
| `git add .` would have taken the keys that `init` made | The folder ignores itself |
| `init` took two voters, or `0.0.0.0` as a host, in silence | It says what the cluster can lose, and refuses that host |
| **Dead ends** | |
| The Go client could not be imported: its path cannot be downloaded, and the kit lacked it | The kit has it, and grew from 96 files to 126. The tutorial ends with a caller |
| With the first replica killed, as the README suggests, or with `dev --port`, commands said "start a cluster" | They find every replica in `.rulebook`, and `dev` says when `--addr` is needed |
| The plan said to take a backup, and `dev` could not restore one | `dev --restore` |
| **Messages with no next step** | |
| Missing credentials gave "http2: frame too large", and a peer port gave a note about ALPN | Six such errors are in plain words |
| A wrong command line only pointed at `--help`. `help`, `--version` and `describe METHOD` did not exist | It shows the command's examples, and those exist |
| A wrong folder gave the go command's error. A missing conversion, a failed call, an unknown method and a second schedule named no remedy | Each does |
| `serve` gave the same advice for every trouble with a port, and started before it read `--monitor` | It tells them apart, first |
| The README gave two hashes for each module, and the example for `--at` was too far ahead to be accepted | Mended |

We warn of the clock and the dice, and do not refuse them. Go's runtime imports both, so a module does not show who uses them, and the answers agree on every replica anyway.
The warning reads the author's own source, so it misses a use inside a library, and anything in a `.wasm` file.

## Left as it is

- What rules print is lost unless the command fails, in a test too. That is now documented.
- Upgrading to the active rules makes a new version. The plan says so.
- The client leaves a misspelt field of a reply zero. It cannot tell one from a field that the next version adds, and callers must be able to ship before the rules do. An error would also come after the write had run.
- `go doc` gives the kit's packages an import path below the project's own, which is not the one to use.

## A second newcomer

Another of us began in the same way at f1f6a9d, with rules for a hotel's bookings, and some 80 small probes of ordinary Go. The [smaller runtime](a-smaller-runtime.md) was our suspect,
and no probe broke on it: goroutines, channels, `sync`, `recover`, `iter.Pull`, `unique`, reflection and large allocations all ran. What stopped honest rules was fuel, and the list of imports.

| From empty caches, on two cores of a 32-core Xeon | The machine's load | Demo | `go test ./...` |
|---|--:|--:|--:|
| f1f6a9d | 27 to 209 | 2 min 49 s | 11 min 47 s |
| 84cf1f1 | 61 to 183 | 2 min 40 s | 11 min 35 s, and one test failed |

That was `TestEnginesThatDisagreeBlock`, which passes off version 1 as an interpreter's version 2. The interpreter's fuel ran out after 29 calls, all of which open accounts, where the versions agree.
The test had passed only because they happened to burn different fuel there, until we reworded a message in the SDK. Now it uses top-ups, where the answer or only the fuel differs by design (3050706).

| What happened | What we did |
|---|---|
| A room's 21st booking failed with `out_of_fuel`, and nothing said why | The test kit runs the call again in the interpreter, which takes 0.4 s, and names the functions: 551,520 in `AddDate` and 300,349 in `LoadLocation`. Each answer has its fuel, and the SDK's page has prices (da4207f) |
| `text/template`, `net/mail` and `net.ParseIP` were refused for importing `path_filestat_get` or the like, which they never call | The build answers those calls inside the module (270ff53). Offering them in the host would have changed its level |
| A reply that was no pointer was refused after the command had run | Before it is sent |
| The warning that asks for `time/tzdata` stayed once it was imported | It goes |
| `book.Record` of a missing key crashed the whole test binary | It fails that test, and `book.Has` asks |
| A `big.Int` field got the advice to export `neg`. A map, a long `init`, `os.Exit`, a damaged backup, and a map for arguments got none | Each says what to do |
| A repair with the active module was said to change only a number, and its totals to cover every record | The plan says neither |
| A new cluster that lacked a voter said that too many had restarted. A damaged backup ended "after byte 125" of 100,000 | Mended |
| A second schedule was refused only after the question, and a stale `RULEBOOK_CREDENTIALS` went unmentioned | Both are pointed out |

Left as it is: a million fuel is little for the standard library. Sorting 1,000 integers does not fit, nor does checking one Ed25519 signature. The figure is part of the host level, and bounds how long one command holds up the rest.
Fuel is traced only for a call in the kit, and not for a conversion.

## A third newcomer, as an operator

A third trial, at a54a579, used only the documents and `--help`, on real processes with mutual TLS: three voters and two accounts. Its author read no code until the list below was written.
It began on release 1.0.0 (11f3896), with an archiver. One Diameter session stayed open across a change of prices and a rewrite. Then it read the feed, exported, and restored to before the rewrite.
It rolled the binary forward, took one replica back and forward again, raised the format level, and added two voters, interrupting the first addition on purpose.

No answer was wrong. From the roll to the fifth voter, 306 messages were charged through the gateway, one at a time. All succeeded, the archive's feed listed 306, and the balance fell by 306 times the price.
The restored cluster had the balance from before the rewrite. What went wrong lay where two features meet, since each page describes only its own.

| What happened | What we did |
|---|---|
| After the voters changed, 1.0.0 called the operator's folder "not a credentials folder", because `cluster.json` had a new field. The page on voters says to hand that file to every client | The page says to upgrade them first. The old release cannot be mended |
| With its old file, the `status --wait` of 1.0.0 said "3 of 3" and succeeded, while one of five voters was down. The new one fails, even with that file | The runbook says to upgrade the operators' own binary |
| The page said that the copies of `cluster.json` in `--dir` are kept up to date, but `caller/` still named three voters | It says which two copies are. We did not update more, since that would break a 1.0.0 client that reads its folder in place |
| The level was raised without a word while the archiver was old, and an alarm followed. Only the page on levels had warned of it | The question, the help and the runbook say so too |
| After the roll, no replica had the feed from before it. The runbook did not mention that | It says to let readers catch up first |
| That refusal named index 500, the limit of the last replica tried, although others had started from index 158 | It says where to find each replica's limit |
| A gateway with the credentials from before a restore accepted a connection and said nothing, until the peer timed out | It refuses connections until it has reached the cluster, and its log says so |
| A refused rollback did not mention `restore --before-version` | It does, and says what that loses |
| `--until-time`, given a time as `versions` prints it, answered with Go's parsing error | It shows the form to use. It does not guess the zone, since a wrong guess would restore the wrong hour |
| The first of two additions was refused without `--force`, and the help did not say that this is usual | The help has that example |
| `rulebook voters` on a cluster of 1.0.0 did not say how to upgrade, and `verify` dated the first state to 1970 | Mended |
| A restore to before the raise came back at level 1 | The page on restoring says so |

Left as it is: an archiver does not report its levels, so a raise cannot check them. A gateway that is waiting for the cluster would do better to refuse connections, so that its peers fail over at once.

# Checking release 1.5.0

Before the release we checked that old bugs stay fixed, that stored data opens, and that the package works with no checkout. The machine had much other work throughout, and its host stole up to a quarter of its time.

## The scripts of old bugs

Independent testers have left 110 scripts, each of which shows one bug on real processes. They are kept outside the repository, and the project has tests of its own for the same cases.
At commit 1944ce24, 99 said that the behaviour is right. We traced the other eleven, and found no regression.

| Scripts | What happened | Then |
|---|---|---|
| Five | They ran out of time, or met a replica that was held up, at the lowest priority on full cores | Each was right on cores of its own |
| The wrong remainder on arm64 | We deleted its build folder by mistake | It was right |
| Empty disks beside an excused site | It is [still open](bugs/empty-disks-wait-for-an-excused-site.md), and listed | |
| Four | A sound change keeps them from setting up | See below |

| Script | The change that stops it | Its case in our own tests | A copy of the script |
|---|---|---|---|
| A rehearsal passes a field that is emptied in a list | Its new rules open accounts with no money, which `--max-effect` now blocks. It expected only a warning | `TestWhatARehearsalFinds` | Right, with `--max-effect 100` |
| A blind write after a dropped repair loses split money | The same | `unread-write-x-stuck-conversion.txt`, `TestEqualAccountsEndEqual` | Right, with `--max-effect 100` |
| An upgrade after an unclear probation waits for the compiler | It waits for the shadow's verdict, and level 6 has no shadow | `TestNoCommandRunsAModuleThatWasNotNeededInTime`, `TestNoReplicaThatServesWaitsForTheCompiler` | Right, on a cluster that release 1.4.0 made at level 5 |
| A statement leaves out renewals and charges by IMSI | It runs `statement.sql`, which the mirror has replaced | The mirror's `lanterna.txtar` and `sims-and-terms.txtar` | None |

At commit 36a97938 we ran them all again, with those three copies in place of their scripts, and without the open bug and the statement. All 108 were right at the first try.

## The fixtures of level 6

One cluster is raised from level 5 in the middle of a probation, and goes through three probations, a schedule, a topic's exporters and a full quota. A second begins at level 6, with an import of old rows and a quota of 1 TiB, and has 66 voters in its life.
The fixtures of levels 1 to 5 replay to the same digests as before.

We then turned off each of the level's nine behaviours in turn. The fixtures noticed six. They missed the room of a revoked name's successor, since that successor sent files of calls, and a revoked name's sequences hardly count.
It now sends single calls until it is refused, and they notice. The other two are in no fixture:

- **Lexicons.** A snapshot gets one only beyond 16 MiB, and only if that beats s2. Three made-up states of that size got none, and a backup of Lanterna's that had one took 41 MB. `TestACodedBlockKeepsItsForm` holds the blocks, and we added `TestALexiconKeepsItsForm`.
- **A schedule that meets withdrawn votes.** A voter now compiles a scheduled module before it serves, so a script could hardly cause that, and we did not try. `TestAScheduleWaitsForWithdrawnVotes` holds it.

## What breaks a program

We compared releases 1.4.0 and 1.5.0 by their commands and flags, JSON fields, Protobuf messages and public Go declarations, and by the metrics, routes, headers, codes and variables that their manuals name. The changelog had every removal that a program could meet.
One promise had been lost. At level 5, `rulebook voters` warned only near the new limit of 255 voters, and so never before the old one of 63. It now goes by the cluster's level.

## The package

Its pages linked to 43 pages and files that it lacked, most of them in the journal. It now has them, and only links to source code and tests lead out of it.
[Installing](../docs/installing.md#what-has-been-run) says what we ran from it. The main job and the gateways' guides also ran on programs that were installed from a clone by URL, after that clone was deleted.
This machine reaches neither PyPI nor Maven Central, so pip and Maven took their build tools from Debian's packages.

A backup of 200,000 accounts got a lexicon. One that was taken after a rewrite, with the old rows kept, did not. We suppose that s2 does better on two like rows side by side, and did not check.

GoReleaser built a dozen programs at once, and those of one platform each compiled the same packages with the profile. That took over 3 GB of temporary files, and we stopped it twice. It now builds one at a time. We have no fair timing of the two ways.
`packaging/reproduce` gave the same six files, with the renewed profile. That profile is from before the release's last tuning of the gap and the sweep.

## The README's commands

Both passed on a fresh clone, with empty caches and two cores. Other work shared those cores at times.

| | The drill | The tests | Their processor time |
|---|---|---|---|
| Before | 4 min 31 s | 18 min 3 s | 1,591 s |
| After | 5 min 19 s | 16 min 44 s | 1,516 s |

We made two changes, and timed them only together. A new project's test no longer builds with `-trimpath`, which compiled every library a second time, and its package went from 111 s to 50. The command also skips `go vet`, which CI runs by itself.

**The aim of 15 minutes is missed.** The processor time alone fills two cores for 12.6 minutes. Of the rest, some went to the other work and some to waiting: `server` takes 190 s, and begins so late that it ends alone.
Running three packages at once might hide that, but we did not try whether tests that use real time pass so on two cores.

## After the last change

`packaging/check` passed on commit 13cfede0, in 29 minutes, so every check has run on guided programs. The profile is from a little earlier that day.
On 53c7a7c0, which differs only in documents, the fixtures of levels 1 to 6 held. The package was built, and its main job and its guides for the two gateways and the three clients ran outside the checkout.
All 108 cases said `right`. One of them needed a second try, since the program of 1.4.0 that sets it up had been deleted.

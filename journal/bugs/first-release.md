# Bugs, and what found them

These are the faults found in Rulebook once the code was written. Wrong guesses about speed are in the entries that they belong to,
and the flaws of the first protocol in [trusting-a-disk.md](../trusting-a-disk.md). No run of the drill or the audit has shown a wrong or lost answer, leaving aside the void one in the last row.

| Bug | Found by | Mended in |
|---|---|---|
| **Could have lost or falsified an answer** | | |
| A parcel could be logged twice, so [a refused command could still run](../attested-answers.md) | Reading a failed seed's trace | 7cade9a |
| [Logged time could be a year early](../the-loop.md#time) | The simulator, seed 355 | 7cade9a |
| With other voters away, [three fast clocks moved logged time](../the-loop.md#time), for good | The audit, `clock` | b4dde6d |
| A report of a clock counted from when it arrived, [however late](../the-loop.md#time). So logged time could still be moved by clocks that were never wrong together | The audit, by a false alarm, and then `late-reports.txt` | 9269a0d |
| So could a late report that was meant for the receiver's earlier boot | The simulator, seed 503319 | d1f8d26 |
| When voters returned, their old reports counted until new ones came. So clocks that had been set right meanwhile could join a wrong one, and move logged time | Review of a failed audit, and then `clocks-set-right-while-away.txt` | 3f75344 |
| [Three in `resolve`](../simulator.md#bugs-in-the-replica-and-what-found-them), such as a chosen replica that contradicted an answer | Review | a589859 |
| A voter that was cut off from all others trimmed its log behind its own snapshot, which no other voter had reached. That snapshot was damaged, and so was the only other log with those batches, so answered commands were lost and the cluster stopped. A voter that hears no majority now keeps its log, up to the usual limit | The simulator, seed 284843 | `alone-with-the-log.txt` |
| A deposed leader could seal a batch that its log lacked | Review | a589859 |
| Another product's rules were accepted as an upgrade, if the records matched | The audit, `hostile` | 332c8a0 |
| An observer's key [could change the rules](../attacks.md#what-got-through), and a web page could call a `dev` cluster | Attacking it | 7a75414, 7044822 |
| The Go client could send a call twice in one attempt, if it left a link and came back while that link's writer was held up. One copy could be refused and the other run, and the caller be told that it certainly had not. No run has shown it | Review, then `TestACallThatComesBackIsSentOnce` | 21f7e5e |
| A schedule whose time passed during compilation was accepted, so commands logged after that time ran the old rules. The machine now refuses it | An independent check | `TestAScheduleIsRefusedIfItsTimePassesDuringCompilation` |
| An upgrade that lost a race to a rollback, or to another upgrade, reported success if the winner had the same module. A version now records the id of the command that made it, and the client goes by that | An independent check | `TestOnlyOneOperatorIsToldThatAVersionIsTheirs` |
| `call --batch` sent lines that were added or edited after it had hashed the file. They ran again with the changed file, which is a new batch | Review | `TestOnlyTheCallsThatWereHashedAreRead` |
| A revoked observer's commands [still ran](../access.md#revoking), until its parent heard of the revocation | The audit, `spy` | `TestNothingRunsThroughARevokedObserver` |
| After a power cut, a log that was zeroed from within the first seven bytes of a record passed for whole, if the mark had not yet counted that save | Review of a failed test | `TestHarmToTheLogsEndIsNeverSilent` |
| A founder that was paused could accept its roll from an old copy that was vouched for later, and commit other batches at the same indexes under one history's name. Now only the boots that elected it count | Spin | `TestOnlyTheBootsThatElectedAFounderCanAcceptItsRoll` |
| With every disk old or empty, [the voters began a new history with no operator](../histories.md#a-history-that-began-with-no-operator) | The audit, `relay` | `old-disks-begin-no-history.txt` |
| An upgrade that [a revoked operator had scheduled](../access.md#revoking) still activated | Review | `revoked-schedule.txt` |
| An observer's key [could call any method in any name](../access.md#what-an-observers-key-can-forge) | Attacking it | Bounded by `rulebook relays`, and not ended |
| Saves just before a power cut [can vanish with no trace](../log-tail.md#can-the-marks-lag-lose-an-answer), so `vouch` may not warn of their loss | Review | Not mended. `vouch` says so before it asks, and the guarantees state the limit |
| `vouch` [counted a voter whose log had failed while it ran](../histories.md#review-of-the-vouch-that-can-be-run-again), and did not know of damage found that way | Review | `failed-log.txtar`, `log-rots-while-running.txt` |
| With `--keep 0` and two archivers, a corrupt upload could [replace the only snapshot](../archive.md#two-archivers), and then delete it | Review | `TestACorruptUploadLeavesAnotherArchiversSnapshot` |
| **Stopped or slowed a replica, or the cluster** | | |
| An observer's key [could halt every voter](../attacks.md#what-got-through), or silence one | Attacking it | 7a75414 |
| Strangers could use up a replica's connections and files, and empty commands its memory | Attacking it | 7044822 |
| One caller could [take every connection](../attacks.md#a-seat-for-everyone), and [large replies](../attacks.md#replies-that-wait) took gigabytes | Attacking it | 7b1e2e6, a09476d |
| A caller with many connections [could exhaust a replica's memory](../attacks.md#one-budget-for-all-clients) | Attacking it | afed3b8 |
| One gRPC call with a malformed path [crashed a replica](../attacks.md#a-second-round) | Attacking it again | 04199e4 |
| Calls opened after their resets were on no budget, and some frames, headers and buffers [took more than their charge](../attacks.md#a-second-round) | Attacking it again | e7e5f52 |
| An observer's key [could stall a voter with JSON, or use up its files](../attacks.md#a-second-round). A voter did not check the role of the one that it dialled | Attacking it again | d99871d, dd60ff0 |
| The log was trimmed past what Raft had applied: a panic | The simulator, seed 219 | 7cade9a |
| A snapshot that proved damaged was never replaced | The simulator, seed 1515 | b2bc4ac |
| A dispute about a released batch counted as open | Review | a589859 |
| One bad host in a bare majority halted the sound ones | Review | a589859 |
| `resolve` was advised, and then refused | The story `wrong-choice-after-restarts` | a589859 |
| After a crash, [a sound disk came back blank](../log-store.md#what-the-tests-found) | `TestCrashAtEveryPoint` | 09e2a17 |
| A valid module of 300 KB [took 23 s and 10 GB to compile](../sandbox.md#limits-on-size-were-not-enough) | A module written to try it | dd4f6b7 |
| A snapshot in mid-migration [held a second copy of the records](../state-store.md#what-we-got-wrong) | Measuring memory | c4f2e97 |
| The observers' tree [grew 9 deep](../observers.md) at a site with no voter | Not recorded | 94e4dab |
| On one core, [the sweep never rose above a floor that was too slow](../observers.md) | The drill, with observers | 2643d9b |
| A client whose clock had fallen behind [was refused for ever](../client-failover.md#a-mistake) | Not recorded | 18839c0 |
| So was [an operator's client](../client-failover.md#a-mistake), after the cluster's time had jumped | The audit | 01b8570 |
| The lead moved to a replica that was catching up, and then bounced | The drill, `failover` | a589859 |
| A leader that was starved by its compiler was deposed | The drill, `smoke` on two cores | a589859 |
| On a machine with no core to spare, [overload lasted as long as the load](../overload.md) | The drill, `rewrite-5m` | 3e72fcc |
| Each upgrade cost 2.4 times its module in memory, and [each snapshot packed every module again](../retained-modules.md) | The audit, 300 upgrades | ba6a107 |
| In an idle cluster, a late packet from a voter's earlier boot could keep the new one from being trusted | Seed 130189 | 526c4d9 |
| After a power loss, a leader whose snapshot was damaged kept the lead, though a voter could not catch up from its log | Seed 176925 | 9ac2bc2 |
| A halted replica never trimmed its log | Review | 7dd8c00 |
| An old disk caught up more slowly than an empty one, compiling every module ever staged | The audit | 501621a |
| On [one overloaded machine](../one-machine.md), almost nothing was answered while the leader was paused | The drill, `failover` at its full rate | cdcc426 |
| A bare majority that had no time left, but refused nothing, [did not slow down for a fifth voter](../one-machine.md#a-pause-that-stopped-everything) | The audit, `bare` | d90ef49 |
| `backup` gave up at the first replica that was catching up | The audit | 3f2d0c8 |
| A replica that had just restarted refused a call as `joining` when probation brought back the previous rules, since it had yet to compile them, we believe. It now does that before it serves | `probation.txtar`, once, on busy cores | 362aca0 |
| A worker's prefetch [raced with a sweep step](../converting-ahead.md#a-review-and-a-replay-that-held-the-records-twice), for bytes that it threw away | `TestScoutsChangeNothing`, under the race detector | f2f9e28 |
| A replica that replayed a quiet cluster's sweep [took 400 to 630 MiB more, beside 1,500](../converting-ahead.md#a-review-and-a-replay-that-held-the-records-twice) | Review, then measuring | 1857430 |
| An empty replica [copied the old snapshot of a neighbour that was itself catching up](../one-machine.md#catching-up), and then had to copy another | `catch-up.json` | 844d334 |
| [A second rollback](../probation.md#going-back-is-going-forward) held up every answer while its rules compiled | The audit | c2dbee8 |
| A block kept a copy of each large record that its calls read or wrote until its commit, on every replica at once. 1,000 calls on one record of 60 KB held 57 MiB, and a block has 4,096 calls of up to 128 records | Review | `TestABlockHoldsLittleMemoryHoweverLargeItsRecords` |
| A replica that started while `rotate` rewrote its folder could read the new key with the old certificate, and exit | `runbook-rotate.txtar`, on busy cores | `TestAFolderThatIsBeingRewrittenIsReadWhole` |
| A single call stopped counting against its caller's limit when the caller gave up, although its command still waited. So resets or short timeouts got past the limit | Review | `TestACallCountsAgainstItsCallerEvenIfThatGivesUp` |
| An HTTP/2 client could gather responses behind a closed window, and then open it. They were all copied at once, under a lock that the replica's loop takes to answer | Review | `TestAWindowThatOpensWideIsFilledALittleAtATime` |
| Old disks still halted as contradicted if [every voter had lost the list of earlier histories](../histories.md#a-founder-that-had-forgotten-earlier-histories) | Review | `snapshots-remember-histories.txt` |
| `vouch` could [rely on a replica that had halted](../histories.md#review-of-the-vouch-that-can-be-run-again), and then never succeeded | Review | `TestVouchPassesOverADoubtedDiskThatHasParted` |
| One caller [could fill the quota of long-lived receipts](../kept-receipts.md#one-caller-could-take-the-whole-long-lived-quota) for thirty days, and deny it to the others | Review | `hoarding.txt` |
| A replica that was catching up [could skip ahead to snapshots for ever](../catching-up.md#shortcuts-that-never-ended), and replay nothing | The audit, `bare` | `shortcuts-end.txt` |
| A replica whose copy of a snapshot broke off [never tried another](../catching-up.md#shortcuts-that-never-ended), and replayed the whole log. It also blamed a damaged disk | The audit, `snatch` | `shortcut-breaks-off.txt` |
| A program could not read a `cluster.json` in which a later release had added a field. Now only a likely typo is refused. 1.0.0 [still cannot](../../docs/voters.md) | A new user | `TestALaterReleasesFieldsAreIgnoredAndTyposAreNot` |
| The Diameter gateway accepted connections before it had reached the cluster, and left peers to time out | A new user | `starting.txtar` |
| **Said something untrue or unclear** | | |
| [A vouch for a damaged disk began no new history](../histories.md#a-vouch-that-began-no-history), if every voter was present | The story `damaged-logs`, on a busy machine | e13f824 |
| [Old disks halted as contradicted](../histories.md#a-founder-that-had-forgotten-earlier-histories), after an override by a voter that had lost its log | The audit, `relay` | `TestAFounderThatLostItsLogKeepsWhatEarlierHistoriesKept` |
| A replica that was cut off served again for up to a second if it was then held up, since its longer patience brought silent voters back. It took commands that it should have refused, and left their outcome unknown | The client's `TestFailover` on a starved machine, and then with its process stopped for 0.6 s at a time | 9fc30da |
| [Every new disk said that it might have lost writes](../log-tail.md#two-bugs-in-reading-pebbles-files) | Reading a drill's logs | 97c9a54 |
| With four voters halted, the other three said that they served | Review | a589859 |
| After a split, some said only that they were catching up | The story `wrong-choice` | a589859 |
| A replica with no state yet showed a digest of zeros | The audit, `placeholder` | 0860221 |
| A refused upgrade [said that it may have run](../client-failover.md#a-refusal-after-a-failover) | The audit, `hostile` | 3a6f17e |
| The evidence of a fork with no majority could be empty | The audit | 7dd8c00 |
| A replica with no snapshot to copy said that it was loading | Review | 292aa1b |
| The loser of two racing rollbacks was refused, and told that it may have run | The audit | 00f821f |
| Logs called the leader by a number | The audit | c405953 |
| Go rules that ran out of memory [failed as `out_of_fuel`](../sandbox.md#fuel) | Hostile rules, in a test | dd4f6b7 |
| `dev` [said that it was ready too soon](../command-line.md) | `TestReadme`, on two busy cores | 0a53a95 |
| A rehearsal's [estimate was too hopeful](../rehearsal.md), as it shared serial work among the workers | The figures of parallel execution | 9f0c9dc |
| Readiness lagged behind the replica, and [the console had several blemishes](../console.md) | A test, and looking | See there |
| Logs [gave the wrong cause for a handover](../console.md) | Reading them after real faults | 48fa33d |
| `describe` printed a module's terminal escapes, and [three small faults in decoding](../attacks.md#fuzzing) | Attacking it, and fuzzing | 7044822, dd28c45, b8529b2 |
| Absurd clocks could pass for close, and [an absurd plan could end the command line](../attacks.md#a-second-round) | The seeds of new fuzz targets | efd55fd |
| `rotate retire` claimed to shut out an authority that was still in force, `-o` replaced any file, [and more](../new-user.md) | A new user | 51c946f |
| A replica that was catching up at full size copied three snapshots and loaded none. One of its own waited behind them, through a whole sweep, and it took 21 GiB | A run at full size | 11f4865, e1a41ca |
| An upgrade was refused at once on the old word of hosts that had since been mended, and were still compiling. The client now gives them 15 s | The third audit | c13b11d |
| `status` exited with 0 when nothing served | A new user | 63a4f1e |
| When a partition healed, a replica said for one tick that it served, on reports from before the partition. It now waits for fresh ones from a majority | Review, and then the story `serving-after-a-partition` | c4c774f |
| When a connection failed, a request could report only that it was closing, and not why | CI, once. On busy cores it was 44 of 1,500 tries, and then none | 73b98d5 |
| Rules that imported `text/template` or `net` were refused for using files. The Go client ran a command before it refused the place for its reply | [A second new user](../new-user.md#a-second-newcomer) | 270ff53, 1a4beb1 |
| After all had restarted, the new alarm [blamed the right clocks](../the-loop.md#time) for a slow one | The audit, `skew` | d1f8d26 |
| A snapshot with a flipped bit in the byte that names its first partition could be restored. The state was still right | `TestRestoreRefusesWhatIsCutOrChanged`, when a longer header moved which bit it flips | The byte is followed by its complement |
| `lost` listed a resent command twice if both copies were older than the snapshot, which invited redoing it twice | Review | `mistaken-vouch.txtar` |
| `vouch` said that the cluster waited for no voter, and then named three, when those were up but cut off | The audit | `TestVouchSaysWhenTheMissingVotersAreOnlyCutOff` |
| An observer whose disk had once been damaged warned of it at every start | Review | `TestAnObserverEndsItsDoubtWithItsFirstSave` |
| `voters add`, killed while it wrote the newcomer's folder, refused that folder when it was run again | The audit | `TestAChangeThatWasKilledMayReuseItsFolder` |
| `feed --archive` accepted a reader of another history if no write followed its index | Review | `new-history.txtar` |
| `voters add` and `move` gave up if the newcomer served for a moment and then fell behind again. They now go on waiting | `move-a-site.txtar`, once, under the race detector | No test forces that moment |
| **In the checks themselves** | | |
| `TestEnginesThatDisagreeBlock` [passed by an accident of fuel](../new-user.md#a-second-newcomer) | A change to the SDK | 3050706 |
| `TestReplayRepeatsHistory` had to compile within a seat's 30 s, which it missed under the race detector on busy cores | All of CI, beside the audit | Its seat no longer expires |
| Stopping that seat's clock left [no test of the seat's 30 s](../attacks.md#the-tests-that-changed) | Review, and a planted fault | e46817e |
| No test of the table freed a chain that a sweep had replaced, or noticed lost pages | Review, and a planted leak | 01f10a0 |
| `FuzzPacket` expected one parcel to a packet, and `dev.txtar` an index below 1,000 | Running them, on busy cores | 7a75414, d3a3604 |
| On two busy cores, [the command's stories ran out of time, and `TestEveryFault` failed beside them](../new-user.md) | A new user | df7540f |
| [Three mistakes in the simulator's weather, and a judge that was too kind](../simulator.md#corrections-to-the-simulator) | Failed seeds, and review | See there |
| The command that the simulator gave for replaying a seed ran seed 1, since `go test` took `-trace` for its own | A replay that passed | e6e0b8b |
| [Planted bugs seemed caught](../simulator.md#planted-bugs) by stories that failed anyway | A control run | 0e1d3e5 |
| [Two guards of probation](../probation.md#with-workers) had no test | Taking each out | d46ee78 |
| The audit took any alarm for a fork's, and expected a halted replica to exit | Its own runs | f122aab |
| The audit resent writes after their receipts had expired, which voided a run | Its own `replay` check | 78fd440 |
| `FuzzDecode` failed once at its time limit, most likely by [a race in Go's fuzzer](../attacks.md#a-second-round) | Fuzzing | Not ours. Fuzz for a count, and not for a time |

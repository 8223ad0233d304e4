# The journal

Why Rulebook is built as it is: each problem, the options with their numbers, and our wrong guesses.
"spikes/x at 7852344" is a folder of early experiments, kept in that commit.
The commits between fb0ebb2 and 04cf7de were squashed into the latter, so the hashes that entries give for them no longer resolve.

**Upgrades**

- [Migrating without closing](convert-on-touch.md): converting on touch, against refusing and against stopping the world.
- [Rehearsing an upgrade](rehearsal.md): real commands on the state that they met, and what blocks.
- [Probation, rollback and schedules](probation.md): the state machine itself takes back rules that fail.
- [Keeping every module](retained-modules.md): packed once, off the heap.

**Agreement**

- [Attested answers](attested-answers.md): no result leaves a replica until a majority has got the same.
- [Trusting a disk](trusting-a-disk.md): any three may be old or empty, and what that costs.
- [A majority that serves](a-majority-that-serves.md): witnesses, excusal and changes of voters, from the model to the code.
- [Histories](histories.md): what a mistaken override loses is named, kept and listed.
- [One loop, four lanes](the-loop.md): a replica without I/O, its elections and its clock.
- [Executing before commit](undo-log.md): an undo log, and not layers of changes.
- [A replica in parts](replica-parts.md): packages that own their state, and a proof that nothing changed.

**The state machine**

- [Where the records live](state-store.md): a table in memory, off the Go heap.
- [The digest and the chain](digest.md): a sum of hashes, and what it cannot see.
- [Keeping receipts](kept-receipts.md): millions of them, expiring by the bucket.
- [Executing on several cores](parallel-execution.md): attempt ahead, adopt in order.
- [Using every core](using-every-core.md): executing, validating and committing blocks, and the designs that lost.
- [Converting ahead of the sweep](converting-ahead.md): whole partitions, prepared by scouts, which a step only adopts.

**Rules**

- [The sandbox](sandbox.md): limits that are in the bytecode, and a reset after every command.
- [Making Go's WebAssembly faster](guest-speed.md): what a command and a compilation cost.
- [A cheaper command](a-cheaper-command.md): packed records, one crossing, a smaller reset, and allocation that moves a pointer.
- [A smaller runtime](a-smaller-runtime.md): the build closes what cannot run, and the linker drops it.
- [The host encodes](host-side-codec.md): rules see plain structs.
- [Keeping ordinary Go off the heap](sdk-and-the-heap.md): the SDK's arena and its warm-up.
- [Lanterna's rules](lanterna-rules.md): a tariff that is believable and can be checked.
- [What a new project carries](new-projects.md): the real machine, as its test kit.

**Disk and network**

- [Where the log lives](log-store.md): Pebble, the one store that noticed all damage.
- [Damage at the end of the log](log-tail.md): telling a lost write from a torn one, without a second sync in each save.
- [Snapshots on disk and in transit](snapshot-files.md): chained checksums, out of the log's way.
- [Connections between replicas](peer-connections.md): frames on TCP, and partitions that heal at once.
- [Observers, and machines of one core](observers.md): a tree of final batches, and slow work that yields.

**Clients and operators**

- [gRPC streams and HTTP](client-protocol.md): both on one port.
- [HTTP at full rate](http.md): JSON over HTTP/2, why we left net/http for calls, cheap refusals, and the callers of a replica that lags.
- [Loading a file exactly once](batches.md): one sequence number in place of millions of receipts.
- [When a client gives up on its replica](client-failover.md): suspect quickly, and move only on proof.
- [Format levels](format-levels.md): one number in the state, why packets carry it too, and what the fixtures hold.
- [Changing the voters](changing-the-voters.md): a list in the state, rolls in the log, and three ways to stop for good.
- [A shorter gap](a-shorter-gap.md): where the time went when a site was lost, a leader stopped, or a disk was slow.
- [Overload that ends](overload.md): a window in the client, and admission by throughput.
- [One governor](governor.md): the pace of the fifth voter, a limit for each client, stalls, slow disks and a cut link.
- [Overload, measured again](overload-again.md): what was the host and what the control, voters that fall behind, and callers who never slow down.
- [Permissions and revocation](access.md): grants in the certificate, a name on every command, and no lockout.
- [Diameter](diameter.md): sessions in the account, a gateway with no state, and what to say when the outcome is unknown.
- [The archive, and exports](archive.md): an archiver that replays what it saved, one chain without a lease, and records that stream.
- [The feed](feed.md): a window outside the heap that readers poll, and a cursor that lives in Kafka.
- [The command line](command-line.md): `dev`, `init`, `vouch` and their tests.
- [A first start on empty volumes](first-start.md): telling it from the loss of them all.
- [Building a release](releases.md): the same bytes from any folder, with no registry.
- [A new user's first hour](new-user.md): every stumble of three newcomers, and tests that failed on two cores.
- [The console, and what operators see](console.md): a survey on demand, liveness, and rotating credentials.

**Speed**

- [The baseline](baseline.md): what the first working cluster did.
- [Making it fast on separate machines](separate-machines.md): executing on append, a relay that lost, stalls, and the sweep's pace.
- [Four times the peak](four-times-the-peak.md): the full-size runs of the new state machine and governor, and what they do not show.
- [The tail, and the hosts](the-tail-and-the-hosts.md): no regression, three changes that gained nothing, and how much other tenants decide.
- [Earlier figures](earlier-figures.md): what the page on performance said before, with the fleet and the baseline.
- [Making it fast on one machine](one-machine.md): sharing 32 cores, a tail that was the drill's own, a way past gRPC, and the targets that we miss.
- [What a command costs outside the state machine](front-door.md): a gap between messages, ids that compress, and decoding without garbage.
- [Catching up](catching-up.md): the newest snapshot, and a copy that races the replay.
- [What a voter believes after an absence](after-an-absence.md): its own stall is no minority, and it makes up a partition before it serves.
- [Making it fast on machines of one core](one-core.md): packets, slow hosts, a shared connection, and seven attempts that gained nothing.
- [Against PostgreSQL and etcd](against-others.md): lower waits, and where batched PostgreSQL is faster.

**Checking it**

- [Bugs](bugs.md): each one, and what found it.
- [Changed tests](changed-tests.md): each change to a fault test, and its review.
- [The audit's runs](audit.md): every one, and a review of its own corrections.
- [Attacking our own cluster](attacks.md): what held, what an observer's key could do, one budget for clients' memory, a seat for everyone, replies that wait, the fuzzing, and a second round that found a crash.
- [What each key can do, at each path](keys-and-paths.md): every kind of key at both ports, at replicas that serve, have halted, are cut off or are empty.
- [Less to carry](less-to-carry.md): one rig for the drill and the audit, a plain protocol in place of the tunnel around gRPC, and the size of the code.
- [Reading it afresh](reading-it-afresh.md): what a newcomer reshaped, and what stayed.
- [Words for strangers](words.md): why the documents were rewritten, and which names changed or stayed.
- [The simulator](simulator.md): seeds, stories and planted bugs.
- [One history, replayed every way](replay-and-its-figures.md): and what a command costs.
- [An independent model](independent-model.md): Lanterna again, from its specification alone.
- [What the drill's checks trust](drill-checks.md): indexes, unknown fates and other machines' clocks.
- [The drill's history](drill-history.md): on disk, and checked afterwards.
- [Three sites on one machine](drill-network.md): delaying proxies, and their error.

**The bugs of 1.1.0**

- [Every panic and fixed limit in the log's way](panics-and-limits.md)
- [Checking the promises from outside](promise-check.md)
- [What the fixes of 1.2.0 cost](what-the-fixes-cost.md)
- [`kafka --after now` skipped the writes that were made while it waited for the brokers](bug-kafka-now-moves-while-it-waits.md)
- [One replica's `gone` ended the exporter, although others had the writes](bug-gone-while-a-replica-is-away.md)
- [A resend of a removed method was refused in its key's last minute](bug-resend-refused-in-a-keys-last-minute.md)
- [An event that paid nothing got 2001](bug-refused-event-gets-2001.md)
- [`salvage` said nothing of a survivor that had halted](bug-salvage-hides-a-halted-survivor.md)
- [`vouch` said that a cluster did not serve, while it did](bug-vouch-says-a-serving-cluster-does-not.md)
- [A key with a space at its end ran twice](bug-padded-key-runs-twice.md)
- [Below level 3, a repair that was run twice defeated its probation](bug-repeated-repair-defeats-rollback.md)
- [A blank replica's level passed for the cluster's](bug-blank-replica-speaks-for-the-cluster.md)
- [Three shapes of Diameter request got 2001 and the wrong charge](bug-gy-misreads-three-shapes.md)
- [After a large batch, a rehearsal had only a few hundred calls](bug-rehearsal-after-a-large-batch-has-few-calls.md)
- [The command line made one name or key of two that were not UTF-8](bug-command-line-merges-names-and-keys.md)
- [An archiver left a gap although most voters had kept the log for it](bug-archiver-makes-a-needless-gap.md)
- [A restore to before a version activated that version](bug-before-version-activates-the-version.md)
- [A dated request was charged twice across an upgrade, or a rise of `--keep-events`](bug-dated-event-charged-twice.md)
- [Grants lost their cover in the upgrade from release 1.1.0](bug-grants-lose-cover-across-upgrade.md)
- [A service released the grant of the rating group with its number](bug-service-releases-a-rating-groups-grant.md)
- [The rest of an old gateway's grant stayed reserved, and a bundle was billed in money](bug-stale-grant-bills-a-bundle-in-money.md)
- [Gateways of two releases billed a bundle in money](bug-mixed-gateways-bill-a-bundle-in-money.md)
- [Pools of cover](pools-of-cover.md): what must hold of Diameter grants, a search for histories that break it, and the mechanism that passes.
- [An overshoot is billed on a neighbour's terms](bug-an-overshoot-is-billed-on-a-neighbours-terms.md).
- [An overshoot lets a top-up be granted twice](bug-an-overshoot-lets-a-top-up-be-granted-twice.md).
- [The longest request runs out of fuel after an upgrade](bug-longest-request-runs-out-of-fuel.md).
- [A pooled account's session gets 4010 in the upgrade](bug-pooled-session-gets-4010-in-the-upgrade.md).
- [After a lost request, an overshoot takes its neighbour's terms](bug-after-a-lost-request-an-overshoot-takes-its-neighbours-terms.md).
- [Joined usage with no grant lets money be granted twice](bug-joined-usage-with-no-grant-lets-money-be-granted-twice.md).
- [Margins hold paid usage after the termination](bug-margins-hold-paid-usage-after-the-termination.md).
- [A pooled account cuts calls in the upgrade](bug-pooled-account-cuts-calls-in-the-upgrade.md).
- [A joined session bills on another group's terms](bug-joined-session-bills-on-another-groups-terms.md).
- [The longest request still runs out of fuel](bug-longest-request-still-runs-out-of-fuel.md).
- [The longest request runs out of fuel if it is overtaken](bug-longest-overtaken-request-runs-out-of-fuel.md).
- [An overshoot takes an overtaken report's cover](bug-an-overshoot-takes-an-overtaken-reports-cover.md).
- [A single service takes another single service's terms](bug-a-single-service-takes-another-singles-terms.md).
- [A service within its grant leaves a margin](bug-a-service-within-its-grant-leaves-a-margin.md).
- [An exchange bills a bundled grant at the world's price](bug-exchange-bills-a-bundled-grant-at-the-world-price.md).
- [The earlier gateway gets 4010 beside rating groups that have moved](bug-old-gateway-gets-4010-beside-moved-rating-groups.md).
- [A late overshoot takes the next grant's terms](bug-a-late-overshoot-takes-the-next-grants-terms.md).
- [A late grant prices the current one](bug-gy-late-grant-prices-the-current-one.md). Open.
- [A Diameter grant is charged in another unit](bug-gy-grant-is-charged-in-another-unit.md). Open.
- [A replica that stood still calls a sound request bad](bug-frozen-replica-calls-a-body-late.md)
- [`rulebook kafka` exits if its brokers are away behind a proxy](bug-kafka-exits-behind-a-proxy.md). Open.
- [A loan piled up reservations until the session got 4010](bug-a-loan-piles-up-reservations-until-4010.md)
- [A loan bills a bundle in money](bug-a-loan-bills-a-bundle-in-money.md)
- [A fast clock has a request charged twice across the upgrade from release 1.1.0](bug-fast-clock-charges-twice-across-upgrade.md)
- [One undated event made a backlog free](bug-undated-event-makes-a-backlog-free.md)
- [An undated event is forgotten at once after events from a fast clock](bug-undated-event-is-forgotten-at-once.md)
- [An exporter that was behind at an override had to skip writes](bug-kafka-cannot-catch-up-across-an-override.md)
- [`kafka --archive` delivered the writes of another cluster's archive](bug-kafka-delivers-another-historys-archive.md)
- [`lost` listed a resend of a kept command, and left out a key that had run twice](bug-lost-list-is-wrong-for-keys.md)
- [A slow copy of a snapshot let the log fill a voter's disk](bug-slow-copy-fills-a-voters-disk.md)
- [A report that 65 requests had overtaken got 2001, and was not charged](bug-overtaken-report-gets-2001-uncharged.md)
- [The remains of a grant kept a service from the one that it shared](bug-spent-grant-blocks-borrowing.md)
- [A clean stop during the load of the state lost the feed](bug-stop-while-loading-loses-the-feed.md)
- [A name that exceeded its pace got no answer at all, even after it had stopped](bug-pace-debt-locks-a-name-out.md)
- [HTTP/1 requests with thousands of headers took ten times the memory budget](bug-http1-headers-escape-the-budget.md)
- [The exporter panicked when it was stopped while it read from the archive](bug-kafka-panics-while-filling-from-the-archive.md)
- [A repair lifted the pause of the sweep](bug-repair-unpauses-the-sweep.md)
- [The conversion of a repair that was rolled back went on rewriting records](bug-rolled-back-repair-goes-on-converting.md)
- [A repair could not be rolled back by hand while its migration ran](bug-repair-cannot-be-rolled-back.md)
- [A flipped bit in one replica's memory reached a look-up, and the feed](bug-spoilt-memory-reaches-lookup-and-feed.md)
- [One jump of the store's clock made an archive lose its past](bug-store-clock-jump-prunes-archive.md)
- [A shortage of open files still halted a voter that was new to its machine](bug-open-files-still-halt-a-new-voter.md)
- [A replica without a majority described a version by its number](bug-describe-by-number-needs-no-majority.md)
- [The Go client dropped the fields behind an embedded pointer](bug-go-client-drops-embedded-pointers.md)
- [After an override had lost a raise of the level, every status hid that](bug-lost-raise-cannot-be-repeated.md)
- [Moving the only voter stopped the archive, with no alarm](bug-move-of-the-only-voter-strands-the-archiver.md)
- [An index with a leading zero was read as octal](bug-padded-index-is-read-as-octal.md)
- [`ccr --want 010` charged for eight](bug-ccr-reads-a-padded-amount-as-octal.md)
- [A halted observer served revoked operators, monitors and observers](bug-halted-observer-serves-revoked-names.md)
- [A replica that reached nobody answered revoked archivers and observers](bug-revoked-archivers-and-observers-are-answered.md)
- [An observer that had been paused gave a revoked caller the feed for another ten seconds](bug-paused-observer-renews-its-lease.md)
- [A replica that had been frozen gave a revoked caller records as it thawed](bug-thawed-replica-gives-records-to-revoked.md)
- [A replica kept a revocation that an override had lost](bug-rejoin-keeps-a-lost-revocation.md)
- [The commands took a withheld status for a true one](bug-brief-status-reads-as-level-0.md)
- [A replica that restarted often never trimmed its log](bug-restarts-keep-the-log-for-ever.md)
- [The documented recovery from a failed change of layout spoilt the remaining records](bug-corrected-rules-keep-the-bad-conversion.md)
- [After a restore had cancelled a schedule, the feed could not be read from the restored index](bug-restored-index-is-off-by-one.md)
- [`revoke` did not wait for an observer that had just been cut off](bug-revoke-does-not-wait-for-a-cut-off-observer.md)
- [A disk that had moved since it last ran 1.1.0 was vouched for without force](bug-moved-disk-from-1.1.0-needs-no-force.md)
- [One halted replica's `gone` hid the others' `other_history`](bug-halted-replica-lets-kafka-cross-an-override.md)
- [After an override that lost archived writes, the exporter cannot fill in the kept ones](bug-kafka-cannot-catch-up-after-a-lossy-override.md)
- [The exporter sent a result that a `resolve` had replaced](bug-kafka-sends-a-result-that-resolve-replaced.md)
- [An archive's feed gave a replaced result under the new history's name](bug-archive-feed-names-a-replaced-result.md)
- [An idle archiver's old seal passed for a new history's](bug-old-seal-passes-for-a-new-historys.md)
- [A joint report takes the cover of one that it has overtaken](bug-joint-report-takes-an-overtaken-reports-cover.md)
- [One service's report releases the earlier gateway's grant to several](bug-one-service-releases-a-joint-old-grant.md)
- [A report of nothing leaves the other gateway's grant reserved](bug-idle-report-leaves-a-stale-grant.md)
- [A founder that missed a removal renames the history](bug-removed-voter-makes-a-founder-rename.md)
- [An exporter that was behind at a restore skipped confirmed writes](bug-kafka-skips-its-backlog-after-a-restore.md)
- [`rulebook kafka` took a failure of the store for another cluster's archive](bug-kafka-takes-a-store-error-for-another-cluster.md)
- [After a topic gained partitions, consumers dropped unread charges](bug-kafka-added-partitions-drop-charges.md)
- [`feed --archive --until now` ended wherever a stalled archive did](bug-archive-feed-ignores-until-now.md)
- [`salvage` named too late an index for what may be lost](bug-salvage-understates-the-loss.md)
- [A full quota refused reads in a migration](bug-full-quota-refuses-reads.md)
- [`vouch` and `salvage` missed an observer that held answered writes](bug-vouch-and-salvage-miss-the-observers.md)
- [`vouch` took a failed question for nothing to lose](bug-vouch-ignores-a-failed-question.md)
- [Readers were sent to the wrong index after an override](bug-first-lost-command-is-not-the-fork.md)
- [A batch that its credentials stopped advised running it twice](bug-batch-stopped-by-its-credentials-runs-twice.md)
- [A resend in another spelling was refused as `id_reused`](bug-protobuf-zero-makes-a-resend-id-reused.md)
- [Arguments full of zeros held up the log](bug-zeros-hold-up-the-log.md)
- [A reader that named no history missed a restore](bug-unnamed-reader-misses-a-restore.md)
- [One 404 from a balancer made a gap in the archive](bug-one-404-makes-a-gap-in-the-archive.md)
- [A scheduled upgrade lapsed because the active version had failed its probation](bug-schedule-lapses-unannounced.md)
- [A version that makes a method read-only is not rolled back](bug-no-rollback-after-a-method-turns-read-only.md)
- [Moving a damaged last segment away made a gap in the archive](bug-rewritten-last-segment-makes-a-gap.md)
- [A killed archiver's upload took the room of every later snapshot](bug-killed-archiver-fills-its-disk.md)
- [A voter that had slept kept dropping a newcomer at a reused address](bug-reused-address-keeps-a-majority-apart.md)
- [A retired archive came back through a learner](bug-retired-archive-returns-through-a-learner.md)
- [`call --key ''` ran with no key](bug-empty-key-is-no-key.md)
- [An empty `Idempotency-Key` counted as none](bug-empty-header-is-no-key.md)
- [With a slow clock, a new history's writes may look like repeats in Kafka](bug-slow-clock-lowers-kafka-order.md)
- [After a restart with a slow clock, a keyed call ran twice](bug-slow-clock-runs-a-key-twice.md)
- [A write of over 900,000 bytes reached Kafka shortened](bug-kafka-shortens-a-large-write.md)
- [The last writes of a salvaged file reached no reader](bug-salvaged-tail-reaches-no-reader.md)
- [A second `vouch` passed over an observer of the first history](bug-second-vouch-passes-over-an-observer.md)
- [A conversion that had been accepted was suspect again at the next pause](bug-accepted-conversion-is-suspect-again.md)
- [An archiver that kept failing removed every upload of the other](bug-failing-archiver-deletes-the-others-snapshots.md)
- [A raise passed over an archiver that the voters had only heard of](bug-raise-ignores-an-archive-known-by-hearsay.md)
- [An idle archiver chained on to a segment that had been replaced](bug-second-archiver-breaks-the-chain-after-a-rewrite.md)
- [A running archiver stopped at a damaged last segment](bug-damaged-last-segment-stops-a-running-archiver.md)
- [A running archiver was silent about a damaged last segment](bug-archiver-is-silent-about-a-damaged-last-segment.md)
- [The archiver removed the only snapshot beyond a flaw](bug-archiver-prunes-the-snapshot-beyond-a-flaw.md)
- [A segment that gave an I/O error stopped all later snapshots](bug-unreadable-segment-stops-snapshots.md)
- [A salvaged feed began after the archive had ended](bug-salvage-feed-leaves-a-hole-after-the-archive.md)
- [`salvage` dropped answered writes that its archive held](bug-salvage-ignores-a-longer-archive.md)
- [`salvage` stopped at a damaged segment whose commands the survivor held](bug-salvage-stops-at-a-flaw-that-it-could-pass.md)
- [`salvage` left out places that held more](bug-salvage-hides-places-that-hold-more.md)
- [A damaged salvaged feed was believed](bug-damaged-salvaged-feed-is-believed.md)
- [After an override had lost the first removal, commands kept the lost list of voters](bug-status-wait-misses-a-voter-after-a-lost-removal.md)
- [`revoke` did not wait for a learner that was cut off](bug-revoke-does-not-wait-for-a-learner.md)
- [An archiver that was stopped just after an outage did not catch up](bug-stopped-archiver-gives-up-too-soon.md)
- [An upgrade that was run again succeeded while its migration ran](bug-repeated-upgrade-returns-early.md)
- [`revoke` did not wait for a voter that was cut off, and then removed](bug-revoke-does-not-wait-for-a-removed-voter.md)
- [Two errors of the Go client lacked the command's id](bug-go-error-loses-its-id.md)
- [An archiver's own abandoned upload took the room of every later snapshot](bug-own-abandoned-upload-blocks-every-snapshot.md)
- [Some fault tests asked for less than is promised](bug-tests-that-asked-too-little.md)
- [Behind a proxy, a site's return stalled the cluster with handshakes that had been given up](bug-abandoned-handshakes-stall-a-return.md)
- [A save that begins a new file of the log takes three syncs](bug-a-save-takes-three-syncs.md)
- [In an overload, busier clients could keep another from getting any answer](bug-a-client-starves-in-overload.md)
- [One caller's flood of requests starved a replica, until it refused others with `no_majority`](bug-a-flood-starves-a-replica.md)
- [After a power cut, one halted voter of an abandoned history took the lead, and halted the other six](bug-abandoned-history-after-a-power-cut.md)
- [`voters add` with one cluster's credentials and another's folder stopped that other cluster](bug-add-with-wrong-folder-stops-other-cluster.md)
- [Any name that may read the archive can raise a false alarm, and hold the log](bug-archive-reports-are-taken-on-trust.md)
- [Slow snapshots left the archive's newest one further and further behind](bug-archive-snapshots-fall-behind-for-ever.md)
- [A running archiver went on in whichever archive appeared at its path](bug-archiver-follows-a-swapped-disk.md)
- [The archiver said "ready" for an index that could not be restored](bug-archiver-is-ready-too-soon.md)
- [The first Ctrl-C did not stop a backup that was being verified](bug-backup-ignores-an-interrupt.md)
- [`backup` and `export` failed on one replica's fault, or hung on it, although the others could serve](bug-backup-never-tries-another.md)
- [When its file changed, `call --batch` said that repeating the command was safe](bug-batch-advises-a-double-run.md)
- [`call --batch` started a file with a line that was too large, and could never finish it](bug-batch-check-misses-oversized-line.md)
- [`bootstrap` failed on a healthy cluster once another operator had moved most of the voters](bug-bootstrap-fails-after-moves.md)
- [`go test` could show a cached pass after a change to the SDK](bug-cached-pass-after-a-change.md)
- [A caller could plant bytes that the next start took for damage, or replayed as the log](bug-caller-forges-log-records.md)
- [An ordinary caller could roll back sound rules, by the bulk of its arguments](bug-caller-undoes-an-upgrade.md)
- [`rulebook call --key` ran twice if its replica stalled before the call began](bug-call-waits-for-a-status-first.md)
- [`upgrade` said that the rules were not changed, and then a stray copy changed them](bug-upgrade-forgets-a-stray-copy.md)
- [A look-up could show an old record while its replica rebuilt its state](bug-look-up-during-a-replay.md)
- [`level --raise` and `quotas` passed over an observer that nobody fed](bug-raise-passes-an-unfed-observer.md)
- [A change of voters waited for ever if the voter that it talked to could not reach the learner](bug-change-waits-at-a-voter-that-misses-the-learner.md)
- [A repeated change of voters waited for ever if its client talked to the learner itself](bug-change-waits-for-ever-at-the-learner.md)
- [Keys that hash alike ended every replica, at every restart](bug-chosen-keys-crash-every-replica-for-good.md)
- [After a clean stop, one flipped bit in the last write discarded the whole log](bug-clean-stop-costs-the-whole-log.md)
- [A client that was given an observer by its address took that observer's list of voters](bug-client-believes-an-observer.md)
- [The Go client kept the descriptions of a lost history's versions](bug-client-keeps-lost-descriptions.md)
- [Where observers outnumbered voters, the Go client never took a `not_relayed` call to a voter](bug-client-never-takes-an-unlisted-call-to-a-voter.md)
- [After an override, a client could follow a list of voters that the cluster had given up](bug-client-takes-a-list-left-behind.md)
- [`rulebook console` gave any local user every record and the whole feed](bug-console-filter-is-bypassed.md)
- [A keyed call that waited for a frozen replica's handshake ran a second time](bug-copy-waits-for-its-handshake.md)
- [A cut-off replica gave a revoked caller the feed and every record](bug-cut-off-replica-gives-records-to-revoked.md)
- [A voter that lagged answered calls while it was cut off from every other voter](bug-cut-off-voter-answers.md)
- [In two ways, a Diameter request with an Event-Timestamp was charged twice](bug-dated-request-is-charged-twice.md)
- [A stream's command with a deadline and no lifetime ran again, if a timely copy had a later deadline](bug-deadline-alone-gets-no-grace.md)
- [A leader that cannot hear may delay the election of the next](bug-deaf-leader-delays-its-successor.md)
- [`upgrade --dry-run` passed upgrades that were then refused](bug-dry-run-passes-a-refused-upgrade.md)
- [A voter whose process had ended was never excused, if the leader had started since](bug-evidence-lost-in-a-restart.md)
- [A voter that is slow to die is never excused](bug-slow-death-is-never-excused.md). Open.
- [After a power cut, an excused voter that showed itself for a moment stopped the cluster](bug-excused-voter-shows-up-after-a-power-cut.md)
- [Expired receipts were freed by count, so their memory outgrew the quota](bug-expired-receipts-outgrow-their-quota.md)
- [A replica's feed and status kept a result that a `resolve` had replaced](bug-feed-keeps-a-replaced-result.md)
- [A reader of the feed did not hear of changes of voters, and lost the cluster](bug-feed-reader-loses-the-cluster.md)
- [After an override, a halted replica gave new readers the lost writes](bug-feed-serves-a-lost-history.md)
- [One malformed call stopped the feed for good](bug-feed-stopped-for-good-by-one-call.md)
- [A fifth session of `usage` was granted the money that the first still held](bug-fifth-usage-session-takes-the-firsts-money.md)
- [A flipped bit between two saves lost the later ones in silence, or cost the whole log](bug-flipped-padding-loses-saves.md)
- [A leader that an earlier override had elected overtook a later `vouch`, so an answer was lost and the history kept its name](bug-founder-overtakes-a-later-vouch.md)
- [On slow disks, a founder gave up the override that the cluster needed](bug-founder-gives-up-on-a-slow-disk.md)
- [A voter whose override came to nothing halted when it returned, although it held nothing that was lost](bug-founder-returns-late.md)
- [`voters add` at the address of a former front door failed halfway, and could not be repeated](bug-front-door-address-breaks-voters-add.md)
- [In four ways, a grant of Lanterna's that was used in time went unpaid](bug-grants-lose-their-cover.md)
- [While the quota of long receipts was full, one event made the gateway refuse every session](bug-gy-full-event-quota-refuses-all-sessions.md)
- [Two services of one rating group were granted the same money twice](bug-gy-grants-exceed-balance-in-one-rating-group.md)
- [One Diameter peer could shut out the others, and anyone who could connect could flood the gateway's log](bug-gy-peers-share-one-limit.md)
- [A session that was granted 17 rating groups could not be terminated, and its last usage was free](bug-gy-seventeenth-group-makes-session-free.md)
- [A halted leader that reached one voter more than the others kept the lead, and stopped the cluster](bug-halted-leader-keeps-the-lead.md)
- [`status`, `lost` and `rejoin` overlooked a learner that had halted](bug-halted-learner-is-overlooked.md)
- [A hand-over let an override that had come to nothing rename the history](bug-hand-over-lets-a-vain-era-spread.md)
- [A halted replica never learned of a revocation, and gave the revoked name all later data](bug-halted-replica-never-learns-of-revocations.md)
- [Naming an answer's history raced with a change to the list of voters](bug-history-named-in-a-race.md)
- [Over HTTP/2, the feed and the answers to calls overwrote each other](bug-http2-feed-and-answers-share-a-buffer.md)
- [A caller made a replica take 2.6 GB with 64 MiB of JSON](bug-json-arguments-escape-the-budget.md)
- [After Kafka refused a batch, later writes overtook it](bug-kafka-later-writes-overtake-refused-ones.md)
- [After an override, Kafka's documented consumer dropped the new history's writes](bug-kafka-repeats-across-histories.md)
- [One declined call stopped `rulebook kafka` for good](bug-kafka-stopped-for-good-by-one-call.md)
- [After four clocks had jumped ahead, `archive --keep` removed what it must keep](bug-keep-follows-wrong-clocks.md)
- [A keyed call that waited in a frozen replica's socket ran a second time](bug-keyed-call-runs-twice-after-a-freeze.md)
- [A key that is no present voter's could halt or lead a replica that did not serve](bug-keys-that-no-list-ends.md)
- [A kilobyte that was reported in pieces could go unpaid](bug-kilobyte-in-pieces.md)
- [Lanterna's modules could not replace those of release 1.1.0](bug-lanterna-cannot-replace-its-last-release.md)
- [Below format level 3, a copy that was sent just before `kept_until` could run again](bug-last-minute-at-level-2.md)
- [A snapshot of a lost history that landed after an override was shown and backed up as the new history's](bug-late-copy-of-a-lost-history.md)
- [A late copy of a Diameter request was charged again, and a late report was not charged at all](bug-late-diameter-requests.md)
- [A grant that was answered late stayed valid after its reservation had gone](bug-late-grant-outlasts-its-cover.md)
- [After one slow batch, the leader ordered nothing for minutes or days](bug-leader-sleeps-for-hours.md)
- [A learner's key could make a voter answer its clients with other calls' receipts](bug-learner-forges-a-voters-parcels.md)
- [A learner's key could write any batch to the log](bug-learner-proposes-any-batch.md)
- [A learner's key could give a voter its term or its snapshot](bug-learners-word-on-terms-and-snapshots.md)
- [A learner's key could still crash every voter, through one on an empty disk](bug-last-term-through-an-empty-disk.md)
- [A learner's key could depose every leader as soon as it was elected](bug-learner-deposes-every-leader.md)
- [One message with the last term crashed the voters at every start](bug-learners-last-term-crashes-voters-for-good.md)
- [A learner's key could halt every voter with one byte](bug-learners-level-byte-halts-every-voter.md)
- [One voter of an abandoned history stopped the serving cluster's newer voters](bug-list-of-an-abandoned-history.md)
- [In an existing data folder, every user of the machine could read the log](bug-log-is-readable-by-all.md)
- [A voter whose admission was lost exited as removed, with the only copy of answered commands](bug-lost-admission-hides-lost-commands.md)
- [Nothing showed that an archive's last segments had been deleted](bug-lost-last-segments-go-unseen.md)
- [`status --may-restart` approved a voter that every answer needed](bug-may-restart-approves-a-needed-voter.md)
- [Revoking a mistyped name succeeds](bug-mistyped-name-is-revoked.md)
- [A mended host's old word that it could not run a module failed the next upgrade](bug-mended-hosts-old-refusal.md)
- [Giving up on the newcomer of a move removed the voter that it was to replace](bug-move-removes-voter-after-giving-up.md)
- [A caller whose name was later given to a voter could never be revoked](bug-name-that-can-never-be-revoked.md)
- [A key that was reused for another command got the first one's answer, once in 2^32 times](bug-narrow-fingerprint.md)
- [A log in a newer format of Pebble was discarded as damaged](bug-newer-pebble-format-counts-as-damage.md)
- [A change of voters was refused for one that had just ended](bug-next-change-planned-from-a-stale-list.md)
- [`status --wait` could succeed, and print that a voter does not serve](bug-wait-succeeds-and-shows-a-missing-voter.md)
- [Addresses of observers could make every greeting too large](bug-observer-addresses-break-every-handshake.md)
- [An observer whose disk hung filled its memory without bound](bug-observer-with-a-hung-disk.md)
- [Observers at more than six sites without a voter were never fed](bug-observers-at-other-sites-are-never-fed.md)
- [One observer's key made another answer `ok` for a call that never ran, or crashed it](bug-observers-key-fakes-other-observers.md)
- [In a new cluster, any observer's key could call any method in any name](bug-observers-key-makes-money-by-default.md)
- [One observer with too small a disk kept every new observer beneath it from serving](bug-observers-wait-beneath-a-barren-parent.md)
- [A change of voters does not reach a caller's folder, nor the wait of release 1.0.0](bug-old-files-miss-new-voters.md)
- [The alarm for a stopped archiver blamed a trouble that had passed](bug-old-trouble-hides-a-stopped-archiver.md)
- [A leader from before an outage overtook a `vouch`, so answers were lost and the history kept its name](bug-old-leader-overtakes-a-vouch.md)
- [A vouched voter's old witness let two commands share one index of one history](bug-old-witness-in-a-new-history.md)
- [One caller could have everybody's writes refused, and held the long quota for thirty days after it was revoked](bug-one-caller-fills-the-receipts.md)
- [In a migration, one call of hostile rules can hold every replica for seconds](bug-one-call-converts-for-seconds.md)
- [After one answered ping, the archiver could wait with no state for its snapshots](bug-one-ping-leaves-the-keeper-waiting.md)
- [With a site of three lost, one reboot stops the cluster, although four sound voters are connected](bug-one-reboot-stops-a-majority.md)
- [One voter's word revoked a name for good at a replica that did not serve](bug-one-voters-word-revokes-for-good.md)
- [Open HTTP calls alone could fill the budget, and have connections closed](bug-open-calls-fill-the-budget.md)
- [A voter that ran out of open files halted until it was restarted](bug-out-of-open-files-halts-a-voter.md)
- [A power cut during an override stopped the cluster, even when every voter returned on its true disk](bug-override-cut-short.md)
- [A voter that had halted for a failed log panicked when its leader's connection closed](bug-panic-after-a-failed-log.md)
- [An override failed, or began a history every second, while one of its voters caught up](bug-pardon-of-a-laggard.md)
- [Replicas forgot an archive at a restart, and an unmounted one was begun again](bug-power-cut-makes-a-gap-in-the-archive.md)
- [An archive's folder that went during a write was made again](bug-vanishing-folder-is-made-again.md)
- [A running archiver did not notice that its archive had gone back](bug-archiver-misses-an-earlier-copy.md)
- [A new disk kept no log for an archive whose archiver was down](bug-new-disk-keeps-no-log-for-an-archive.md)
- [Removing an excused voter ended its excusal, so a power cut at that moment waited for it for ever](bug-power-cut-while-removing-the-excused.md)
- [Four connected voters did not serve, because one of them had been silent for five seconds](bug-price-of-an-excusal.md)
- [The leader gave a vote to a newcomer that had the log but no state, and the cluster stopped answering](bug-promotion-of-a-loading-newcomer.md)
- [Surveys that waited for a turn grew without bound, and blocked the operator](bug-queued-surveys-grow-without-bound.md)
- [A quiet cluster's archive refused `--until-time` for any time after its last command](bug-quiet-archive-refuses-a-time.md)
- [A quiet spell hid the present traffic from a rehearsal](bug-quiet-spell-hides-the-traffic.md)
- [The quotas can allow more than the machines' memory holds](bug-quotas-above-the-memory.md)
- [`level --raise` did not check archivers](bug-raise-does-not-check-archivers.md)
- [`lost` and `salvage` could cost a replica its log](bug-reading-a-log-sets-it-aside.md)
- [`/readyz` could say "serving" just after a stall, when the replica did not](bug-ready-after-a-stall.md)
- [From 32 GiB of receipts, the index led to the wrong places](bug-receipt-references-wrap.md)
- [After one refused upgrade, the lead never moved again](bug-refused-module-pins-the-leader.md)
- [A removed voter that knew only removed voters ran on for ever](bug-removed-voter-runs-on.md)
- [A removed voter's key made itself a voter's again, or stopped every voter](bug-removed-voters-key-returns.md)
- [Running an upgrade twice made its rollback return to the same rules](bug-repeated-upgrade-defeats-rollback.md)
- [A report on one service did not draw on a grant that was made to several](bug-report-on-part-of-a-grant-is-uncovered.md)
- [`resolve` contradicted what a learner or an observer had released](bug-resolve-contradicts-an-observer.md)
- [`resolve` contradicted an answer that had been given](bug-resolve-forgets-an-answer.md)
- [A learner could make every `resolve` lapse](bug-learner-holds-up-every-resolve.md)
- [After a `resolve`, a quiet cluster's archive could not be restored for minutes](bug-quiet-archive-stays-behind-a-resolve.md)
- [The status advised `resolve` for a moment before it could be used](bug-status-advises-resolve-too-soon.md)
- [After two voters of three had miscomputed, the sound one waited for a snapshot](bug-sound-voter-waits-for-a-snapshot.md)
- [The snapshot of a `resolve` that was overtaken passed as attested](bug-resolve-overtaken-keeps-its-snapshot.md)
- [A restart erased the only record of answered commands that an override lost](bug-restart-forgets-the-dropped-commands.md)
- [On slow cores, the drill's test of a restore hung](bug-restore-drill-hangs-on-slow-cores.md)
- [A restore let a scheduled upgrade lapse, and the cluster charged by the old rules](bug-restore-drops-scheduled-upgrade.md)
- [A restore left out the whole log if the archive's folder vanished while it loaded](bug-restore-ends-early-in-silence.md)
- [A revoked caller made a replica take 2.8 GB, with gRPC requests that it may not make](bug-revoked-caller-escapes-the-budget-by-grpc.md)
- [A replica that reaches no voter still obeys a revoked name](bug-revoked-name-at-a-replica-that-reaches-nobody.md)
- [A majority did not serve once the operator who had promoted two of it was revoked](bug-revoked-signer-stops-a-majority.md)
- [After a rotation, a voter on a new machine had no proof of its promotion](bug-reissued-voter-loses-its-promotion.md)
- [A rotation took a voter for a learner, by a file that nothing brought up to date](bug-rotation-trusts-a-stale-list.md)
- [A rewrite could grow the records to many times their quota, and its rehearsal passed](bug-rewrite-outgrows-the-quota-unseen.md)
- [Two rival overrides drew the same era once in two million times](bug-rival-overrides-share-an-era.md)
- [A roll by the runbook lost the feed for a reader that was behind](bug-roll-loses-the-feed.md)
- [`salvage` passed over the survivor with the newest log](bug-salvage-skips-newest-survivor.md)
- [A learner that had begun an override in vain waited for ever for a removed voter](bug-learner-waits-for-a-removed-voter.md)
- [A schedule was refused for good, for a reason that did not matter or would pass](bug-schedule-lapses-needlessly.md)
- [A stop waited for every module that was queued for the compiler](bug-stop-waits-for-the-compiler.md)
- [A version outlasted its 101st failure, if those were bulky calls of a file](bug-bulky-failures-outlast-a-probation.md)
- [Calls ran the old version after the time of a scheduled upgrade](bug-schedule-waits-past-its-time.md)
- [`call --batch` lost answers although nothing had failed](bug-batch-loses-large-answers.md)
- [`call --batch` lost the answers that were on their way when a replica failed](bug-batch-loses-answers-at-a-failure.md)
- [`call --batch` gave up on answers that a voter remembered](bug-batch-gives-up-on-remembered-answers.md)
- [`call --batch` could not get lost answers from a distant voter](bug-batch-cannot-ask-a-distant-voter.md)
- [A repeat of `call --batch` reported no lost answers, though `--answers` had holes](bug-batch-repeat-hides-holes.md)
- [After a restore, a repeat of `call --batch` left answers out](bug-batch-skips-answers-after-a-restore.md)
- [The Go client dropped the deadline of a read](bug-read-ignores-its-deadline.md)
- [After an outage, a reader of the feed stayed long with a silent replica](bug-feed-reader-stays-patient.md)
- [On a slow link, a reader of the feed dialled again and again, and fell behind](bug-slow-feed-reader-falls-behind.md)
- [A refused call kept the encoding of a lost history](bug-refused-call-keeps-a-lost-encoding.md)
- [A call ran in a new history with the encoding of the lost one](bug-call-runs-in-a-lost-encoding.md)
- [Waiting for a pulse made a distant replica late](bug-pulse-makes-a-distant-replica-late.md)
- [`voters move` said that nothing was changed, after it had made a step](bug-move-says-that-nothing-was-changed.md)
- [`lost` gave a call the index of a copy that was refused](bug-lost-gives-a-refused-copys-index.md)
- [`salvage` preferred the survivor of an abandoned history](bug-salvage-prefers-an-abandoned-history.md)
- [`serve --data` on a folder that was no replica's moved its files away, and deleted the large ones](bug-serve-destroys-a-foreign-folder.md)
- [A cluster can have only 63 voters in its life](bug-sixty-three-voters.md)
- [A copy of a snapshot was cut off although it was getting on](bug-slow-copies-are-cut-off-for-ever.md)
- [With slow disks the leader could never be removed, and that blocked every other change of voters](bug-slow-disks-leader-cannot-leave.md)
- [Once four clocks had been ahead, no replica wrote a snapshot or trimmed its log](bug-snapshots-stop-after-wrong-clocks.md)
- [A write that was answered ok could leave a record that nothing could read, convert or delete](bug-stored-record-can-never-be-read.md)
- [A stranger made a replica take several times its budget, in unfinished handshakes](bug-strangers-handshakes-escape-the-budget.md)
- [A stranger with no credentials kept voters at different sites from connecting](bug-strangers-keep-voters-apart.md)
- [A copy that was sent before `kept_until` ran again, if it reached the log after it](bug-timely-resend-runs-twice.md)
- [With `--keep 0`, the slower of two archivers could leave a snapshot without its log](bug-two-archivers-race-with-retention.md)
- [Two different names in a JSON call reached the rules as one](bug-two-names-in-json-become-one-account.md)
- [The undo log kept a copy of a record for every write, so one burst took gigabytes](bug-undo-log-takes-gigabytes.md)
- [A restore to an index gave a state that the cluster never had](bug-until-index-is-never-checked.md)
- [A `usage` whose id equalled that of a session's reservations removed one in the tariff, and all in the model](bug-usage-id-equals-a-sessions.md)
- [An override that had come to nothing changed the history's name when its founder returned](bug-vain-override-changes-the-name.md)
- [A founder that had stayed up changed the history's name after its override had come to nothing](bug-proven-founder-renames-the-history.md)
- [A proven founder's first request for votes changed the history's name, if it came late](bug-proven-founders-first-request-still-renames.md)
- [A founder gave up an era that another voter held, and the cluster did not recover from a later power cut](bug-given-up-era-stops-the-cluster-after-a-power-cut.md)
- [`verify` reported flaws in a sound archive whose archiver was running](bug-verify-fails-on-a-live-archive.md)
- [After a `resolve`, `verify` stopped, and listed nothing that could be restored](bug-verify-gives-up-after-a-resolve.md)
- [`verify` left out a range that could be restored](bug-verify-omits-a-restorable-range.md)
- [`verify` passed a snapshot that was not of its log](bug-verify-passes-a-foreign-snapshot.md)
- [`verify` checked no links between segments after a flaw](bug-verify-checks-no-links-after-a-flaw.md)
- [A restore failed if the archiver pruned what it had chosen](bug-pruning-overtakes-a-restore.md)
- [A caller's requests for vitals took memory far beyond the budget](bug-vitals-escape-the-budget.md)
- [Losing most volumes during `bootstrap` cost the cluster its credentials](bug-volumes-lost-during-bootstrap.md)
- [A vote that waited for a lease elected the candidate's next boot, and an answered command was lost](bug-vote-for-an-earlier-boot.md)
- [A change of voters could fail because its own first copy came first](bug-voters-change-overtakes-itself.md)
- [One flipped bit in `data/voters.json` spread to every replica](bug-voters-file-bit-flip-spreads.md)
- [`vouch` lost an answered write without asking for `--accept-loss`](bug-vouch-loses-without-consent.md)
- [A witness that a vouched voter left on another machine could undo the override's answers](bug-vouched-voter-left-a-witness.md)
- [A valid module of 3 KB halted every replica, and one of 41 KB took 1.6 GB to compile](bug-wide-calls-halt-every-replica.md)
- [A gateway that had stood still gave out a grant whose reservation had expired](bug-woken-gateway-grants-without-cover.md)
- [A late packet from a dead boot makes a good witness count for nothing](bug-late-packet-voids-a-witness.md)

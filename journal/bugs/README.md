# Notes on bugs

Each note says what went wrong, why, what was tried, and which test holds the fix. A note describes the code of its own day:
[Known issues](../../README.md#known-issues) lists what is open now. The bugs that were found before release 1.1.0 are in [one table](first-release.md).

- [A new 5G gateway refused some copies of updates that an old one had charged](5g-copy-gets-400-during-a-roll.md)
- [Copies of a 5G request had different dates, so one was charged again or refused](5g-copy-is-dated-otherwise-than-its-first.md)
- [A deferred 5G report freed a grant that was still in use](5g-deferred-report-frees-its-grant.md)
- [A deferred report of one UPF spent another's grant](5g-deferred-report-spends-another-upfs-grant.md)
- [An unmarked copy of a 5G event, with a later time, was charged again after five minutes](5g-event-is-charged-again-after-five-minutes.md)
- [After a rollback, a 5G event was charged once by each release's gateway](5g-event-is-charged-twice-across-releases.md)
- [A 5G event paid again for an offline twin in another entry](5g-event-pays-for-a-twin-in-another-entry.md)
- [Small malformed requests took the 5G gateway to gigabytes](5g-gateway-keeps-malformed-requests.md)
- [The 5G gateway never registered again with an NRF that takes heartbeats for a forgotten profile](5g-gateway-stays-forgotten-by-its-nrf.md)
- [An offline count far above its online twin was dropped with a success](5g-offline-surplus-is-dropped-in-silence.md)
- [A 5G session stayed in its old zone if the update that moved it was overtaken](5g-overtaken-move-is-lost.md)
- [A 5G session went back to the zone of its create](5g-session-goes-back-to-its-first-zone.md)
- [Traffic that an SMF counted online and offline was charged twice](5g-traffic-counted-twice-is-charged-twice.md)
- [A check that could not be made counted as passed](a-check-that-could-not-be-made-passed.md)
- [In an overload, busier clients could keep another from getting any answer](a-client-starves-in-overload.md)
- [A power cut destroyed logs that began in a freshly copied folder](a-copied-folder-is-not-synced.md)
- [A dead voter's short disk refused new records for five minutes](a-dead-voters-disk-refuses-records-for-minutes.md)
- [A default cluster did not roll back faulty rules](a-default-cluster-trusts-nobody.md)
- [A write in a dev folder went to production](a-dev-folder-writes-to-production.md)
- [A field called `key` made an import refuse any CSV](a-field-called-key-refuses-every-csv.md)
- [A flood of writes blinded a probation, and the next ones](a-flood-of-writes-blinds-a-probation.md)
- [One caller's flood of requests starved a replica, until it refused others with `no_majority`](a-flood-starves-a-replica.md)
- [A new archive that began late left lost rows in the mirror's history](a-late-archive-leaves-lost-rows-in-the-mirror.md)
- [A late overshoot takes the next grant's terms](a-late-overshoot-takes-the-next-grants-terms.md)
- [A refund was paid to two keys if the total came only with the fix](a-late-total-lets-a-refund-be-paid-to-two-keys.md)
- [A loan bills a bundle in money](a-loan-bills-a-bundle-in-money.md)
- [A loan piled up reservations until the session got 4010](a-loan-piles-up-reservations-until-4010.md)
- [A malformed query was partly ignored](a-malformed-query-is-partly-ignored.md)
- [A new history hid a method](a-new-history-hid-a-method.md)
- [A new project could not refund a long key](a-new-project-cannot-refund-a-long-key.md)
- [A panic in the loop hung the replica](a-panic-hung-the-loop.md)
- [A past burst at an idle replica turned admission off](a-past-burst-turns-admission-off.md)
- [A copy of a past state showed a later balance](a-past-copy-shows-a-later-balance.md)
- [A snapshot that was pruned while it loaded was called forged](a-pruned-snapshot-is-called-forged.md)
- [The raise to level 6 rolled back sound rules](a-raise-rolls-back-sound-rules.md)
- [A reader's index and one call ended the mirror](a-readers-index-ended-the-mirror.md)
- [A refund was never paid in a cluster that had imported an export](a-refund-is-never-paid-after-an-import.md)
- [One overcharge was refunded to two keys](a-refund-is-paid-to-two-keys.md)
- [A file of refunds paid for charges that a restore had undone](a-refund-outlives-its-charges.md)
- [A repeated probe hung a test of the transport](a-repeated-probe-hangs-a-test.md)
- [A replay filled an empty sheet with the wrong rows](a-replay-fills-an-empty-sheet-with-the-wrong-rows.md)
- [A replay forgot a customer who had closed the account](a-replay-forgets-a-closed-account.md)
- [A replay overlooked keys whose wrong timers were still to run](a-replay-overlooks-wrong-timers-that-are-still-to-run.md)
- [A replica crashed as it started, on the tests' cache of machine code](a-replica-crashes-on-cached-code.md)
- [A restore accepted a forged archive](a-restore-accepts-a-forged-archive.md)
- [A save that begins a new file of the log takes three syncs, so a slow disk that the majority needs delays answers several times over](a-save-takes-three-syncs.md)
- [A second incident's refund was declined for ever](a-second-incidents-refund-is-declined-for-ever.md)
- [A service within its grant leaves a margin](a-service-within-its-grant-leaves-a-margin.md)
- [A sheet took `4,477` for a prefix](a-sheet-takes-a-key-in-a-number-format.md)
- [A renewal that had failed was booked as bought, if its timer emitted nothing](a-silent-timer-is-booked-as-bought.md)
- [A single service takes another single service's terms](a-single-service-takes-another-singles-terms.md)
- [A store that faltered ended its readers](a-store-that-falters-ends-its-readers.md)
- [A time before an import gave the imported balances](a-time-before-an-import-gives-its-balances.md)
- [A typed view failed on a row of another layout](a-typed-view-failed-on-another-layout.md)
- [A voter that briefly could not map memory stayed halted](a-voter-without-memory-stays-halted.md)
- [A write overtook those that the brokers had lost](a-write-overtakes-what-the-brokers-lost.md)
- [Behind a proxy, a site's return stalled the cluster with handshakes that had been given up](abandoned-handshakes-stall-a-return.md)
- [After a power cut, one halted voter of an abandoned history took the lead, and halted the other six](abandoned-history-after-a-power-cut.md)
- [An absent archiver stopped a cluster on small disks, and left a gap on large ones](absent-archiver-stops-a-cluster-on-small-disks.md)
- [A conversion that had been accepted was suspect again at the next pause](accepted-conversion-is-suspect-again.md)
- [The reply of `account` moved its Protobuf fields](account-reply-moves-its-fields.md)
- [`voters add` with one cluster's credentials and another's folder stopped that other cluster](add-with-wrong-folder-stops-other-cluster.md)
- [An address in another spelling was an unknown subscriber](address-in-another-spelling-is-an-unknown-subscriber.md)
- [After a lost request, an overshoot takes its neighbour's terms](after-a-lost-request-an-overshoot-takes-its-neighbours-terms.md)
- [An archive was reported as behind for ever, once its archiver had changed its name](an-archive-is-behind-once-its-archiver-changes-name.md)
- [An edited file of calls ran again under a colleague's name](an-edited-file-runs-again-under-another-name.md)
- [A killed voter was not excused, if the leader had no link to it just then](an-ending-that-the-leader-missed.md)
- [An erased subscriber stayed in a rehearsal's plan, and in a job's arguments](an-erased-subscriber-stays-in-a-plan.md)
- [An import misread an export of another layout with the same fields](an-export-of-another-layout-is-misread.md)
- [An interrupted import blamed its file](an-interrupted-import-blames-its-file.md)
- [An archiver that was too old spoilt the archive](an-old-archiver-spoils-the-archive.md)
- [An overload of bytes stopped the cluster](an-overload-of-bytes-stops-the-cluster.md)
- [An overload of wide calls collapsed](an-overload-of-wide-calls-collapses.md)
- [An overshoot is billed on a neighbour's terms](an-overshoot-is-billed-on-a-neighbours-terms.md)
- [An overshoot lets a top-up be granted twice](an-overshoot-lets-a-top-up-be-granted-twice.md)
- [An overshoot takes an overtaken report's cover](an-overshoot-takes-an-overtaken-reports-cover.md)
- [An upgrade waited for good for a paused job](an-upgrade-waits-for-a-paused-job.md)
- [`--answers` could name the file of calls, and spoil it](answers-are-added-to-the-file-of-calls.md)
- [An archive began while the smallest voter was down, and new records were then refused](archive-begins-without-the-small-voter.md)
- [`feed --archive --until now` ended wherever a stalled archive did](archive-feed-ignores-until-now.md)
- [An archive's feed gave a replaced result under the new history's name](archive-feed-names-a-replaced-result.md)
- [Any name that may read the archive could raise a false alarm, and hold the log](archive-reports-are-taken-on-trust.md)
- [Slow snapshots left the archive's newest one further and further behind](archive-snapshots-fall-behind-for-ever.md)
- [An archive that could never begin made a voter with a small disk refuse calls](archive-that-cannot-begin-holds-the-log.md)
- [A new archive began in a place that only a silent replica remembered](archive-that-only-a-silent-replica-remembers.md)
- [The archiver found a damaged segment, and raised no alarm](archiver-finds-a-damaged-segment-and-raises-no-alarm.md)
- [A running archiver went on in whichever archive appeared at its path](archiver-follows-a-swapped-disk.md)
- [The archiver said "ready" for an index that could not be restored](archiver-is-ready-too-soon.md)
- [A running archiver was silent about a damaged last segment](archiver-is-silent-about-a-damaged-last-segment.md)
- [An archiver left a gap although most voters had kept the log for it](archiver-makes-a-needless-gap.md)
- [A running archiver did not notice that its archive had gone back](archiver-misses-an-earlier-copy.md)
- [The archiver removed the only snapshot beyond a flaw](archiver-prunes-the-snapshot-beyond-a-flaw.md)
- [The audit could not see an unknown call that was called refused](audit-misses-an-unknown-call-that-is-called-refused.md)
- [A backup could not undo a scheduled rewrite](backup-cannot-undo-a-scheduled-rewrite.md)
- [The first Ctrl-C did not stop a backup that was being verified](backup-ignores-an-interrupt.md)
- [`backup` and `export` failed on one replica's fault, or hung on it, although the others could serve](backup-never-tries-another.md)
- [`backup` and `export` waited for a follower whose disk hung](backup-waits-for-a-hung-disk.md)
- [One caller's bad input rolled back the version that followed a rewrite](bad-input-after-a-rewrite-rolls-back-sound-prices.md)
- [Bad input from one caller rolled back sound prices](bad-input-from-one-caller-rolls-back-sound-prices.md)
- [When its file changed, `call --batch` said that repeating the command was safe](batch-advises-a-double-run.md)
- [`call --batch` could not get lost answers from a distant voter](batch-cannot-ask-a-distant-voter.md)
- [`call --batch` started a file with a line that was too large, and could never finish it](batch-check-misses-oversized-line.md)
- [The same calls, exported again, all ran twice](batch-exported-again-pays-every-line-twice.md)
- [A file of calls that began below level 5 runs again in another spelling](batch-from-before-the-raise-runs-again.md)
- [`call --batch` gave up on answers that a voter remembered](batch-gives-up-on-remembered-answers.md)
- [A file of calls ignored a lifetime that it could not have](batch-ignores-its-lifetime.md)
- [A file of calls was not recognized once an upgrade had changed its method](batch-is-forgotten-when-its-method-changes.md)
- [`call --batch` lost the answers that were on their way when a replica failed](batch-loses-answers-at-a-failure.md)
- [A file's answers were lost to a restart, or to another caller's files](batch-loses-answers-to-a-snapshot.md)
- [A batch lost answers when its replies grew](batch-loses-answers-when-its-replies-grow.md)
- [`call --batch` lost answers although nothing had failed](batch-loses-large-answers.md)
- [A repeat of `call --batch` reported no lost answers, though `--answers` had holes](batch-repeat-hides-holes.md)
- [A repeated batch left a new file of answers empty](batch-repeat-leaves-a-new-answers-file-empty.md)
- [A file of calls ran again under another name](batch-runs-again-under-another-name.md)
- [After a restore, a repeat of `call --batch` left answers out](batch-skips-answers-after-a-restore.md)
- [A batch that its credentials stopped advised running it twice](batch-stopped-by-its-credentials-runs-twice.md)
- [A file with a byte order mark, corrected while it ran, paid a line twice](batch-with-a-byte-order-mark-pays-a-line-twice.md)
- [A restore to before a version activated that version](before-version-activates-the-version.md)
- [`--before-version` could give the state of two versions before, and its export left out timers that were due](before-version-restores-two-versions-back.md)
- [A blank replica's level passed for the cluster's](blank-replica-speaks-for-the-cluster.md)
- [A write that did not read skipped a sound record's conversion, and lost its money](blind-write-after-a-dropped-repair-loses-split-money.md)
- [A log collector that stalled stopped every voter, and one that exited killed them](blocked-log-collector-stops-the-cluster.md)
- [`bootstrap` began an empty ledger beside a cluster that had grown](bootstrap-began-a-ledger-beside-a-grown-cluster.md)
- [`bootstrap` failed on a healthy cluster once another operator had moved most of the voters](bootstrap-fails-after-moves.md)
- [The commands took a withheld status for a true one](brief-status-reads-as-level-0.md)
- [A pass with a broken invariant would have panicked every replica](broken-pass-would-panic-every-replica.md)
- [A version outlasted its 101st failure, if those were bulky calls of a file](bulky-failures-outlast-a-probation.md)
- [`go test` could show a cached pass after a change to the SDK](cached-pass-after-a-change.md)
- [A call ran in a new history with the encoding of the lost one](call-runs-in-a-lost-encoding.md)
- [A call that deleted a stuck record could read a row whose timer was overdue](call-that-deletes-a-stuck-record-reads-an-overdue-row.md)
- [`rulebook call --key` ran twice if its replica stalled before the call began](call-waits-for-a-status-first.md)
- [Release 1.3.0's `voters remove` exited with 0 after its removal was called off](called-off-removal-passes-for-success.md)
- [A caller could plant bytes that the next start took for damage, or replayed as the log](caller-forges-log-records.md)
- [An ordinary caller could roll back sound rules, by the bulk of its arguments](caller-undoes-an-upgrade.md)
- [A caller with every method could not download a sheet](caller-with-every-method-cannot-download-a-sheet.md)
- [A generated client's call circled among observers, and never reached a voter](calls-circle-among-observers.md)
- [Any write that was catching up stored its steps beyond the quota's overdraft](catching-up-outgrows-the-quota.md)
- [`ccr` merged sessions whose names were not UTF-8](ccr-merges-sessions-that-are-not-utf8.md)
- [`ccr --want 010` charged for eight](ccr-reads-a-padded-amount-as-octal.md)
- [A change of sheet freed faulty code from its probation](change-of-sheet-frees-faulty-code-from-probation.md)
- [A change of voters waited for ever if the voter that it talked to could not reach the learner](change-waits-at-a-voter-that-misses-the-learner.md)
- [A repeated change of voters waited for ever if its client talked to the learner itself](change-waits-for-ever-at-the-learner.md)
- [Keys that hash alike ended every replica, at every restart](chosen-keys-crash-every-replica-for-good.md)
- [After a clean stop, one flipped bit in the last write discarded the whole log](clean-stop-costs-the-whole-log.md)
- [The Go client backed off from `catching_up`](client-backs-off-from-catching-up.md)
- [A client that was given an observer by its address took that observer's list of voters](client-believes-an-observer.md)
- [The Go client took a slow upload for a dead connection](client-closes-a-live-connection-during-a-slow-upload.md)
- [The Go client kept the descriptions of a lost history's versions](client-keeps-lost-descriptions.md)
- [Where observers outnumbered voters, the Go client never took a `not_relayed` call to a voter](client-never-takes-an-unlisted-call-to-a-voter.md)
- [Every call of a Go client of 1.2.0 timed out under rules with parts](client-of-1.2.0-times-out-under-rules-with-parts.md)
- [Behind a balancer, clients stayed on a replica that was cut off](client-stays-on-a-cut-off-replica.md)
- [After an override, a client could follow a list of voters that the cluster had given up](client-takes-a-list-left-behind.md)
- [The Python and Java clients never reached a name's second address](clients-never-reach-a-second-address.md)
- [The command line made one name or key of two that were not UTF-8](command-line-merges-names-and-keys.md)
- [Three messages misled a restore](commands-that-mislead-a-restore.md)
- [`rulebook console` gave any local user every record and the whole feed](console-filter-is-bypassed.md)
- [The console showed a stopped cluster as healthy](console-shows-a-stopped-cluster-as-healthy.md)
- [`rulebook console` stayed with a replica that was cut off](console-stays-with-a-cut-off-replica.md)
- [A conversion made every expiry due at once, and `--yes` went ahead](conversion-makes-every-expiry-due-at-once.md)
- [A keyed call that waited for a frozen replica's handshake ran a second time](copy-waits-for-its-handshake.md)
- [A copy with a long deadline ran twice](copy-with-a-long-deadline-runs-twice.md)
- [The documented recovery from a failed change of layout spoilt the remaining records](corrected-rules-keep-the-bad-conversion.md)
- [Credit expired although it had been used under release 1.3.0's v5](credit-expires-after-use-under-1.3.0.md)
- [An undated report of a crowded-out session was not charged](crowded-out-session-reports-for-nothing.md)
- [A cut-off replica gave a revoked caller the feed and every record](cut-off-replica-gives-records-to-revoked.md)
- [A voter that lagged answered calls while it was cut off from every other voter](cut-off-voter-answers.md)
- [A running archiver stopped at a damaged last segment](damaged-last-segment-stops-a-running-archiver.md)
- [A record whose length or slot was damaged in memory ended the process](damaged-length-or-slot-ends-the-process.md)
- [A damaged salvaged feed was believed](damaged-salvaged-feed-is-believed.md)
- [A dated copy was charged again to the owner who took its IMSI back](dated-copy-follows-an-imsi-taken-back.md)
- [A dated request was charged twice across an upgrade, or a rise of `--keep-events`](dated-event-charged-twice.md)
- [In two ways, a Diameter request with an Event-Timestamp was charged twice](dated-request-is-charged-twice.md)
- [With the first name server dead, `status` and `backup` called every replica unreachable](dead-first-name-server-fails-status-and-backup.md)
- [A voter that died while its disk was short kept new records refused for five minutes](dead-voters-disk-refuses-new-records.md)
- [A stream's command with a deadline and no lifetime ran again, if a timely copy had a later deadline](deadline-alone-gets-no-grace.md)
- [A leader that cannot hear may delay the election of the next](deaf-leader-delays-its-successor.md)
- [A voter that was heard, but heard nobody, was never excused](deaf-voter-is-never-excused.md)
- [A debit in money was charged as one message](debit-in-money-is-charged-as-one-message.md)
- [A replica without a majority described a version by its number](describe-by-number-needs-no-majority.md)
- [The alarm of a short disk lagged by one snapshot](disk-alarm-lags-by-a-snapshot.md)
- [Four ways in which a replica misjudged its own disk](disk-guards-fail-open.md)
- [A dry run passed a misspelt `--expect-rise`](dry-run-passes-a-misspelt-expect-rise.md)
- [`upgrade --dry-run` passed upgrades that were then refused](dry-run-passes-a-refused-upgrade.md)
- [A dry run said that an upgrade would go ahead, and the upgrade was then refused](dry-run-passes-what-a-replica-refuses.md)
- [A row that an earlier upgrade kept left a record stuck for good](earlier-kept-row-leaves-a-record-stuck-for-good.md)
- [Emptying a list left its kept rows](emptied-list-keeps-its-old-rows-and-a-mend-revives-them.md)
- [`upgrade --at ''` upgraded at once](empty-at-upgrades-at-once.md)
- [With a site excused, a minority of empty disks stops the cluster for good](empty-disks-wait-for-an-excused-site.md)
- [An empty `Idempotency-Key` counted as none](empty-header-is-no-key.md)
- [`call --key ''` ran with no key](empty-key-is-no-key.md)
- [A voter on an empty disk never joined across a cut link](empty-voter-never-joins-across-a-cut-link.md)
- [A request to S3 that had ended could read the body of its next try](ended-request-reads-the-next-ones-body.md)
- [`enrol` and `provision` ran out of memory on busy pooled accounts](enrol-runs-out-of-memory.md)
- [An event in two units paid for only one](event-in-two-units-pays-for-only-one.md)
- [With the quota overdrawn, a call's event was published before the timers that it saw](event-is-published-before-the-step-that-it-follows.md)
- [A voter whose process had ended was never excused, if the leader had started since](evidence-lost-in-a-restart.md)
- [The example clients hid that a call may have run](example-clients-hide-that-a-call-may-have-run.md)
- [An exchange bills a bundled grant at the world's price](exchange-bills-a-bundled-grant-at-the-world-price.md)
- [After a power cut, an excused voter that showed itself for a moment stopped the cluster](excused-voter-shows-up-after-a-power-cut.md)
- [Expired receipts were freed by count, so their memory outgrew the quota](expired-receipts-outgrow-their-quota.md)
- [An export did not mark the lines that rested on its own steps](export-does-not-mark-steps-that-it-ran.md)
- [An export could not be imported under its own rules, if they had left out a table or a timer](export-with-abandoned-parts-cannot-be-imported.md)
- [The Kafka exporter said nothing while its archive's folder hung](exporter-is-silent-about-a-hung-archive.md)
- [An exporter overwrote a topic's note that it could not read](exporter-overwrites-a-note-that-it-could-not-read.md)
- [A failed probation paused an unrelated job](failed-probation-pauses-a-job.md)
- [A failed save of the voters or the revoked names was not tried again](failed-save-counts-as-done.md)
- [An archiver that kept failing removed every upload of the other](failing-archiver-deletes-the-others-snapshots.md)
- [A fast clock has a request charged twice across the upgrade from release 1.1.0](fast-clock-charges-twice-across-upgrade.md)
- [A fast clock's dates locked an account out under a new name](fast-clock-locks-out-a-new-name.md)
- [A caller with a fast clock was refused, and not told why](fast-clock-refusal-hides-its-cause.md)
- [A fast network clock had a copy charged to the SIM's next holder](fast-network-clock-charges-a-copy-to-the-sims-next-holder.md)
- [Voters with fast timers moved logged time ahead when they returned from a cut](fast-timers-return-from-a-cut.md)
- [A replica's feed and status kept a result that a `resolve` had replaced](feed-keeps-a-replaced-result.md)
- [A reader of the feed did not hear of changes of voters, and lost the cluster](feed-reader-loses-the-cluster.md)
- [After an outage, a reader of the feed stayed long with a silent replica](feed-reader-stays-patient.md)
- [After an override, a halted replica gave new readers the lost writes](feed-serves-a-lost-history.md)
- [One malformed call stopped the feed for good](feed-stopped-for-good-by-one-call.md)
- [A fifth session of `usage` was granted the money that the first still held](fifth-usage-session-takes-the-firsts-money.md)
- [Around the raise, a file of calls could still run twice](file-that-140-ran-pays-again-under-130.md)
- [Readers were sent to the wrong index after an override](first-lost-command-is-not-the-fork.md)
- [The time of first sending met other features badly](first-sending-beside-other-features.md)
- [A flipped bit between two saves lost the later ones in silence, or cost the whole log](flipped-padding-loses-saves.md)
- [A forked Python worker hung for good](forked-python-worker-hangs.md)
- [On slow disks, a founder gave up the override that the cluster needed](founder-gives-up-on-a-slow-disk.md)
- [A leader that an earlier override had elected overtook a later `vouch`, so an answer was lost and the history kept its name](founder-overtakes-a-later-vouch.md)
- [A voter whose override came to nothing halted when it returned, although it held nothing that was lost](founder-returns-late.md)
- [`voters add` at the address of a former front door failed halfway, and could not be repeated](front-door-address-breaks-voters-add.md)
- [A replica that stood still calls a sound request bad](frozen-replica-calls-a-body-late.md)
- [An archive whose volume was full was never pruned, whatever its `--keep`](full-archive-never-prunes.md)
- [A full memory refused resends and deletes, and let sweeps, modules and jobs through](full-memory-refuses-resends-and-not-sweeps.md)
- [With the quota overdrawn, a key whose timer repeats could soon not be deleted](full-quota-locks-a-key-whose-timer-repeats.md)
- [A full quota refused reads in a migration](full-quota-refuses-reads.md)
- [Timers that deleted records forked the replicas, if a probation's shadow was full](full-shadow-forks-the-replicas.md)
- [The gateway ignored two of RFC 8506's ids, and sent 5014 with no Failed-AVP](gateway-ignores-ids-of-the-rfc.md)
- [A gateway under a new name charged dated copies again](gateway-under-a-new-name-charges-a-dated-copy-again.md)
- [Gateways under different names could disagree in silence](gateways-under-two-names-disagree.md)
- [A founder gave up an era that another voter held, and the cluster did not recover from a later power cut](given-up-era-stops-the-cluster-after-a-power-cut.md)
- [The Go client dropped the fields behind an embedded pointer](go-client-drops-embedded-pointers.md)
- [The Go client took up to 45 s to try a voter when a fleet's observers were down](go-client-is-slow-to-try-a-voter.md)
- [A Go client kept a dead second connection](go-client-keeps-a-dead-second-connection.md)
- [The Go client misread a distant deadline](go-client-misreads-a-distant-deadline.md)
- [The Go client voided a scheduled upgrade, and returned no error](go-client-silently-voids-a-scheduled-upgrade.md)
- [Two errors of the Go client lacked the command's id, so the documented resend ran it again](go-error-loses-its-id.md)
- [One replica's `gone` ended the exporter, although others had the writes](gone-while-a-replica-is-away.md)
- [Grants lost their cover in the upgrade from release 1.1.0](grants-lose-cover-across-upgrade.md)
- [In four ways, a grant of Lanterna's that was used in time went unpaid](grants-lose-their-cover.md)
- [A roomy disk refused new records while an old snapshot was removed](growth-counts-twice-against-the-disk.md)
- [Floods over gRPC and streams still starved a replica, and so did hang-ups](grpc-and-stream-floods-starve-a-replica.md)
- [A call that lay behind unread replies was dated afresh](grpc-call-behind-unread-replies-is-dated-afresh.md)
- [A low quota turned off the guard on memory, and the guard paged nobody](guard-on-memory-is-lifted-or-unheard.md)
- [While the quota of long receipts was full, one event made the gateway refuse every session](gy-full-event-quota-refuses-all-sessions.md)
- [A Diameter grant is charged in another unit](gy-grant-is-charged-in-another-unit.md)
- [Two services of one rating group were granted the same money twice](gy-grants-exceed-balance-in-one-rating-group.md)
- [A late grant prices the current one](gy-late-grant-prices-the-current-one.md)
- [Three shapes of Diameter request got 2001 and the wrong charge](gy-misreads-three-shapes.md)
- [One Diameter peer could shut out the others, and anyone who could connect could flood the gateway's log](gy-peers-share-one-limit.md)
- [A session that was granted 17 rating groups could not be terminated, and its last usage was free](gy-seventeenth-group-makes-session-free.md)
- [A read beside a save could take a sound log for damaged](half-visible-save.md)
- [A halted leader that reached one voter more than the others kept the lead, and stopped the cluster](halted-leader-keeps-the-lead.md)
- [`status`, `lost` and `rejoin` overlooked a learner that had halted](halted-learner-is-overlooked.md)
- [A halted observer served revoked operators, monitors and observers](halted-observer-serves-revoked-names.md)
- [One halted replica's `gone` hid the others' `other_history`](halted-replica-lets-kafka-cross-an-override.md)
- [A halted replica never learned of a revocation, and gave the revoked name all later data](halted-replica-never-learns-of-revocations.md)
- [A hand-over let an override that had come to nothing rename the history](hand-over-lets-a-vain-era-spread.md)
- [A list with no header lost its first key](headerless-list-loses-its-first-key.md)
- [An heir behind a stalled link deposed a leader that had gone on](heir-behind-a-stalled-link-deposes-the-leader.md)
- [Naming an answer's history raced with a change to the list of voters](history-named-in-a-race.md)
- [HTTP/1 requests with thousands of headers took ten times the memory budget](http1-headers-escape-the-budget.md)
- [Over HTTP/2, the feed and the answers to calls overwrote each other](http2-feed-and-answers-share-a-buffer.md)
- [HTTP/2 reset requests that HTTP/1.1 answers](http2-resets-where-http1-answers.md)
- [A read of its log that hung froze the replica](hung-read-freezes-a-replica.md)
- [An idle Go client that was away from its first choice kept the log growing](idle-client-away-from-home-keeps-pinging.md)
- [A report of nothing leaves the other gateway's grant reserved](idle-report-leaves-a-stale-grant.md)
- [After an export and an import, timers that were due together ran in another order](import-changes-the-order-of-tied-timers.md)
- [An import took a balance of 1,500 for 1](import-cuts-a-number-at-its-comma.md)
- [A flat JSON line lost its field `provisional`](import-drops-a-field-called-provisional.md)
- [An import whose rows the rules rejected took over four times the memory](import-holds-every-rejected-entry.md)
- [An import rejected every entry that had a row with no fields](import-rejects-a-row-of-no-fields.md)
- [An import stored a number that a spreadsheet had rounded](import-stores-a-rounded-number.md)
- [An import took a row of totals for an account, and misread quotes and apostrophes](import-takes-rows-that-are-meant-otherwise.md)
- [An import took the second row of a key whose first row was malformed](import-takes-the-second-row-of-a-key.md)
- [The mirror gave an imported total for any time since 1970](imported-totals-reach-back-to-1970.md)
- [The Java client could not use a proxy that routes by name](java-client-hides-the-name-from-a-proxy.md)
- [The Java client invented a zero for a required argument](java-client-invents-zeros.md)
- [The Java client opened no new connection after a balancer failed over](java-client-keeps-a-dead-pool.md)
- [The Java client piled up connections and threads in an outage](java-client-piles-up-connections.md)
- [After hundreds of jobs with long arguments, `rulebook job` failed for good](job-command-fails-for-good-after-hundreds-of-jobs.md)
- [A job could not be finished for the keys where it had failed](job-never-returns-to-the-keys-that-it-failed-for.md)
- [After a job or 100,000 writes, one caller could roll back a sound version](job-or-full-shadow-lets-one-caller-roll-back.md)
- [While a job deleted rows, bad calls failed a sound version's probation](job-that-deletes-makes-old-flaws-count.md)
- [A joined session bills on another group's terms](joined-session-bills-on-another-groups-terms.md)
- [Joined usage with no grant lets money be granted twice](joined-usage-with-no-grant-lets-money-be-granted-twice.md)
- [A joint report takes the cover of one that it has overtaken](joint-report-takes-an-overtaken-reports-cover.md)
- [A caller made a replica take 2.6 GB with 64 MiB of JSON](json-arguments-escape-the-budget.md)
- [After a topic gained partitions, consumers dropped unread charges](kafka-added-partitions-drop-charges.md)
- [A job's steps that release 1.3.0 had sent were booked twice](kafka-books-a-jobs-steps-twice-after-the-roll.md)
- [An exporter that was behind at an override had to skip writes](kafka-cannot-catch-up-across-an-override.md)
- [After an override that lost archived writes, the exporter could not fill in the kept ones](kafka-cannot-catch-up-after-a-lossy-override.md)
- [A consumer that began at a lagging exporter's record ignored the partition for good](kafka-consumer-begins-at-a-laggards-record.md)
- [A consumer booked a reversed write again](kafka-consumer-books-a-reversed-write-again.md)
- [A consumer missed the writes that refilled a lost tail, and ignored all after them](kafka-consumer-misses-a-refilled-tail.md)
- [`kafka --archive` delivered the writes of another cluster's archive](kafka-delivers-another-historys-archive.md)
- [The exporter named an index that it had only read](kafka-error-names-an-index-that-was-never-delivered.md)
- [The exporter ended at one UNKNOWN_SERVER_ERROR](kafka-exits-at-a-passing-error.md)
- [`rulebook kafka` exited if its brokers were away behind a proxy](kafka-exits-behind-a-proxy.md)
- [The Kafka exporter exited if its archive's folder was away](kafka-exits-if-its-archives-folder-is-away.md)
- [An exporter resumed from another filter's cursor](kafka-exporter-resumes-from-another-filters-cursor.md)
- [An exporter that had lost its cursor sent records that consumers drop](kafka-forgets-its-reset-with-its-cursor.md)
- [The exporter's advice did not mend a loss from before a restore](kafka-gives-wrong-advice-for-a-loss-before-a-restore.md)
- [After Kafka refused a batch, later writes overtook it](kafka-later-writes-overtake-refused-ones.md)
- [A lifted `order` ran ahead of the clock, and an exporter that forgot the lift lost writes](kafka-lift-runs-ahead-of-the-clock.md)
- [The exporter lifted `order` where nothing would remember that, and consumers dropped later writes](kafka-lifts-an-order-that-nothing-remembers.md)
- [A reset with a narrower filter lifted old writes, and all were booked twice](kafka-lifts-what-release-1.3.0-sent.md)
- [The exporter made a lost topic again with too few partitions, and sent nothing more](kafka-makes-a-lost-topic-too-small.md)
- [`kafka --after now` skipped the writes that were made while it waited for the brokers](kafka-now-moves-while-it-waits.md)
- [After an override with a slow clock, `order` could still go down](kafka-order-goes-down-without-its-cursor.md)
- [The exporter panicked when it was stopped while it read from the archive](kafka-panics-while-filling-from-the-archive.md)
- [After an override, Kafka's documented consumer dropped the new history's writes](kafka-repeats-across-histories.md)
- [A reset lifted nothing if the cursor had been lost before it](kafka-reset-without-a-cursor-lifts-nothing.md)
- [Two exporters sent a lost topic in different forms, and later jobs were booked twice](kafka-running-exporter-keeps-another-form.md)
- [The exporter sent a result that a `resolve` had replaced](kafka-sends-a-result-that-resolve-replaced.md)
- [A job's lines that had been split came again whole, and a consumer dropped them](kafka-sends-split-lines-again-whole.md)
- [A write of over 900,000 bytes reached Kafka shortened](kafka-shortens-a-large-write.md)
- [An exporter that was behind at a restore skipped confirmed writes](kafka-skips-its-backlog-after-a-restore.md)
- [A lost topic that was never noted came again in another form, and steps were booked twice](kafka-splits-a-topic-that-was-never-noted.md)
- [A standby exporter missed a lift that another name had noted](kafka-standby-takes-its-own-stale-note.md)
- [The steps for Kafka after a salvage lost writes that were kept](kafka-steps-after-a-salvage-lose-kept-writes.md)
- [One declined call stopped `rulebook kafka` for good](kafka-stopped-for-good-by-one-call.md)
- [The exporter stopped if the log that could confirm an archive had been trimmed](kafka-stops-once-the-confirming-log-is-trimmed.md)
- [`rulebook kafka` took a failure of the store for another cluster's archive](kafka-takes-a-store-error-for-another-cluster.md)
- [The Kafka exporter took a loss of both topics for a first run](kafka-takes-a-whole-loss-for-a-first-run.md)
- [After four clocks had jumped ahead, `archive --keep` removed what it must keep](keep-follows-wrong-clocks.md)
- [In a sheet with no fields, a key spelt `key` hid the rows above it](key-spelt-key-hides-the-rows-above-it.md)
- [A keyed call that waited in a frozen replica's socket ran a second time](keyed-call-runs-twice-after-a-freeze.md)
- [Keys were counted as records](keys-are-counted-as-records.md)
- [A key that is no present voter's could halt or lead a replica that did not serve](keys-that-no-list-ends.md)
- [A killed archiver's upload took the room of every later snapshot](killed-archiver-fills-its-disk.md)
- [A killed `rejoin` split a history between two folders](killed-rejoin-splits-a-history.md)
- [A kilobyte that was reported in pieces could go unpaid](kilobyte-in-pieces.md)
- [A voter that lagged made `revoke` leave a change of voters unsigned](lagging-voter-costs-a-signature.md)
- [Lanterna's modules could not replace those of release 1.1.0](lanterna-cannot-replace-its-last-release.md)
- [Large calls were refused once the majority was far away](large-calls-are-refused-once-the-majority-is-far.md)
- [A burst of calls with large replies stopped all answers](large-replies-stop-all-answers.md)
- [Below format level 3, a copy that was sent just before `kept_until` could run again](last-minute-at-level-2.md)
- [A learner's key could still crash every voter, through one on an empty disk](last-term-through-an-empty-disk.md)
- [A late answer set the Go client's clock back](late-answer-sets-the-clock-back.md)
- [A late copy charged an event that had got 4012](late-copy-charges-a-refused-event.md)
- [A snapshot of a lost history that landed after an override was shown and backed up as the new history's](late-copy-of-a-lost-history.md)
- [A late copy of a Diameter request was charged again, and a late report was not charged at all](late-diameter-requests.md)
- [An exporter that stopped late undid a reset](late-exporter-undoes-a-reset.md)
- [A founder that returned late renamed the history](late-founder-renames-the-history.md)
- [A grant that was answered late stayed valid after its reservation had gone](late-grant-outlasts-its-cover.md)
- [A late packet from a dead boot makes a good witness count for nothing](late-packet-voids-a-witness.md)
- [A late session was refused though its account had forgotten nothing](late-session-is-refused-though-nothing-was-forgotten.md)
- [After one slow batch, the leader ordered nothing for minutes or days](leader-sleeps-for-hours.md)
- [A leader whose reads hung, or were slow, kept the lead](leader-that-cannot-read-keeps-the-lead.md)
- [A withdrawn vote refused an activation, and a rewrite could outgrow a voter that did not rehearse](leads-about-upgrades.md)
- [A learner's key could depose every leader as soon as it was elected](learner-deposes-every-leader.md)
- [A learner's key could make a voter answer its clients with other calls' receipts](learner-forges-a-voters-parcels.md)
- [A learner could make every `resolve` lapse](learner-holds-up-every-resolve.md)
- [A learner's key could write any batch to the log](learner-proposes-any-batch.md)
- [A learner that had begun an override in vain waited for ever for a removed voter](learner-waits-for-a-removed-voter.md)
- [A learner's key could call in any name](learners-key-called-in-any-name.md)
- [One message with the last term crashed the voters at every start](learners-last-term-crashes-voters-for-good.md)
- [A learner's key could halt every voter with one byte](learners-level-byte-halts-every-voter.md)
- [A learner's key could give a voter its term or its snapshot](learners-word-on-terms-and-snapshots.md)
- [Randomness from a library got no warning](library-randomness-gets-no-warning.md)
- [The limit on removals did not protect clusters of three or five](limit-on-removals-misses-small-clusters.md)
- [One voter of an abandoned history stopped the serving cluster's newer voters](list-of-an-abandoned-history.md)
- [A live event cut a second node's backlog in two](live-event-splits-a-backlog.md)
- [A live data session shut out the calls that another node had stored](live-session-shuts-out-stored-calls.md)
- [In an existing data folder, every user of the machine could read the log](log-is-readable-by-all.md)
- [A feed with long filters was reported as unreachable](long-feed-filters-seem-unreachable.md)
- [A long report paid money for bundled grants](long-report-pays-money-for-bundled-grants.md)
- [One very long request let swapped SIMs spend](long-request-lets-swapped-sims-spend.md)
- [A long request lost its sound entries](long-requests-lose-sound-entries.md)
- [The longest request runs out of fuel if it is overtaken](longest-overtaken-request-runs-out-of-fuel.md)
- [The longest request runs out of fuel after an upgrade](longest-request-runs-out-of-fuel.md)
- [The longest request still runs out of fuel](longest-request-still-runs-out-of-fuel.md)
- [A look-up could show an old record while its replica rebuilt its state](look-up-during-a-replay.md)
- [A loss from before a reset stopped the exporter](loss-from-before-a-reset-stops-the-exporter.md)
- [A voter whose admission was lost exited as removed, with the only copy of answered commands](lost-admission-hides-lost-commands.md)
- [`lost` listed a job or an upgrade only by its kind](lost-does-not-say-which-job-or-upgrade-was-lost.md)
- [`lost` gave a call the index of a copy that was refused](lost-gives-a-refused-copys-index.md)
- [The loss of a large line's last piece got past the consumers' check](lost-last-piece-evades-follows.md)
- [Nothing showed that an archive's last segments had been deleted](lost-last-segments-go-unseen.md)
- [`lost` listed a resend of a kept command, and left out a key that had run twice](lost-list-is-wrong-for-keys.md)
- [`lost` listed a successor's resend as a lost call](lost-lists-a-successors-resend.md)
- [`lost` left out an upgrade's probation, and gave a time that was too early](lost-omits-a-probation-and-gives-an-early-time.md)
- [After an override had lost a raise of the level, every status hid that](lost-raise-cannot-be-repeated.md)
- [A new observer reported a fork after an override, though nobody had miscomputed](lost-seal-contradicts-a-new-observers-snapshot.md)
- [Hundreds of connections full of sound calls starved a replica](many-connections-starve-a-replica.md)
- [Margins hold paid usage after the termination](margins-hold-paid-usage-after-the-termination.md)
- [`status --may-restart` approved a voter that every answer needed](may-restart-approves-a-needed-voter.md)
- [`status` approved a restart during which every call got `disk_full`, and was content while they did](may-restart-approves-a-restart-that-brings-disk-full.md)
- [`status --may-restart` counted a voter whose disk hung](may-restart-counts-a-voter-whose-disk-hangs.md)
- [Memory rose by more than a packed module for each upgrade](memory-rises-by-more-than-a-module.md)
- [A mended host's old word that it could not run a module failed the next upgrade](mended-hosts-old-refusal.md)
- [A missed renewal hid a top-up, so credit expired early](missed-renewal-hides-a-top-up.md)
- [A missed renewal shortened a bundle that was bought later](missed-renewal-shortens-a-bundle-bought-later.md)
- [A mistyped `--home-mcc` billed home as the world](mistyped-home-mcc-bills-home-as-the-world.md)
- [Revoking a mistyped name succeeds](mistyped-name-is-revoked.md)
- [Gateways of two releases billed a bundle in money](mixed-gateways-bill-a-bundle-in-money.md)
- [A monitor could list the keys of stuck records](monitor-lists-the-keys-of-stuck-records.md)
- [Moving the only voter stopped the archive, with no alarm](move-of-the-only-voter-strands-the-archiver.md)
- [Giving up on the newcomer of a move removed the voter that it was to replace](move-removes-voter-after-giving-up.md)
- [`voters move` said that nothing was changed, after it had made a step](move-says-that-nothing-was-changed.md)
- [A power cut destroyed an archive that had just been moved](moved-archive-is-lost-in-a-power-cut.md)
- [A disk that had moved since it last ran 1.1.0 was vouched for without force](moved-disk-from-1.1.0-needs-no-force.md)
- [Moving the voters left a gap in an archive that was behind](moving-voters-leaves-a-gap-in-an-archive-that-is-behind.md)
- [A name's first address that accepted and said nothing kept the voters apart](mute-first-address-keeps-the-voters-apart.md)
- [A caller whose name was later given to a voter could never be revoked](name-that-can-never-be-revoked.md)
- [A key that was reused for another command got the first one's answer, once in 2^32 times](narrow-fingerprint.md)
- [A new disk kept no log for an archive whose archiver was down](new-disk-keeps-no-log-for-an-archive.md)
- [One fast event locked an account out under a new caller's name](new-name-locks-out-an-account-that-saw-a-fast-clock.md)
- [The new rules for reports misjudged three late requests](new-rules-for-reports-misjudge-late-ones.md)
- [A log in a newer format of Pebble was discarded as damaged](newer-pebble-format-counts-as-damage.md)
- [A change of voters was refused for one that had just ended](next-change-planned-from-a-stale-list.md)
- [A Go call with nil arguments ran, though the rules required some](nil-arguments-pass-as-required-ones.md)
- [The replicas ignored a name's ninth archive in silence](ninth-archive-is-ignored.md)
- [Nobody was paged for a dead archive beside a live one, or for one with no snapshot](no-page-for-a-hidden-or-useless-archive.md)
- [Two archives that were not being written paged nobody](no-page-for-an-archive-that-is-not-written.md)
- [No refund could be written after a restore into the wrong version](no-refund-after-a-restore-into-the-wrong-version.md)
- [A version that made a method read-only was not rolled back](no-rollback-after-a-method-turns-read-only.md)
- [The job `notice` took all credit at once if `seconds` was left out](notice-without-seconds-takes-credit-at-once.md)
- [`job NAME null` ran the job on every row, with zero arguments](null-arguments-run-a-job-with-zeros.md)
- [Addresses of observers could make every greeting too large](observer-addresses-break-every-handshake.md)
- [An observer said that it was ready while a majority's disks hung](observer-is-ready-while-a-majority-of-disks-hang.md)
- [An observer whose disk hung filled its memory without bound](observer-with-a-hung-disk.md)
- [Observers at more than six sites without a voter were never fed](observers-at-other-sites-are-never-fed.md)
- [One observer's key made another answer `ok` for a call that never ran, or crashed it](observers-key-fakes-other-observers.md)
- [In a new cluster, any observer's key could call any method in any name](observers-key-makes-money-by-default.md)
- [One observer with too small a disk kept every new observer beneath it from serving](observers-wait-beneath-a-barren-parent.md)
- [A cluster that began below level 3 let an observer's key call anything, for as long as nobody set a list](old-cluster-lets-observers-call-anything.md)
- [Old disks from before a cluster grew served by themselves, and lost an answered write](old-disks-from-before-growth-lost-a-write.md)
- [Old disks ignored a current cluster file if an override had come between](old-disks-ignored-a-cluster-file-of-a-later-history.md)
- [A change of voters does not reach a caller's folder, nor the wait of release 1.0.0](old-files-miss-new-voters.md)
- [One caller rolled back a sound version, with calls that every version fails](old-flaw-in-a-row-rolls-back-a-sound-version.md)
- [One caller rolled back a sound version, with an old flaw on a row that only the new rules make](old-flaw-on-a-new-row-rolls-back-a-sound-version.md)
- [The earlier gateway gets 4010 beside rating groups that have moved](old-gateway-gets-4010-beside-moved-rating-groups.md)
- [A project of 1.4.0 ignored the tag for required arguments](old-kit-ignores-the-required-tag.md)
- [A leader from before an outage overtook a `vouch`, so answers were lost and the history kept its name](old-leader-overtakes-a-vouch.md)
- [Old rows that were kept by default failed legal writes, and left large records stuck](old-rows-take-a-keys-room.md)
- [Old data with a layout scheduled behind a migration answered nothing until that migration ended](old-schedule-stops-the-cluster.md)
- [An idle archiver's old seal passed for a new history's](old-seal-passes-for-a-new-historys.md)
- [The alarm for a stopped archiver blamed a trouble that had passed](old-trouble-hides-a-stopped-archiver.md)
- [A vouched voter's old witness let two commands share one index of one history](old-witness-in-a-new-history.md)
- [One 404 from a balancer made a gap in the archive](one-404-makes-a-gap-in-the-archive.md)
- [One compilation that went wrong lasted until a restart](one-bad-compilation-lasts-for-good.md)
- [One batch that rewrote much of the state needed that much memory again](one-batch-holds-much-of-the-state.md)
- [In a migration, one call of hostile rules can hold every replica for seconds](one-call-converts-for-seconds.md)
- [One caller could have everybody's writes refused, and held the long quota for thirty days after it was revoked](one-caller-fills-the-receipts.md)
- [Until it was revoked, one caller's receipts left the others an eighth of the quota](one-callers-receipts-leave-the-rest-an-eighth.md)
- [In a cluster that had grown, one fast clock moved logged time for good](one-fast-clock-moves-the-time-and-a-key-pays-twice.md)
- [After one answered ping, the archiver could wait with no state for its snapshots](one-ping-leaves-the-keeper-waiting.md)
- [With a site of three lost, one reboot stops the cluster, although four sound voters are connected](one-reboot-stops-a-majority.md)
- [One service's report releases the earlier gateway's grant to several](one-service-releases-a-joint-old-grant.md)
- [One voter's word revoked a name for good at a replica that did not serve](one-voters-word-revokes-for-good.md)
- [Open HTTP calls alone could fill the budget, and have connections closed](open-calls-fill-the-budget.md)
- [A shortage of open files still halted a voter that was new to its machine](open-files-still-halt-a-new-voter.md)
- [A gateway with other terms started after an outage](other-terms-start-after-an-outage.md)
- [A voter that ran out of open files halted until it was restarted](out-of-open-files-halts-a-voter.md)
- [Timers that stayed overdue through many upgrades made all calls wait for the compiler](overdue-timers-outlast-the-compiled-modules.md)
- [Two replays with overlapping versions refunded twice](overlapping-replays-refund-twice.md)
- [A power cut during an override stopped the cluster, even when every voter returned on its true disk](override-cut-short.md)
- [An override from another operator's folder, or a restore, lost a revocation](override-from-another-folder-loses-a-revocation.md)
- [An override let a revoked caller back in](override-lets-a-revoked-caller-back-in.md)
- [An override ran a revoked operator's upgrade, and a revoked caller's calls](override-runs-a-revoked-operators-upgrade.md)
- [A report that 65 requests had overtaken got 2001, and was not charged](overtaken-report-gets-2001-uncharged.md)
- [Overwrites that compress worse filled every disk](overwrites-that-compress-worse-fill-every-disk.md)
- [An archiver's own abandoned upload took the room of every later snapshot](own-abandoned-upload-blocks-every-snapshot.md)
- [A name that exceeded its pace got no answer at all, even after it had stopped](pace-debt-locks-a-name-out.md)
- [An index with a leading zero was read as octal](padded-index-is-read-as-octal.md)
- [A key with a space at its end ran twice](padded-key-runs-twice.md)
- [A voter that had halted for a failed log panicked when its leader's connection closed](panic-after-a-failed-log.md)
- [Revocations that ran at the same time overwrote each other's notes](parallel-revocations-are-not-repeated-after-a-vouch.md)
- [An override failed, or began a history every second, while one of its voters caught up](pardon-of-a-laggard.md)
- [A process that stood still blamed its disk](pause-is-blamed-on-the-disk.md)
- [After a pause, an archiver ended and logged nothing](paused-archiver-ends-without-a-word.md)
- [A paused gateway answered 5012 to the very copy that it had charged](paused-gateway-denies-its-own-charge.md)
- [An observer that had been paused gave a revoked caller the feed for another ten seconds](paused-observer-renews-its-lease.md)
- [A paused migration's progress left out what calls had converted](paused-pass-shows-stale-progress.md)
- [Two requests had the wrong permission, and no test asked](permissions-that-no-test-asked-about.md)
- [A copy that waited in an HTTP/1.1 pipeline ran twice](pipelined-copy-runs-twice.md)
- [On full disks, a caller that polled kept a new reader from the feed](pollers-keep-a-reader-from-the-feed.md)
- [A pooled account cuts calls in the upgrade](pooled-account-cuts-calls-in-the-upgrade.md)
- [A pooled account's session gets 4010 in the upgrade](pooled-session-gets-4010-in-the-upgrade.md)
- [A power cut after init emptied the .gitignore that guards the keys](power-cut-after-init-lets-git-take-the-keys.md)
- [A power cut took a finished batch's answers](power-cut-loses-a-finished-batchs-answers.md)
- [Replicas forgot an archive at a restart, and an unmounted one was begun again](power-cut-makes-a-gap-in-the-archive.md)
- [Removing an excused voter ended its excusal, so a power cut at that moment waited for it for ever](power-cut-while-removing-the-excused.md)
- [Four connected voters did not serve, because one of them had been silent for five seconds](price-of-an-excusal.md)
- [Just after a change of prices, the p99 through Diameter was about 200 ms](probation-slows-calls-after-a-change-of-prices.md)
- [A probation waited for callers that never came, and forgot those that did](probation-waits-for-the-wrong-callers.md)
- [A learner with a hung disk was promoted, which stopped the cluster](promotion-of-a-learner-with-a-hung-disk-stops-the-cluster.md)
- [The leader gave a vote to a newcomer that had the log but no state, and the cluster stopped answering](promotion-of-a-loading-newcomer.md)
- [A resend in another spelling was refused as `id_reused`](protobuf-zero-makes-a-resend-id-reused.md)
- [A founder that had stayed up changed the history's name after its override had come to nothing](proven-founder-renames-the-history.md)
- [A proven founder's first request for votes changed the history's name, if it came late](proven-founders-first-request-still-renames.md)
- [A provisioned account paid for its IMSI's last holder](provision-ignores-an-imsis-last-holder.md)
- [A restore failed if the archiver pruned what it had chosen](pruning-overtakes-a-restore.md)
- [Waiting for a pulse made a distant replica late](pulse-makes-a-distant-replica-late.md)
- [The Python client lost the sign of a zero](python-loses-the-sign-of-zero.md)
- [Surveys that waited for a turn grew without bound, and blocked the operator](queued-surveys-grow-without-bound.md)
- [A quiet cluster's archive refused `--until-time` for any time after its last command](quiet-archive-refuses-a-time.md)
- [After a `resolve`, a quiet cluster's archive could not be restored for minutes](quiet-archive-stays-behind-a-resolve.md)
- [A quiet spell hid the present traffic from a rehearsal](quiet-spell-hides-the-traffic.md)
- [The quotas can allow more than the machines' memory holds](quotas-above-the-memory.md)
- [`quotas --fit` overlooked a smaller learner](quotas-fit-overlooks-a-learner.md)
- [`rulebook quotas` showed a cut-off replica's figures as the cluster's](quotas-shows-a-cut-off-replicas-stale-figures.md)
- [`level --raise` did not check archivers](raise-does-not-check-archivers.md)
- [A raise during a probation excused the rows that had been spoilt before it](raise-excuses-spoilt-rows.md)
- [A raise in mid-migration locked sound accounts, and then ran the code that had been repaired](raise-gives-repaired-timers-their-wrong-code-back.md)
- [A raise passed over an archiver that the voters had only heard of](raise-ignores-an-archive-known-by-hearsay.md)
- [`level --raise` and `quotas` passed over an observer that nobody fed](raise-passes-an-unfed-observer.md)
- [The raise to level 5 brought back timers' code that a repair had replaced](raise-to-level-5-undoes-a-repair-of-timers.md)
- [The Go client dropped the deadline of a read](read-ignores-its-deadline.md)
- [Under a full quota, a repair took back a balance that had been answered](read-under-a-full-quota-is-taken-back-by-a-repair.md)
- [A reader of the feed could note the topic `*`](reader-replaces-the-clusters-own-note.md)
- [Any reader of the feed can note a lift for another's topic](readers-note-lifts-another-exporters-order.md)
- [`lost` and `salvage` could cost a replica its log](reading-a-log-sets-it-aside.md)
- [`/readyz` could say "serving" just after a stall, when the replica did not](ready-after-a-stall.md)
- [From 32 GiB of receipts, the index led to the wrong places](receipt-references-wrap.md)
- [A refused removal said both that nothing was changed and that it may have run](refusal-says-nothing-changed-and-may-have-run.md)
- [A 5G message that was refused was then paid for](refused-5g-message-is-paid-for.md)
- [A refused call kept the encoding of a lost history](refused-call-keeps-a-lost-encoding.md)
- [Under `disk_full`, calls with a misspelt field went on filling the log, until a majority halted](refused-calls-fill-the-disks-until-voters-halt.md)
- [An event that paid nothing got 2001](refused-event-gets-2001.md)
- [After one refused upgrade, the lead never moved again](refused-module-pins-the-leader.md)
- [A refused successor was told that none of its file had run](refused-successor-is-told-that-nothing-ran.md)
- [After a large batch, a rehearsal had only a few hundred calls](rehearsal-after-a-large-batch-has-few-calls.md)
- [In mid-roll, a sound repair was blocked as `disagreement`](rehearsal-disagrees-beside-an-earlier-release.md)
- [A rehearsal took disks for endless unless they were nearly full](rehearsal-overlooks-the-disks.md)
- [A rehearsal passed a monthly renewal that panics](rehearsal-passes-a-renewal-that-panics.md)
- [A rehearsal passed a reply that Go callers could not read](rehearsal-passes-a-reply-that-go-callers-cannot-read.md)
- [A rehearsal passed rules that then refused every call in JSON](rehearsal-passes-rules-that-refuse-every-json-call.md)
- [A rehearsal passed timers that took every subscriber's credit a week early](rehearsal-passes-timers-that-fire-at-other-times.md)
- [A rehearsal passed calls, prices and failures that it had not compared](rehearsal-passes-what-it-left-out.md)
- [A rehearsal passed methods and timers that it never ran](rehearsal-passes-what-it-never-ran.md)
- [A rehearsal left out keys with many overdue timers](rehearsal-skips-keys-that-are-catching-up.md)
- [After a rotation, a voter on a new machine had no proof of its promotion](reissued-voter-loses-its-promotion.md)
- [A replica kept a revocation that an override had lost](rejoin-keeps-a-lost-revocation.md)
- [A remark beside a number became part of its key, in a list with one heading](remark-is-glued-to-a-lists-key.md)
- [Removing a voter beside a hung disk stopped the cluster](removal-beside-a-hung-disk-stops-the-cluster.md)
- [A removal that was accepted just after a silent death stayed `leaving` for good](removal-stays-leaving-and-blocks-moves-and-upgrades.md)
- [A founder that missed a removal renames the history](removed-voter-makes-a-founder-rename.md)
- [A removed voter that knew only removed voters ran on for ever](removed-voter-runs-on.md)
- [A removed voter's key made itself a voter's again, or stopped every voter](removed-voters-key-returns.md)
- [Removing a stopped voter left a gap in an archive that was behind](removing-a-stopped-voter-leaves-a-gap.md)
- [A renewal that fell due under v5 paid a later price](renewal-missed-under-v5-pays-a-later-price.md)
- [A repair could not be rolled back by hand while its migration ran](repair-cannot-be-rolled-back.md)
- [A repair emptied a field of large records for good, though nobody had named it](repair-destroys-a-field-of-large-records-unnamed.md)
- [A repair put the conversion before overdue timers](repair-of-a-migration-drops-overdue-timers.md)
- [A repair during a job swapped the job and a retried timer](repair-runs-a-job-and-a-timer-in-either-order.md)
- [A repair lifted the pause of the sweep](repair-unpauses-the-sweep.md)
- [A repair with neither flag shed old rows that `--keep-old` had asked for](repair-with-neither-flag-sheds-old-rows.md)
- [A repair's plan said that the active rules refused calls that they answered](repairs-plan-misreports-the-active-rules.md)
- [A repeat of a refused report got 2001](repeat-is-judged-by-a-later-age.md)
- [A repeat with no receipt could succeed for a refused report, or fail for a charged one](repeat-of-a-report-gets-another-verdict.md)
- [After proven rules were activated again, one caller brought back the rules before them](repeat-of-proven-rules-falls-back-to-older-ones.md)
- [Below level 3, a repair that was run twice defeated its probation](repeated-repair-defeats-rollback.md)
- [Running an upgrade twice made its rollback return to the same rules](repeated-upgrade-defeats-rollback.md)
- [An upgrade that was run twice passed rules that declined every call](repeated-upgrade-passes-rules-that-decline-every-call.md)
- [An upgrade that was run again succeeded while its migration ran, or was stuck](repeated-upgrade-returns-early.md)
- [A replay forgot a wrong fee whose timer ran with the payout](replay-forgets-a-fee-whose-timer-runs-with-the-payout.md)
- [A replay forgot an overcharge once the bill was settled](replay-forgets-an-overcharge-once-the-bill-is-settled.md)
- [A replay forgot an overcharged deposit, or refunded it twice](replay-mishandles-an-overcharged-deposit.md)
- [A replay takes a payment by card for an unpaid shortfall](replay-takes-a-payment-by-card-for-a-shortfall.md)
- [A replica or a gateway died of SIGHUP in silence, and a replica ignored SIGTERM while it waited for its port](replica-dies-of-a-hang-up.md)
- [A report with no grant was charged in another rating group's unit](report-is-charged-in-another-groups-unit.md)
- [A report on one service did not draw on a grant that was made to several](report-on-part-of-a-grant-is-uncovered.md)
- [With `--answers /dev/stdout > FILE`, the report overwrote the first answers](report-overwrites-answers-on-standard-output.md)
- [A request that ran out of fuel lost its usage](request-out-of-fuel-loses-its-usage.md)
- [Requests that are no calls crowded out the calls](requests-that-are-no-calls-crowd-out-the-calls.md)
- [A resend of a removed method was refused in its key's last minute](resend-refused-in-a-keys-last-minute.md)
- [A call ran again when its application resent it under a new name](resend-under-a-new-name-runs-again.md)
- [A payment that ran was reported as Refused when it was resent with the same Key](resend-with-the-same-key-is-refused.md)
- [`resolve` contradicted what a learner or an observer had released](resolve-contradicts-an-observer.md)
- [`resolve` contradicted an answer that had been given](resolve-forgets-an-answer.md)
- [The snapshot of a `resolve` that was overtaken passed as attested](resolve-overtaken-keeps-its-snapshot.md)
- [A restart erased the only record of answered commands that an override lost](restart-forgets-the-dropped-commands.md)
- [One restart of a voter that was short of disk lifted the ceiling for good, and that voter halted](restart-of-a-short-voter-lifts-the-disk-ceiling.md)
- [A restarted voter kept all its log until the archiver reported](restarted-voter-keeps-all-its-log-for-an-archive.md)
- [A replica that restarted often never trimmed its log](restarts-keep-the-log-for-ever.md)
- [On slow cores, the drill's test of a restore hung](restore-drill-hangs-on-slow-cores.md)
- [A restore let a scheduled upgrade lapse, and the cluster charged by the old rules](restore-drops-scheduled-upgrade.md)
- [A restore left out the whole log if the archive's folder vanished while it loaded](restore-ends-early-in-silence.md)
- [A restore forgot the answers of a file of calls](restore-forgets-a-files-answers.md)
- [After a restore, a caller whose key had been replaced ran its calls again](restore-gives-the-caller-an-unrelated-name.md)
- [A restore to before a wrong timer ran it again at once](restore-runs-a-wrong-timer-again.md)
- [After a restore, a conversion's events came again with another time](restored-conversion-is-not-recognized-as-a-repeat.md)
- [After a restore had cancelled a schedule, the feed could not be read from the restored index](restored-index-is-off-by-one.md)
- [Resuming a migration rewrote the verdict of a version that had been rolled back](resume-rewrites-a-rolled-back-versions-verdict.md)
- [A retired archive that was resumed as a name's ninth was ignored in silence](resumed-ninth-archive-is-ignored.md)
- [A retired archive came back through a learner](retired-archive-returns-through-a-learner.md)
- [A retired SIM's last report was charged again, to the IMSI's next holder](retired-sims-last-report-is-charged-again.md)
- [A retry hid that a repair had stopped the job](retry-hides-that-a-job-was-stopped.md)
- [A returning voter never caught up, because its own old log left no room for the snapshot](returning-voter-keeps-useless-log-and-never-catches-up.md)
- [A reply that changed between a string and bytes reached old clients as a wrong value](retyped-reply-is-a-wrong-value.md)
- [A voter that had slept kept dropping a newcomer at a reused address](reused-address-keeps-a-majority-apart.md)
- [Another request under a used number got 2001, and was never charged](reused-number-gets-2001-and-is-never-charged.md)
- [`revoke` did not wait for an observer that had just been cut off](revoke-does-not-wait-for-a-cut-off-observer.md)
- [`revoke` did not wait for a learner that was cut off](revoke-does-not-wait-for-a-learner.md)
- [`revoke` did not wait for a voter that was cut off, and then removed](revoke-does-not-wait-for-a-removed-voter.md)
- [`revoke` left out its alarm of void promotions if the replica stalled just then](revoke-omits-its-alarm-after-a-stall.md)
- [A thief could have `revoke` sign a change of voters](revoke-signs-a-thiefs-order.md)
- [A replica that reached nobody answered revoked archivers and observers](revoked-archivers-and-observers-are-answered.md)
- [A revoked caller made a replica take 2.8 GB, with gRPC requests that it may not make](revoked-caller-escapes-the-budget-by-grpc.md)
- [A revoked caller got in after a `vouch`, when a returning voter took the lead](revoked-caller-got-in-under-a-returning-leader.md)
- [A revoked caller's receipts left the others an eighth of the quota for 25 hours](revoked-callers-receipts-shut-out-the-rest.md)
- [A replica that reaches no voter still obeys a revoked name](revoked-name-at-a-replica-that-reaches-nobody.md)
- [A majority did not serve once the operator who had promoted two of it was revoked](revoked-signer-stops-a-majority.md)
- [Revoking a replaced key took its successor's room for receipts](revoking-a-replaced-key-takes-its-successors-receipts.md)
- [Revoking an archiver released its archive's log, with no alarm](revoking-an-archiver-releases-its-log.md)
- [A rewrite could grow the records to many times their quota, and its rehearsal passed](rewrite-outgrows-the-quota-unseen.md)
- [A rewrite or a job could begin over timers that awaited a repair](rewrite-over-held-timers-runs-the-faulty-code.md)
- [Moving a damaged last segment away made a gap in the archive](rewritten-last-segment-makes-a-gap.md)
- [Two rival overrides drew the same era once in two million times](rival-overrides-share-an-era.md)
- [A roll by the runbook lost the feed for a reader that was behind](roll-loses-the-feed.md)
- [A roll from 1.3.0 refused writes on a nearly empty disk that had an archive](roll-refuses-writes-on-a-disk-with-an-archive.md)
- [A rollback to release 1.3.0's v5 missed renewals, and refused reports by IMSI](rollback-to-the-v5-of-1.3.0.md)
- [A rollback to v5 dropped the usage of sessions by IMSI](rollback-to-v5-drops-usage-of-imsi-sessions.md)
- [After a rollback to v5, an active subscriber's credit expired](rollback-to-v5-lets-an-active-subscribers-credit-expire.md)
- [The conversion of a repair that was rolled back went on rewriting records](rolled-back-repair-goes-on-converting.md)
- [A repair that was rolled back still ran every step that had been due](rolled-back-repair-still-runs-its-steps.md)
- [A total that panicked in a rolled-back version hid whole keys from every later total](rolled-back-total-that-panics-blinds-the-rehearsal.md)
- [A rolling change of `--rating-group` dropped granted usage](rolling-change-of-rating-group-drops-granted-usage.md)
- [A rotation took back a later permission, if that grant also lacked an earlier one](rotation-drops-a-different-permission.md)
- [A rotation took back a permission that was given later](rotation-takes-back-the-archivers-permission.md)
- [A rotation took a voter for a learner, by a file that nothing brought up to date](rotation-trusts-a-stale-list.md)
- [Rules that spoilt records, or followed an unproven layout, passed their probation with every call panicking](rules-that-spoil-records-pass-their-probation.md)
- [The S3 store trusted its library's defaults](s3-store-and-its-library.md)
- [`salvage --archive` took an archiver's pruning for damage, and left out answered calls that the archive held](salvage-beside-a-pruning-archiver-drops-archived-calls.md)
- [A salvaged feed began after the archive had ended](salvage-feed-leaves-a-hole-after-the-archive.md)
- [`salvage --archive` gave up if the survivor wrote a snapshot](salvage-gives-up-at-a-new-snapshot.md)
- [`salvage` said nothing of a survivor that had halted](salvage-hides-a-halted-survivor.md)
- [`salvage` left out places that held more](salvage-hides-places-that-hold-more.md)
- [`salvage` dropped answered writes that its archive held](salvage-ignores-a-longer-archive.md)
- [`salvage` preferred the survivor of an abandoned history](salvage-prefers-an-abandoned-history.md)
- [`salvage` passed over the survivor with the newest log](salvage-skips-newest-survivor.md)
- [`salvage` stopped at a damaged segment whose commands the survivor held](salvage-stops-at-a-flaw-that-it-could-pass.md)
- [`salvage` named too late an index for what may be lost](salvage-understates-the-loss.md)
- [The last writes of a salvaged file reached no reader](salvaged-tail-reaches-no-reader.md)
- [A sampled shadow passed rules that spoilt every row, and rolled back a sound price](sampled-shadow-gives-wrong-verdicts.md)
- [A schedule was refused for good, for a reason that did not matter or would pass](schedule-lapses-needlessly.md)
- [A schedule lapsed while restarted voters compiled its module again](schedule-lapses-on-withdrawn-votes.md)
- [A scheduled upgrade lapsed because the active version had failed its probation](schedule-lapses-unannounced.md)
- [Calls ran the old version after the time of a scheduled upgrade](schedule-waits-past-its-time.md)
- [The time went back within a key, after a scheduled conversion](scheduled-conversion-sees-a-later-time-than-its-timers.md)
- [A repair that was scheduled for a migration stopped a later job](scheduled-repair-takes-over-a-later-job.md)
- [A scheduled rewrite removed a field that nobody had named](scheduled-rewrite-removes-a-field-unnamed.md)
- [Nothing could use an archive in SeaweedFS without a region](seaweedfs-needs-a-region.md)
- [An idle archiver chained on to a segment that had been replaced](second-archiver-breaks-the-chain-after-a-rewrite.md)
- [A call that began again was given its answers by position alone](second-attempt-of-a-call-is-replayed-by-position.md)
- [A second node's stored events were refused after a long backlog](second-backlog-is-refused.md)
- [A second caller pushed the disks' ceiling up, until every call got `disk_full`, and that did not end](second-caller-ratchets-the-disk-ceiling-until-disk-full.md)
- [A second newcomer was admitted while a move waited for its learner](second-newcomer-is-admitted-in-mid-move.md)
- [A second release was charged, under a number that the first had skipped](second-release-is-charged.md)
- [A second `vouch` passed over an observer of the first history](second-vouch-passes-over-an-observer.md)
- [`serve --data` on a folder that was no replica's moved its files away, and deleted the large ones](serve-destroys-a-foreign-folder.md)
- [A service released the grant of the rating group with its number](service-releases-a-rating-groups-grant.md)
- [A stray report of session 0 shut out another session](session-zero-shares-its-notes.md)
- [Once in a probation, all calls waited for up to 0.6 s](shadow-holds-up-every-call.md)
- [The shadow took too many rows for ones that only the new rules had made](shadow-takes-too-many-rows-for-new.md)
- [A sheet dropped the rows above its header, and misread others](sheet-drops-the-rows-above-its-header.md)
- [A price file was keyed by its row numbers](sheet-is-keyed-by-the-wrong-column.md)
- [A sheet refused the documented guard for zeros](sheet-refuses-the-documented-guard-for-zeros.md)
- [A sheet's title was taken for its header](sheet-title-is-taken-for-the-header.md)
- [New records were refused for want of disk, and nobody had been paged](short-disk-beside-an-archive-pages-nobody.md)
- [A short disk refused the job that would have made room](short-disk-refuses-the-job-that-would-make-room.md)
- [A cluster can have only 63 voters in its life](sixty-three-voters.md)
- [A voter that had slept through a growth let two fast clocks of five move logged time](sleeping-voter-moves-the-time.md)
- [A slow backup replaced a newer one of the same name](slow-backup-replaces-a-newer-one.md)
- [With a slow clock, a new history's writes looked like repeats in Kafka](slow-clock-lowers-kafka-order.md)
- [A request from a slow clock got 2001 under a used number, and was not charged](slow-clock-reuses-a-number-for-nothing.md)
- [After a restart with a slow clock, a keyed call ran twice](slow-clock-runs-a-key-twice.md)
- [A copy of a snapshot was cut off although it was getting on](slow-copies-are-cut-off-for-ever.md)
- [A slow copy of a snapshot let the log fill a voter's disk](slow-copy-fills-a-voters-disk.md)
- [A voter that is slow to die is never excused](slow-death-is-never-excused.md)
- [With slow disks the leader could never be removed, and that blocked every other change of voters](slow-disks-leader-cannot-leave.md)
- [On a slow link, a reader of the feed dialled again and again, and fell behind](slow-feed-reader-falls-behind.md)
- [`voters add` promoted a newcomer that had no room, and every new record was then refused](small-newcomer-stops-new-records.md)
- [An archiver saved a snapshot where the log had ended long before](snapshot-at-an-end-that-has-moved.md)
- [A restore used a snapshot that only its name tied to the archive](snapshot-does-not-name-its-archive.md)
- [Once four clocks had been ahead, no replica wrote a snapshot or trimmed its log](snapshots-stop-after-wrong-clocks.md)
- [A sheet with a free row was refused for a decimal comma](sound-sheet-with-a-free-row-is-refused.md)
- [After two voters of three had miscomputed, the sound one waited for a snapshot](sound-voter-waits-for-a-snapshot.md)
- [The remains of a grant kept a service from the one that it shared](spent-grant-blocks-borrowing.md)
- [A flipped bit in one replica's memory reached a look-up, and the feed](spoilt-memory-reaches-lookup-and-feed.md)
- [A name that had long stopped archiving counted as the successor of a revoked one](stale-archiver-counts-as-a-successor.md)
- [The rest of an old gateway's grant stayed reserved, and a bundle was billed in money](stale-grant-bills-a-bundle-in-money.md)
- [On one busy core, a replica took several times as long to start as it had to](start-compiles-at-a-low-priority.md)
- [A statement showed an event under its SIM's last holder](statement-bills-a-sims-last-holder.md)
- [A statement's running balance began at zero](statement-lacks-its-opening.md)
- [The statement left out renewals, jobs and charges by IMSI](statement-leaves-out-renewals-and-imsi-charges.md)
- [A status advised an override, or named removed voters, where a safe way existed](status-advised-an-override-beside-a-safe-way.md)
- [The status advised `resolve` for a moment before it could be used](status-advises-resolve-too-soon.md)
- [`status` called the only voter between two sites spare](status-calls-the-only-bridge-spare.md)
- [`status` was content while the disks of a majority hung](status-is-content-while-a-majority-of-disks-hang.md)
- [`status` promised recovery from a power cut by what one voter could reach](status-promises-a-power-cut-from-one-voters-view.md)
- [`status` counted on a witness that had been deleted](status-promises-a-restart-after-the-witness-is-gone.md)
- [After an override had lost the first removal, commands kept the lost list of voters](status-wait-misses-a-voter-after-a-lost-removal.md)
- [A steady pipeline was refused, and a copy in a long one still ran twice](steady-pipeline-is-refused.md)
- [The manual had readers drop a step that ran again with another result](step-that-runs-again-differently-is-dropped-as-a-copy.md)
- [A job's steps went to another partition than their keys' calls](steps-of-a-job-go-to-another-partition.md)
- [A stop waited for every module that was queued for the compiler](stop-waits-for-the-compiler.md)
- [A clean stop during the load of the state lost the feed](stop-while-loading-loses-the-feed.md)
- [An archiver that was stopped just after an outage did not catch up](stopped-archiver-gives-up-too-soon.md)
- [A stopped gateway dropped its requests after five seconds](stopped-gateway-drops-its-requests-after-five-seconds.md)
- [One jump of the store's clock made an archive lose its past](store-clock-jump-prunes-archive.md)
- [A write that was answered ok could leave a record that nothing could read, convert or delete](stored-record-can-never-be-read.md)
- [A stored request got `too_late`, and an undated copy was charged again](stored-request-gets-too-late.md)
- [A stranger with many addresses cut off its neighbours' handshakes](stranger-with-many-addresses-cuts-off-handshakes.md)
- [A stranger made a replica take several times its budget, in unfinished handshakes](strangers-handshakes-escape-the-budget.md)
- [A stranger with no credentials kept voters at different sites from connecting](strangers-keep-voters-apart.md)
- [A host with no certificate could keep every peer from connecting to the 5G gateway](strangers-shut-out-the-5g-gateways-peers.md)
- [A change of voters that lost its new majority was blamed on restarts](stuck-change-of-voters-is-blamed-on-restarts.md)
- [A stuck key with over 64 KiB of old rows could not be replaced](stuck-key-with-many-old-rows-cannot-be-replaced.md)
- [`swap_sim` gave away an IMSI from before v6](swap-sim-gives-away-an-old-imsi.md)
- [`swap_sim` gave away another subscriber's IMSI](swap-sim-takes-another-subscribers-imsi.md)
- [A swapped SIM still spent if its number was sent too](swapped-sim-still-spends-if-the-number-is-sent-too.md)
- [A sweep that short disks paused stayed paused once there was room](sweep-awaits-room-after-a-quota-returns.md)
- [An account that took its IMSI back paid for another's call](taken-back-imsi-charges-its-owner-for-anothers-call.md)
- [Terms that were changed during a rollback were forgotten at the next upgrade](terms-changed-during-a-rollback.md)
- [The test kit accepted an upgrade that the cluster refused](test-kit-accepts-an-upgrade-that-the-cluster-refuses.md)
- [The test kit accepted upgrades that a plan would block](test-kit-runs-no-rehearsal.md)
- [Some fault tests asked for less than is promised](tests-that-asked-too-little.md)
- [The frozen leader of an abandoned history halted the majority, if it thawed after their power cut](thawed-leader-of-an-abandoned-history-halts-the-majority.md)
- [A replica that had been frozen gave a revoked caller records as it thawed](thawed-replica-gives-records-to-revoked.md)
- [The console showed what was no longer so](the-console-showed-what-was-no-longer-so.md)
- [The limit on prices passed a doubled one, and blocked a repair](the-limit-on-prices-adds-up-unlike-calls.md)
- [The mirror assumed a database of its own](the-mirror-assumed-a-database-of-its-own.md)
- [The mirror booked a rare recount late](the-mirror-booked-a-rare-recount-late.md)
- [The mirror exited in a failover of a database that requires TLS](the-mirror-exited-in-a-failover-with-tls.md)
- [The mirror gave a wrong total for a time before a gap](the-mirror-gave-a-wrong-total-before-a-gap.md)
- [The mirror hung when a reader added two indexes](the-mirror-hung-when-a-reader-added-two-indexes.md)
- [The mirror kept a payment that an override had lost](the-mirror-kept-a-payment-that-an-override-lost.md)
- [The mirror made thousands of partitions](the-mirror-made-thousands-of-partitions.md)
- [The mirror misbooked steps that an upgrade overtook](the-mirror-misbooked-overtaken-steps.md)
- [The mirror missed a recount that 1.5.0 left unfinished](the-mirror-missed-a-recount-that-1.5.0-left-unfinished.md)
- [The mirror skipped sound log when its database went back](the-mirror-skipped-sound-log-after-going-back.md)
- [The mirror stopped when its database got a publication](the-mirror-stopped-at-a-publication.md)
- [The mirror took gigabytes for calls of many keys](the-mirror-took-gigabytes-for-wide-calls.md)
- [The mirror waited for a timer that no version had](the-mirror-waited-for-a-timer-that-no-version-had.md)
- [The mirror wrote to two servers in a failover](the-mirror-wrote-to-two-servers.md)
- [The mirror's password was printed if it had an @](the-mirrors-password-was-printed.md)
- [The race detector crashed in a test of the client](the-race-detector-crashes-in-a-bubble.md)
- [After an upgrade by the manual, a sound archive was refused](the-raise-strands-an-hour-of-the-archive.md)
- [Three bad replies in a row ended the archiver or the exporter](three-bad-bodies-end-a-service.md)
- [A copy that was sent before `kept_until` ran again, if it reached the log after it](timely-resend-runs-twice.md)
- [A timer could be set and cancelled under an empty or overlong key](timer-is-set-under-a-bad-key.md)
- [A title of two rows was taken for the header](title-of-two-rows-is-still-taken-for-the-header.md)
- [The nightly total differed from the export's after a rollback](total-leaves-out-the-terms-money.md)
- [The totals passed a returning table that lost its money, and blocked the sound one](totals-pass-a-returning-table-that-loses-its-money.md)
- [A copy from a fast clock was declined as another request](true-copy-from-a-fast-clock-is-called-number-reused.md)
- [To trust a caller could roll back sound rules](trust-takes-a-callers-measure-away.md)
- [With `--keep 0`, the slower of two archivers could leave a snapshot without its log](two-archivers-race-with-retention.md)
- [Two exporters began one topic in different forms, and a job's steps were booked twice](two-exporters-begin-a-topic-differently.md)
- [Two different names in a JSON call reached the rules as one](two-names-in-json-become-one-account.md)
- [Two numbers inside one Subscription-Id got 2001](two-numbers-in-one-subscription-id.md)
- [The TypeScript client never recovered from a pause](typescript-client-never-recovers.md)
- [An undated copy was charged to its SIM's next holder](undated-copy-follows-its-imsi.md)
- [An undated event is forgotten at once after events from a fast clock](undated-event-is-forgotten-at-once.md)
- [One undated event made a backlog free](undated-event-makes-a-backlog-free.md)
- [An undated update under a used number got 2001, and was not charged](undated-update-under-a-used-number.md)
- [The undo log kept a copy of a record for every write, so one burst took gigabytes](undo-log-takes-gigabytes.md)
- [Undo logs filled the memory while disks stalled](undo-logs-fill-the-memory-while-disks-stall.md)
- [A 5G event that nothing tells from another was served by default](unnamed-5g-event-is-served-by-default.md)
- [A reader that named no history missed a restore](unnamed-reader-misses-a-restore.md)
- [A session that set no numbers was cut off, or paid money, beside its own bundle](unnumbered-session-pays-beside-its-bundle.md)
- [A rotation that could not reach the cluster gave a removed voter a new key](unreached-rotation-renews-a-removed-voter.md)
- [A segment that gave an I/O error stopped all later snapshots](unreadable-segment-stops-snapshots.md)
- [`unsafe_fallback` passed a new build of the unsafe rules, and trusted a stale layout](unsafe-fallback-misses-a-new-build.md)
- [`unsafe_fallback` trusted a version that had failed its probation and stayed](unsafe-fallback-trusts-a-failed-version.md)
- [A restore to an index gave a state that the cluster never had](until-index-is-never-checked.md)
- [Legal but unusual HTTP requests hung, were refused, or cost other calls their answers](unusual-http-requests.md)
- [`upgrade` said that the rules were not changed, and then a stray copy changed them](upgrade-forgets-a-stray-copy.md)
- [An upgrade put off every expiry by a year](upgrade-from-130s-v6-voids-every-notice.md)
- [An upgrade from release 1.3.0's v6 put off every notice](upgrade-puts-off-the-notices-of-1.3.0.md)
- [A `usage` whose id equalled that of a session's reservations removed one in the tariff, and all in the model](usage-id-equals-a-sessions.md)
- [In a UTF-16 file of calls, two names became one account](utf16-batch-merges-two-names.md)
- [An override that had come to nothing changed the history's name when its founder returned](vain-override-changes-the-name.md)
- [An archive's folder that went during a write was made again](vanishing-folder-is-made-again.md)
- [`verify` checked no links between segments after a flaw](verify-checks-no-links-after-a-flaw.md)
- [`verify` reported flaws in a sound archive whose archiver was running](verify-fails-on-a-live-archive.md)
- [After a `resolve`, `verify` stopped, and listed nothing that could be restored](verify-gives-up-after-a-resolve.md)
- [`verify` left out a range that could be restored](verify-omits-a-restorable-range.md)
- [`verify` passed a snapshot that was not of its log](verify-passes-a-foreign-snapshot.md)
- [After a probation had failed on unclear failures, one caller rolled back the next version](version-after-an-unclear-probation-has-no-shadow.md)
- [A caller's requests for vitals took memory far beyond the budget](vitals-escape-the-budget.md)
- [Compaction could keep a void cursor in place of a topic's first](void-cursor-replaces-the-first.md)
- [Losing most volumes during `bootstrap` cost the cluster its credentials](volumes-lost-during-bootstrap.md)
- [A vote that waited for a lease elected the candidate's next boot, and an answered command was lost](vote-for-an-earlier-boot.md)
- [A voter could take a caller's name](voter-takes-a-callers-name.md)
- [A change of voters could fail because its own first copy came first](voters-change-overtakes-itself.md)
- [One flipped bit in `data/voters.json` spread to every replica](voters-file-bit-flip-spreads.md)
- [`vouch` and `salvage` missed an observer that held answered writes](vouch-and-salvage-miss-the-observers.md)
- [`vouch` ignored an archive that held more than the disks, and observers that it had not asked](vouch-ignored-an-archive-that-held-more.md)
- [`vouch` took a failed question for nothing to lose](vouch-ignores-a-failed-question.md)
- [`vouch` lost an answered write without asking for `--accept-loss`](vouch-loses-without-consent.md)
- [`vouch` needed no `--force` for disks that lacked a move in the operator's own file](vouch-overlooks-a-lost-change-of-voters.md)
- [`vouch` said that a cluster did not serve, while it did](vouch-says-a-serving-cluster-does-not.md)
- [`vouch` said that a learner was ahead of the voter that fed it](vouch-takes-a-learner-for-ahead.md)
- [A witness that a vouched voter left on another machine could undo the override's answers](vouched-voter-left-a-witness.md)
- [`status --wait` could succeed, and print that a voter does not serve](wait-succeeds-and-shows-a-missing-voter.md)
- [5000.0 was refused as not a whole number](whole-number-with-a-point-is-refused.md)
- [A valid module of 3 KB halted every replica, and one of 41 KB took 1.6 GB to compile](wide-calls-halt-every-replica.md)
- [After rival overrides, a wiped voter took the rival's term](wiped-voter-takes-a-rivals-term.md)
- [`--without` refused a method that came with the fix](without-refuses-a-method-that-came-later.md)
- [A gateway that had stood still gave out a grant whose reservation had expired](woken-gateway-grants-without-cover.md)
- [A client made for newer rules ran a write four times, and said Refused](write-taken-for-a-read.md)
- [Overwrites during a snapshot took a replica beyond its memory](writes-during-a-snapshot-outgrow-the-memory.md)
- [`upgrade --yes` accepted a final rewrite that emptied a field](yes-accepts-a-final-rewrite-that-empties-a-field.md)
- [Where the old rows did not fit, `upgrade --yes` accepted a rewrite that garbled a field](yes-accepts-a-final-rewrite-that-garbles-a-field.md)
- [Arguments full of zeros held up the log](zeros-hold-up-the-log.md)

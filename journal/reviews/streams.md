# Review: Kafka's losses, and the S3 store

An independent review of [the exporter's change](../kafka-losses.md), [the store's](../bugs/s3-store-and-its-library.md), the archiver's permission, and the check before pruning.

## Found and fixed

| Finding | Fix | Test |
|---|---|---|
| An EC2 machine's role needed a new setting, which broke release 1.2.0's archivers there | The usual address is the default again | `TestAMachinesRoleNeedsNoSetting`, which only looks at the list of places. The default itself was never asked |
| A second archiver could thin out the snapshot that the first was reading before it pruned. Both then went, and the archive fell short of `--keep` | The first looks again after the read | A case of `TestNoSnapshotGoesOnTheWordOfADamagedOne` |
| The exporter exited if a record went between the question for a partition's end and the read | It tries again | `TestARecordThatGoesAsItIsReadBackStopsNothing` |
| Beside an exporter with another series of cursors, a small loss sent it back to the start of its run, which the feed may lack | It keeps its own cursors too | `TestAnExporterGoesBackByItsOwnCursorsWhereTheTopicHasAnothers` |
| Attempts that each lasted under a second saved no cursor | The ticker outlives them | `TestTheCursorMovesOnWhileEachAttemptIsShort` |
| With leaders that moved every 0.3 s, it delivered under half of 60,000 writes a second | The pause grows only without progress | Timed by hand, since a test would depend on the machine's speed |

## Attacked, and held

- **Several brokers.** Two exporters kept each key's order while leaders moved (`TestTwoExportersKeepEachKeysOrderWhileLeadersMove`). After a timeout or a refusal, no round goes again before the topic is read back (`TestNoRoundIsSentAgainBeforeALookForLosses`).
- **Two exporters through power cuts.** In 24 runs, a consumer that keeps each key's highest `order` missed nothing. It would drop writes that come after one that has overtaken them, which stays a limit.
- **The least ACLs of release 1.2.0** suffice, with two warnings (`TestItWorksWithLeaveOnlyToWriteAndToReadItsCursor`).
- **Release 1.2.0, on real processes.** Its exporter and this one took turns at one cursor, and the topic had 20 of 20 writes, each once. Its archiver and replica took credentials made with `--archiver` before the roll, and that archiver lasted through it. With the old credentials, either release's archiver stops and names the step.
- **The audit.** Its episodes `mildew`, `archive`, `bucket` and `kafka` found no violation in 1,316,039 commands before these fixes, and `kafka` none in 244,114 after them.
- **Without their fixes,** the tests of stalls and of unsigned requests fail, and release 1.2.0's archiver exits where `early.txtar` has it wait.

conda-forge has no Kafka broker, so only franz-go's was tried.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `TestTheExporterWaitsForBrokersBehindAProxy` | Lost its mark, and requires delivery | **Was weaker.** Its proxy often gave a reset, and it then passed without the fix. It now always hangs up, and fails without it |
| `TestOrderRisesAcrossAnOverrideWithASlowClock`, `TestOrderRisesOnAReturnToAnAbandonedHistory` | Became `TestAConsumerThatSetsItsMarkBackTakesWritesThatAreLoggedEarlier` | A limit. It has all three cases, and requires the stop and the order after the reset |
| `TestKeptResultsAreConfirmedOnceTheLogIsTrimmed` | Became `TestKeptResultsAreRefusedOnceTheLogIsTrimmed` | A limit. It requires the refusal, and that it is final |
| `running/kafka.txtar` | A wrong password is an alarm, and not an exit | Follows the change. It requires the same hint, and that nothing is delivered |
| `TestAReaderOfBackupsCannotInventAnArchive` | Lost its mark, and moved to internal/archive | Stricter |
| `archive.txtar`, `remembered.txtar`, `greed_test.go`, `unheard_reports_test.go`, the audit's archivers | Given the new permission | As strict |
| `jump_test.go`, `archive_test.go` | Changed signatures | As strict |
| The store's `conforms`, `TestToolsS3`, `TestResendsAreToldFromLostCommandsBeforeASnapshot`, `TestAnInterruptedReaderOfAnArchiveIsGivenNoMore` | A harder error, no outside credentials, more cases, a shared set-up | As strict or stricter |
| `TestNoRequestGoesUnsigned`, `TestAWriteThatOvertakesALossIsNamed` | Changed by this review: a service on the loopback denies the role, and the message says "may" | The same assertions |

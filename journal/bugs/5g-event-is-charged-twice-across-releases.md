# After a rollback, a 5G event was charged once by each release's gateway

**Found by** an independent test (a model), before the release. Dating every event by its steady time brought it.

**How it showed.** A message whose `submissionTime` was ten minutes from its own time was charged again when its copy came to the other release's gateway, six minutes late, under the rules of 1.5.0.

**Cause.** The two gateways give such an event different dates. Those rules take a name for new once its date is 300 s later, and any rules know a forgotten event only by its date.

**Fix.** The gateway sends both dates. The rules check both and leave a trace for each, so either gateway's copy is known, even after a rollback. The second date is in an idle entry, for which earlier rules decline the event.
To send it with no date was rejected: that matches any copy by name, but none once a busy account has forgotten the name.

**Test.** `TestAnEventWithTwoDatesIsChargedOnce`, `mixed-gateways.txtar`.

**Cost.** Under earlier rules, the new gateway refuses an event whose steady time is over two minutes from its own. Such an event takes two of an account's 256 traces, so a busy account answers `too_late` sooner.

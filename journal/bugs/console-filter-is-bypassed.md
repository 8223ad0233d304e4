# `rulebook console` gave any local user every record and the whole feed

**How it showed.** Without `--records`, the target `x:https://replica/v1/feed` got the feed under the operator's certificate. The last rehearsal's plan, which quotes records, needed no trick.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The console refused two paths. Go parses such a target as opaque, with no path, and the console then sent it on as it was.

**Fix.** The console lists the paths that it passes on, and builds each URL afresh from the path and the query. The plan needs `--records`.

**Test.** `TestTheConsoleShowsNoRecordsUnasked`, which failed without the fix. `console.txtar` now gives `--records`, since it looks at a plan.

**Cost.** Without `--records`, the page shows no rehearsal, and says why.

**Attack.** An independent reviewer read the fix, and found no way round it. No new attack was run.

# Two archives that were not being written paged nobody

Found by an independent test of the shipped alerts in a real Prometheus, by a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An archiver that could not write its new place silenced both pages | It counted as an archive, with a lag of 0 | Its lag runs from its first report. Once that archiver has gone, it counts as no archive | `TestAnArchiveThatCannotBeginNeverSeemsUpToDate` |
| With two archives, a voter on a new disk silenced the page for the one whose archiver was down | That voter's lag left out what it knew by hearsay, and the alert takes the least lag | The lag takes those in | `TestTheLagTakesInAnArchiveThatIsKnownByHearsay` |

**Cost.** None.

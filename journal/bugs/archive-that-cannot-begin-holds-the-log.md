# An archive that could never begin made a voter with a small disk refuse calls

**Found by** an independent test of the disks' guards, by a model.

**How it showed.** An archiver ran for two seconds with a mistyped `--to`. Ten seconds later calls got `disk_full`.

**Cause.** An archive whose end is unknown may need all the log, and its report is kept for an hour.

**Fix.** Such a report holds no log on a disk that has no room for an archive to begin. So that a new disk still serves a real archive whose store is down, the other voters' word now replaces such a report.

**Test.** `TestAnArchiveThatCannotBeginHoldsNoLogOnShortDisks`.

**Cost.** None.

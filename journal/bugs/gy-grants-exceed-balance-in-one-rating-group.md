# Two services of one rating group were granted the same money twice

**How it showed.** 190 s were granted on money for 100 s, when one service reported while the other was still using its grant.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The gateway reduced an entry's Rating-Group and Service-Identifiers to one number, and a report released every reservation with that number.

**Fix.** An entry has a `part` beside its `group`: 64 bits of a hash of its Service-Identifiers and of whether it has a Rating-Group, or 0 if it names no service. A report ends only the reservations of its own part.
A network may be granted a whole group and report by service, or the other way round. So an entry with no reservation of its own draws on those, and does not end them.

**Test.** `shared_group_test.go` is the reproduction, unchanged. `TestAReportOnOneServiceDrawsOnTheGrantToItsGroup` has the mixed case. The reproduction was seen to fail without the fix.

**Cost.** Gateways and rules must be of one release. A new gateway refuses to start on older rules, and says why. While an old gateway runs beside a new one, a copy that crosses between them gets 5012 if it names a service or a time.

**Attack.** An independent reviewer read the fix, and found no way round it. No new attack was run.

**Attack.** A second reviewer reported on one service what had been granted to several, and found [that it is not covered](report-on-part-of-a-grant-is-uncovered.md).

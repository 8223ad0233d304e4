# A report on one service does not draw on a grant that was made to several

**How it showed.** A bundle was granted to two Service-Identifiers of one rating group together. Each was reported alone, within the grant, and `overrun` grew.

**Cause.** RULES.md. An entry's `part` is a hash of the services that it names, and it draws only on reservations of the same part or of the whole group. So the report finds none, and its own reservation keeps it from the bundle.
Parts came with [the fix for two services of one group](bug-gy-grants-exceed-balance-in-one-rating-group.md), whose fault was the more common.

**Fix.** None yet, and none was tried. An entry with no reservation of its own or of its whole group could draw on the group's others. That changes RULES.md, the tariff and the model.

**Test.** `TestAReportOnOneServiceDrawsOnTheGrantToSeveral`, which is expected to fail.

**Cost.** None.

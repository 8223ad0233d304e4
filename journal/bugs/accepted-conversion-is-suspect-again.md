# A conversion that had been accepted was suspect again at the next pause

**How it showed.** An independent tester of [the fix for schedules](schedule-lapses-unannounced.md), which caused it, resumed the sweep after the scheduled version had come. At the next pause the alarm returned, and plain upgrades were refused. No release has it.

**Cause.** A resume overruled only the active version's probation.

**Fix.** It also overrules those that make the conversion suspect.

**Test.** `TestAConversionThatWasAcceptedStaysSo`, which fails without the fix.

**Cost.** A change of results at level 3.

**Attack.** The finder's script passes on real processes, as do a wipe, a power cut and `verify` after such a resume. By reading only, the finder saw that a resume may also mark as overruled a later failed probation of the same module. Another independent tester added a restart, a new disk and an archive, and it held. By reading, a resume at level 2 does not count after a raise.

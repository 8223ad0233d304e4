# A project of 1.4.0 ignored the tag for required arguments

**How it showed.** The author added `rulebook:"required"`, and the upgrade passed with no warning. A call with a null amount still ran with zero.

**Who found it.** An independent test of release 1.5.0 (a model).

**Cause.** Only the SDK reads the tag, and a project keeps its own copy of the SDK in `kit`. The build never looked at that copy's release.

**Fix.** The build fails if any source has the tag and the kit is from before 1.5.0. Any older kit gets a warning, with the command that renews it.

**Test.** `TestAKitThatWouldIgnoreATagIsRefused` and `TestAnOlderKitGetsAWarning`.

# An archive was reported as behind for ever, once its archiver had changed its name

**Who found it.** An independent test (a model).

**How it showed.** An operator tried the archiver with their own credentials, and then ran it for good with others. The lag grew without end, and its old level held up the raise.

**Cause.** Reports are kept by name, and the status showed the longest lag.

**Fix.** Once another name has passed a silent one, the status shows the live name's lag, trouble and level. The silent name's log is still kept, since any archiver's key could otherwise release it.
An alarm names both, and the cure, which is to retire the archive once while the new name runs.

**Test.** `TestAnArchiveThatAnotherNameKeepsUpIsNotBehind`.

# A voter on an empty disk never joined across a cut link

**Who found it.** An independent test that checked histories under faults, by a model.

**How it showed.** It reached the leader, which served, but stayed `joining`. Its status blamed restarts, and advised `vouch`.

**Cause.** A blank disk follows a leader only if a second voter would, since its list may name removed voters. It asked only those that it reached.

**Fix.** It also asks through the leader, which brings back a statement that the second voter has signed. That names the blank voter's boot, so a removed voter cannot keep one for later. The status names the real cause while it waits.

**Test.** The story `empty-disk-across-a-cut-link`, `TestARemovedVotersKeyCannotSecondItself` and `TestOnlyAVotersOwnStatementProvesAnything`.

**Cost.** A new kind of note, which release 1.3.0 ignores. So the wait remains until all three voters run the new release.

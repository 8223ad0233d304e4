# A revoked caller got in after a `vouch`, when a returning voter took the lead

**Who found it.** An independent test (a model) of the operator's tools.

**How it showed.** `vouch` said that a name would be revoked again. The voter that began the history died while it loaded its state, a voter that had been away was elected, and up to eight of that caller's payments ran.

**Cause.** Only the voters in reach were given the names, and a leader logs them only once its state is loaded. So another could inherit the history without them.

**Fix.** A voter that owes revocations sends them with every vote, in the packet's JSON note, and the candidate takes them before it counts the vote. They were given to a majority, so every winner has them. `resolve` gains the same.

**Test.** `TestAVoterThatMissedAnOverrideRevokesItsNamesFirst`.

**Cost.** None that we know of. A leader of release 1.5.0 ignores the note.

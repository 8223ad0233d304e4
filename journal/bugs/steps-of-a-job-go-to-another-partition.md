# A job's steps went to another partition than their keys' calls

**Found by** an independent test of the outlets, by a model.

**How it showed.** One line holds a job's steps for many keys, and went under the first. The short form of such a line also had an empty `method`.

**Cause.** Lines of steps were treated as calls.

**Fix.** Such a line is split by key, and has a short form of its own.

**Test.** `TestEachKeysStepsGoWithItsCalls` and `TestLargeEventsAndStepsGoInPieces`.

**Cost.** A job sends a record for each key.

# A rehearsal passed a reply that Go callers could not read

**Found by** an independent test of writing rules, by a model.

**How it showed.** A field went from `int32` to `float64`. The plan said `passed`, and a till was then charged and got an error.

**Cause.** Replies of different types were compared only by their JSON.

**Fix.** `schema.KeepsReply` compares the types of every reply, called lately or not. The plan warns of a field that goes, moves, or changes its kind or sign.

**Test.** `TestWhatNoReplayedAnswerShowsIsStillNoPass`.

**Cost.** Such upgrades are now `warned`.

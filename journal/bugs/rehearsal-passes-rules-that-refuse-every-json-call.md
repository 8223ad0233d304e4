# A rehearsal passed rules that then refused every call in JSON

**Found by** an independent test of writing rules, by a model.

**How it showed.** A method lost its last argument, which callers still sent as `""`. The plan said `passed`, and then all 200 calls got `bad_arguments`.

**Cause.** The log holds nothing for a zero value, but JSON refused an unknown name whatever its value.

**Fix.** A replica reads JSON that the active version refuses by the earlier versions, and accepts it if the result fits the active one. The plan also warns of every argument and method that goes, since the command line and the Go client read JSON by the active version alone.

**Test.** `argument-gone.txtar` and `TestWhatNoReplayedAnswerShowsIsStillNoPass`.

**Cost.** JSON that does not fit is parsed once for each type that its method has had.

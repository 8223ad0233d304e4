# The Go client backed off from `catching_up`

**Who found it.** An independent test of timers, jobs and conversions, by a model.

**How it showed.** With a long backlog of timers, a batch ran 0 of its 180 calls.

**Cause.** The client rested for up to 2.5 s after each refusal, though only trying makes progress.

**Fix.** It sends such a call again at once.

**Test.** `TestACallThatIsCatchingUpGoesAgainAtOnce`.

**Cost.** None.

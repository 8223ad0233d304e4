# A replay overlooked keys whose wrong timers were still to run

**How it showed.** An independent test (a model) found it. With timers paused, or in the middle of a job, a replay refunded 69,114 keys of 400,000, and doubted none.

**Cause.** Only keys that some command had already made differ were compared.

**Fix.** The replay reads the real state once at the end, and also compares each key that awaits such a step.

**Test.** `TestNoRefundRestsOnAWrongTimerThatHasYetToRun`, which had expected the omission.

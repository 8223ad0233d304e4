# A panic in the loop hung the replica

The loop's own goroutine deferred taking the turn for good, so that nobody would take one after it had ended. If it panicked within a turn, it waited there for itself.
Go prints a panic only after the deferred calls, so the replica stood still in silence, with its connections open. We met it with a bug in an experiment. No release had it.

It now takes the turn only when it is told to close. `TestAPanicInTheLoopEndsTheProcess` holds that.

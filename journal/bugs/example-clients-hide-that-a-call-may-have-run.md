# The example clients hid that a call may have run

**Found by** an independent test of the clients, by a model.

**How it showed.** With their answers lost, `call.mjs` and `call.py` reported only a reset connection, and a rerun paid again. `call.mjs` exited with 0 for `failed`.

**Cause.** Each made up a key, and never showed it.

**Fix.** A run that gives up says that the call may have run, and gives what a repeat takes as its last argument. Both exit with 1 for `failed`.

**Test.** `javascript.txtar` and `python.txtar`.

**Cost.** None.

# Around the raise, a file of calls could still run twice

**Found by** an independent test of [the fix for files that are exported again](batch-exported-again-pays-every-line-twice.md), by a model.

**How it showed.** At level 4, release 1.3.0 ran again a file that the new binary had run. And after the raise, a file of 1.3.0 ran again in another spelling under the same `--key`, although the new binary had recognized it.

**Cause.** A new file got the new kind of id at any level, and 1.3.0 asks only for the old one. A finished file made no claim on its key.

**Fix.** Below level 5 a file has the id of its text. Every repeat claims the key.

**Test.** `batch-of-1.3.0.txtar`.

**What is left.** A file from before the raise is known only by its text, since nothing else of it was stored.

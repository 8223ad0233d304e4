# A rehearsal passed methods and timers that it never ran

**Found by** two independent tests of rehearsals, each by a model.

**How it showed.** A method that always panics was `passed`, since no recent call had used it. So was a timer that fails for one of 30,000 keys of 2 KB, about half of the time.

**Cause.** The plan named only what it had begun to try. And the forecast ended after 64 chunks, which hold fewer keys if those are large.

**Fix.** A module does not show which of its methods changed. So for any other module, the plan warns of each method that no recent call used, and each timer that no key has. It also warns if the forecast left out any key with a timer, and from level 5 that counts keys.

**Tests.** `TestAMethodThatNoCallUsedIsNoPass` and `TestTimersThatWereLeftOutAreNoPass`.

**Cost.** A pipeline that requires `passed` must first call every method. With over 65,536 timed keys, the best outcome is `warned`.

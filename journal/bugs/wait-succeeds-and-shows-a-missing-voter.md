# `status --wait` could succeed, and print that a voter does not serve

**How it showed.** On a busy machine whose processes were stopped at random, `rulebook status --wait 2m` exited with 0 and printed "6 of 7 replicas are serving". So `grow-and-shrink.txtar` failed, and four other scripts could have.

**Who found it.** A developer who ran the scripts with stalls, to find tests that fail now and then.

**Cause.** The command surveyed the voters until all served, and then surveyed them again for its output. One was held up in between.

**Fix.** It prints the survey that ended the wait, as `vouch` does. With `--json` and one address it still asks that replica again.

**Test.** `TestAWaitThatSucceedsShowsEveryVoterServing` failed three runs of three without the fix, and none of ten with it.

**Cost.** None.

**Attack.** An independent tester ran it 108 times while real voters were stopped, killed and paused, with and without `--json` and `--addr`. Each of the 94 that succeeded showed only voters that served. The second request of `--json` with one address could still differ, by reading, but was not seen to.

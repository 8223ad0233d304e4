# `job NAME null` ran the job on every row, with zero arguments

**Found by** a reading of the command line, by a model, and then shown on a real replica.

**How it showed.** `null` is what `jq` prints for a name that is missing. Given that as its arguments, the command started the job, which cannot be undone. `call` took it too.

**Cause.** The check that the arguments are an object decoded them into a map, which accepts `null`.

**Fix.** Both commands refuse it.

**Test.** `jobs.txtar`.

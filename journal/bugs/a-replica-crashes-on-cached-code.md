# A replica crashed as it started, on the tests' cache of machine code

**Who found it.** CI, once, at a load of about 300, in `wrong-sheet.txtar`. `dev` printed only the last line of the trace, which named the goroutine that compiles.

**Cause.** That script restores a backup with two versions, which differ only in their sheets. So the replica compiles the same code twice, side by side.
The programs that scripts run share one wazero engine, through its cache of files. wazero 1.12 puts a module that it reads from a file among the engine's modules,
and only then compiles the preambles through which its functions are entered. The second goroutine found the module there, and called it: `index out of range [0] with length 0`.

No released program has that cache, and each of its runtimes has an engine of its own.

**How it was found.** By reading, from what was special about that script. Eight loads of real rules at once never showed it, even under the race detector, since the window is shorter than the rest of a load.
A module with 5,000 types widens the window, and then it shows in every run. The lost trace cannot be compared, so that this was the crash is an inference.

**Fix.** Compilations of the same bytes take turns while there is a cache. `dev` now prints a whole trace.
Every script fails if any of its programs panics, even one that was meant to fail, and so does every drill. CI prints the first trace last.

Another lead was a real flaw too, though nothing has shown it: `whyTakeOver` could ask for the name of voter 0. `loseSite` now notes which leader was lost. That has no test.

**Tests.** `TestOneModuleIsLoadedFromTheCacheTwiceAtOnce`, `TestDevShowsTheWholeTraceOfAReplicaThatCrashed`.

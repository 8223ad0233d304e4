# An independent review of the lean form and recalled lists

The review read the translation, the host's second attempt and the codec's recall. It found no wrong result. It did find three ways to stop every voter, and a stall that callers felt.

## Modules that were too much to compile

The limits on compiling judged only the whole form. A lean function also has a branch after each call, and a variable for each pointer. Each of these hand-written modules passed every limit:

| Module | The whole form | The lean form |
|---|--:|--:|
| 80,000 loads that follow pointers, among 2,000 branches | 1.8 s, 358 MB | Out of memory at 3.5 GB |
| 20,000 calls in one function | 0.4 s | 23 s |
| 2,500 functions that each make the grapher read one long function again | 0.4 s | 10 s |

The translated code is now held to the limits on effort and length, and all reading is counted. A module beyond them does without a lean form, and each of the three finds that out within 0.1 s (`TestAModuleDoesWithoutALeanFormThatIsTooMuchToCompile`).
Lanterna takes a fifteenth of the tightest limit on a whole module, and rules that use much of the standard library a quarter.

## Rules that use errors.Is or fmt

Every call of such rules quits, so all were interpreted until the whole form was compiled. Compiling at the first quit is too late: it was already done.
Now a load compiles both forms if the lean code can reach the runtime's search for an itab (`TestRulesThatAssertInterfacesAreCompiledWholeAtOnce`). Lanterna's cannot. We know that function by its message, since Go's reader of function names does not bound its memory.

One real replica, with calls sent on a schedule, and one run each. The figures are the worst p99 of any half second, in ms:

| | Before | After |
|---|--:|--:|
| An upgrade to such rules: 2 cores, 10,000 calls a second | 1,256 | 23 |
| The same: 1 core, 5,000 | 1,584 | 24 |
| The first calls after a start: 2 cores, 10,000 | 1,074 | 5 |

Such a load does all the work of both forms before the vote. The first two upgrades took 1.2 and 2.9 s, and had taken 1.9 and 4.4 s with the stall.
Rules whose ordinary calls quit for another reason, such as a goroutine or a deep stack, still stall like this: at a start, and at the first upgrade to them.

The node also began a second compilation after 1,000 quits, beside the first. That helps only on one core, and now happens only there (`TestTheRestOfAModuleIsCompiledOnceItSettlesOrIsNeeded`).

## Searches that found nothing

All were on amd64, against the interpreter.

- 60,000 modules of Go's shape (`-first 77000000 -lean 60000`), and 150 rounds of crowded ones (`-first 88000000 -rounds 150`).
- 16,187 modules of Go's shape with random bytes changed. A fifth of their calls did not quit.
- 60 generated Go programs with 3,000 calls each: integers and floats of several widths, switches, loops, `defer`, `recover`, maps, sorting, `fmt`, `math/big`, JSON, and reads, writes and deletes before a quit. We compared results, fuel, printed text, each step on the records, and all of memory after a call that succeeded.

## Recalled lists

On 200,000 records, two thirds with one byte changed, unpacking gave the same error, or the same memory and fuel, with and without recall.
Packing gave the same value, but keeps a number's overlong bytes where the long way shortens them. Only the packer writes records, and a layout keeps its kinds, so we found no way to store such bytes. Whatever stores records from outside must pack them itself.

## Changed tests

| Test | Reason | Verdict |
|---|---|---|
| `TestAPanicInAShareReachesTheCaller`, deleted | The meter has no goroutines any more | Right |
| The two tests of screening ask `Program.Flaw` | `Screen` is gone | As strict, and the first now asks at both levels |
| The check of marks, `Detoured`, and the generator's lean mode | Shared with the lean tests | As strict |

Tests with the cache of machine code never interpret a module's start. The sandbox's own tests do, and so do the drills.

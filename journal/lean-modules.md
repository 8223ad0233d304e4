# A lean form of each module

**The problem.** A call in the sandbox took 2.2 to 2.8 µs, and the same rules as native Go 0.135. Loading a module took 730 to 860 ms on every voter, so a price change missed its second.
A compiler of our own had halved the guest's time, but it would have been the security boundary. So we kept wazero, and changed what we give it. We wanted half the time for a call, and a load several times shorter.

**We got less.** An ordinary call takes 0.76 to 0.80 of its old time, a conversion 0.74 to 0.78, and a load 0.52 to 0.64. A call on a busy account takes under half, mostly thanks to [the codec](recalled-lists.md).

## The design

Go's compiler lets every function be left and resumed anywhere, keeps the stack pointer in a global, and links a runtime that is larger than the rules. We had [declined to cut any of that](guest-speed.md), since a host cannot prove it unused.

But every call starts from a clean image, so a call can begin again. That turns each proof into a guess. [The lean form](../internal/sandbox/meter/lean.go) has only the paths to an ordinary return, and *quits* wherever it would leave them.
The host then runs the whole module, and answers from [a tape](../internal/sandbox/tape.go) the steps that the records have already seen. Fuel comes from the whole module's charges, so nothing replicated changes, and modules that 1.2.0 built gain as much as new ones.

The whole module is still needed to start the rules, and for the first panic. The interpreter does both, until the node has compiled it: at the first quit, or after about a minute.

**Below level 4 nothing of this applies.** There the engine must get [the very bytes of 1.2.0](engine-detours.md). A load there still makes both programs, which we did not time.

## What each step gained

The machine was shared, and its speed drifted by a third within minutes. So the builds ran side by side on one core, each reading its thread's processor time, on the calls of `BenchmarkLanternaCommand` and `BenchmarkLanternaConversion`. Compare only within a row.

| Step | A call, ns: without, with | A conversion | |
|---|--:|--:|---|
| The lean form, with inlining | 2,472, 2,023 | 1,622, 1,307 | Kept |
| The codec's loops as functions that call nothing | 2,023, 1,973 | 1,307, 1,257 | Kept |
| Every branch an `if` with an `else`, frames without marks, a reset by zones, and the slots below | 1,909, 1,734 | 1,220, 1,140 | Kept. Not timed apart; the search for marks fell from 5.5% of a profile to 1.3% |
| Inlining up to 150 instructions | 1,761, 1,734; again 1,480, 1,427 | 1,163, 1,140 | Kept, though it adds about 35 ms to a load |
| Up to 600, in place of 150 | 1,734, 1,710 | 1,140, 1,164 | 60 ms more to load |
| Remembering which pointer each slot of a frame holds (58ab7247) | 1,756, 1,734; again 1,471, 1,427 | 1,138, 1,140 | Removed: six bugs that we planted in it all passed the tests |
| Shorter ways for arguments and replies (e30fa8fb) | 1,808, 1,813 | 1,199, 1,248 | Removed |
| Marks for 512 bytes | 1,808, 1,797 | 1,199, 1,182 | |
| Clearing the arena in place of copying it | 1,808, 1,816 | 1,199, 1,218 | |
| **All that we kept,** twice | 2,375, 1,808; 1,735, 1,382 | 1,542, 1,199; 1,167, 861 | |

Reading wazero's machine code showed two things. A `br_if` to a label that others share becomes four instructions, since splitting the edge parts the branch from its comparison. And after an `if` with no `else` it forgets which bounds it has checked.

**The roofline** is about 0.65 µs, for native rules and a codec in machine code. What is left is flat: the guest 30%, records 23%, arguments and replies 7%, copying and the reset 12%, wazero's crossings 8%, and the host's own steps most of the rest.
In the guest, each new pointer still costs a check of five instructions with a taken branch, and Go passes everything through its frame. We estimated that a codec generated as WebAssembly would pay such a check for each number, and gain little, so we did not build it.

## Loading

| `BenchmarkLoad` on one core, three times each | Processor, ms | Allocated, MB |
|---|---|--:|
| Before | 829, 996, 711 | 79 |
| Now | 478, 517, 455 | 123 |

A vote also used to rewrite the module a second time, for 50 to 100 ms and 53 MB, only to screen it. `Program.Flaw` now gives that refusal, so such a module is started in the interpreter before it is refused. It is still never compiled.
A load is now five parts of about equal size: the meter, preparing the interpreter, interpreting the start, making the lean form, and compiling it.

An instance copied 357 pages of the image, in 0.9 to 1.0 ms. On Linux, a replica's instances now map one file in memory, in 0.14 ms. Their first call takes 24 µs and not 13.

Three voters and the load on 16 cores, at 60,000 calls a second on 100,000 accounts, one run each, with every answer checked:

| | The whole form alone | With the lean one |
|---|---|---|
| Submitted to active, s: v2, a bad version, v3 | 0.92, 1.04, 1.07 | 0.58, 0.51, 0.63 |
| The p99 meanwhile, ms | 33, 37, 38 | 31, 31, 31 |
| The writes' p99 in the two seconds in which the bad version begins to panic | 35 | 39 |
| A replica's memory at most, MiB | 732 | 1,128 |

A describer that does less reflection cut the start from 4.9 to 2.9 million fuel (76da0a23). That is under a tenth of a load. It changed every module's heap, and with it the code with which a hoarding command fails, so we took it out.

## What it costs

- **Memory.** The interpreter's code takes 60 MB for each module, and the collector's slack more, until the whole form is compiled. A replica with under 2 GiB compiles all at once.
- **More work in all.** The whole form is still compiled in the end. Tools that load a module compile both forms at once, which adds about a fifth.
- **A call that quits** took 7.4 to 8.2 µs where the whole form alone took 6.6. Goroutines, `recover`, a stack beyond 48 KiB, and more allocation than the SDK's loan all quit.
  So do `errors.Is` and `fmt` with a named type, which make an itab on the system stack. A build could take that from the loan, but we left modules exactly as 1.2.0 builds them. Maps, JSON, regular expressions, sorting and `math/big` stay lean.
- **Until the whole form is compiled,** such a call is 20 to 60 times slower: 3 ms for a panic, and 13 ms for all of a call's fuel. So a replica whose rules have finished such a call compiles their next version whole before it votes.
  The first version that does so on every call gets no such warning. [A review](reviews/guest.md) measured over a second of waiting, so rules that can assert an interface are now compiled whole at once.

## How it is checked

`TestALeanModuleQuitsOrEndsLikeTheWhole` generates modules of Go's shape that now and then break Go's habits. It compares the compiled lean form with the interpreted whole one: every call of the host with its fuel and memory, the end, and the marks, with exactly enough fuel and with too little.
It found fuel that was charged twice where paths meet. We planted 13 bugs in the translation, and four passed until the generator learned new oddities.
`TestTheEnginesAgreeOnCrowdedLeanModules` looks for wazero's own faults in the new shapes. It found none in 4,200 modules on amd64 and 700 under qemu's arm64, but did find a float constant without a type.

Our first lean Lanterna quit on every call. We had kept the path on which a function unwinds, so every panic seemed able to return, and fell into the middle of a loop.

# A sandbox whose limits are in the bytecode

**The problem.** Seven replicas run rules that nobody has vouched for, and must agree on every result, including
where a runaway command is cut off. A timer cannot decide that, and neither can an engine's own stack or fuel: they
differ between versions, processors, and wazero's compiler and interpreter.

**What we chose.** WebAssembly on wazero, which is pure Go, with our own rewriter (`internal/sandbox/meter`) that puts fuel,
stack depth, the memory limit and the bits of NaNs into the module. We wrote it by hand: wabin, the one library that
we could try, neither decodes instructions nor validates.

## Nothing survives a command

Without a reset, the fuel of 37% of allocating commands changed with the instance's history, and so did map order. A
replica restored from a snapshot would have forked. So a reset once a batch is not enough. Microseconds for one
command that stays off the heap, with a reset (spikes/sandbox at 7852344):

| Reset | µs |
|---|--:|
| A new instance | 2,073 |
| Copy all of memory | 182 |
| `madvise` (and it does not scale: 51,000 a second on four cores) | 16.8 |
| Stores mark a map of 256 B chunks, which the host scans | 2.8 |
| The same, with 4 KiB chunks | 1.28 |
| Stores test the mark, and add new 256 B chunks to a list | 1.23 |

The spike chose the list. We use a map of 1 KiB chunks: a mark is then one store with no branch and no call, and the
host scans only as far as the memory has grown. The scan takes about 0.1 µs of a Lanterna command.

## An access beyond `memory.size` traps after all

WebAssembly cannot shrink a memory, so the spike fixed it at 16 MiB and let `memory.grow` move a counter. Accesses
beyond the counter succeeded, which broke 32 assertions of the specification. A check of our own on every access
would have doubled the dearest thing that the engine does. But wazero takes whatever slice its allocator returns. So
the memory really grows, and a reset asks for one more page and hands back the image's length. That costs nothing
unless a command grew the memory. It leans on how wazero works, so the reset checks the size afterwards, and a surprise
is the host's trouble.

## Fuel

Fuel is charged for each run of code, and checked at function entries and loop heads. Checking in every block cost
0.75 µs against 0.64, and charging only at the checks overcounted Go 7 to 32 times (the spike).

**A failed call forfeits all its fuel.** A trap part of the way through a block leaves a count that depends on where
we charge. `FuzzRewrite` shows that both engines leave the same one, but with the forfeit nothing replicated rests on
it. Codes come from the module's counters. From the engine we take only that there was a trap, never which: we tell
it from a fault in the host by its type, and a fault is an error.

`BenchmarkHostile` gives the milliseconds that one command holds the host, with its reset, on a busy machine:

| The guest | Usually | On a new instance |
|---|--:|--:|
| Go that panics, recurses, hoards memory, collects, sleeps or spins | 0.03 to 0.5 | 0.1 to 1.1 |
| Calls the host for ever | 0.5 | 0.6 |
| An empty loop | 1.0 | 1.1 |
| Fills memory | 1.0 | 1.9 to 2.7 |
| Stores all over 16 MiB | 1.9 to 2.1 | 3.0 to 6.6 |
| Multiplies subnormal numbers | 3.2 to 3.7 | 3.2 |
| **Chases pointers through 16 MiB that it shuffled while starting** | **30 to 35** | **31 to 35** |

The last row misses our aim of 5 ms. Each load waits about 180 ns for the one before. We tried each simple cure, on that
guest (the median of 15 calls) and on Lanterna's dearest command, a `provision` of 32 accounts under v5:

| Change | The chase, ms | `provision`, as a share of its fuel |
|---|--:|--:|
| None | 31, and 30 again | 73% |
| 900,000 fuel | 27 | 81% |
| 150,000 fuel | 5.3 | 489% |
| A load costs 12, not 6 | 15 | 87% |
| A load costs 36 | 5.2 | 141% |
| The chase keeps to 4 MiB | 20 | |

Whatever comes near the aim fails honest rules, whose budget is already only about 0.2 ms of work. A load at 12 halves the time, but new prices would make
old logs replay differently, so they need a new host level. We did not build a charge for each distinct chunk that is read: only stores are marked now, and every
load would then need a mark too. So we changed nothing. The chase takes bytecode written for the purpose, by someone who may upgrade the rules, and the next upgrade removes it.

A load at 12 first seemed to meet the aim, at 4.1 to 5.7 ms. But the benchmark repeats one path, and half of it fitted in the cache. For the table we emptied the cache before each call.

Our first code for a Go guest that ran out of memory was `out_of_fuel`: the runtime spent the rest on printing every
goroutine. Now any failure after memory was denied is `out_of_memory`.

## We validate, not the engine

In the spike, 14 invalid modules became valid by being rewritten. Validating with wazero would mean compiling twice,
and would let its version decide what is refused. Our validator also yields the height of the operand stack, which
a frame is charged for. `FuzzDecode` checks that wazero accepts all that we accept, before and after rewriting.

The specification's suite, as it ships in wazero, gives the same on both engines:

| | 1.0 | 2.0 |
|---|--:|--:|
| Assertions that hold | 16,175 | 20,818 |
| Invalid or malformed modules refused | 1,646 | 2,865 |
| Modules run | 696 | 904 |
| Modules refused as outside our subset | 70 | 677 |
| Modules not run, since they import functions from others | 14 | 17 |
| Deviations | 4 | 1 |

- Outside the subset are SIMD, references, several tables, passive segments, the instructions that change a table,
  and imports of anything but functions. They keep state that a reset would miss, or Go has no use for them.
- Four deviations are functions with several results, which 1.0 forbids and 2.0 allows.
- One is a `br_table`, in code that cannot be reached, whose labels have different types. We refuse it, as 1.0 does.
- The suite does not notice a last difference. Code that is about to access memory out of bounds may trap a few
  instructions early ([the guest's speed](guest-speed.md)). The command fails either way.

## Limits on size were not enough

With only bytes, locals and nesting limited, one valid function of 300 KB took 23 s to compile, while the process grew
to 10 GB. It would have done so on every replica at once. wazero's time grows with the square of a function's
branches: 0.15 s for 2,000 in nested loops, and 2.1 s for 6,000. So the meter estimates that effort, and limits it for
each function and for the module. Lanterna takes a tenth of the limit, and a program with JSON, templates and regular
expressions a third. A module built to sit just under the limits can still take tens of seconds, off the command path.

# Making Go's WebAssembly faster

**The problem.** A Lanterna command has 5 µs in the whole machine. Its first run in the sandbox took 3.4 µs, of which
`perf` put 1.39 in the guest. An upgrade has 1 s, and loading a module took 1.1 s of processor time.

## A command

`BenchmarkLanternaCommand`, one step after another, on a shared machine where runs differ by about 5%:

| | Whole call, µs | In the guest, µs | Conversion, µs |
|---|--:|--:|--:|
| Metered, with marks shared between nearby stores | 3.40 | 1.39 | 2.54 |
| Go's jumps made direct (`straighten.go`) | 3.22 | 1.25 | 2.64 |
| One bounds check for a group of accesses (`access.go`) | 2.92 | 1.03 | 2.28 |
| Short copies and fills unrolled (`bulk.go`) | 2.80 | 1.03 | 2.11 |

**Our wrong guess** was that the table through which Go sends every jump was the main cost. It was a tenth. The
larger one was in wazero's code generator: each bounds check is a taken branch over its own exit sequence. wazero
omits a check that an earlier one covers, but only for the same value and a lower offset, and Go computes each
address afresh. So we address a group from one value, and probe its far end first.

Go clears and moves structs with `memory.fill` and `memory.copy`, which wazero turns into calls of `memmove`, several
for one fill. That time shows in the host, not the guest.

**What we left.**

- *Fuel in a local, spilled at calls.* With no fuel, no checks and no marks at all, a call took 2.65 to 2.77 µs against
  2.76 to 2.97. All the metering together is about 4%, so there was little to win.
- *Entering a function only where Go can resume it,* after a call. That gave 3% on a call and about 12% on loading.
  But the rewritten module would no longer mean the same as the original, on the strength of our reading of Go's runtime.

What remains is mostly the host's: decoding and encoding take more than the guest does.

These passes change what runs, so `FuzzRewrite` generates functions of Go's shape, with jumps into and out of loops and
accesses at the edges of chunks and of memory. It compares the rewritten module with the original, and the engines
with each other, and checks that every write left a mark.

## Loading

Lanterna is 1.4 MB of code in 1,579 functions, nearly all of it Go's runtime. wazero's compiler takes 83% of a load,
and its register allocator almost half of that.

| | Processor time, s |
|---|--:|
| The spike (spikes/sandbox at 7852344), compiling alone | 1.39 |
| `Load`: validate, rewrite, compile and start | 1.03 to 1.15 |
| The same with no metering | 0.85 to 0.89 |

None of the passes above moved it by more than the noise. We validate without the engine, drop code that cannot be
reached, keep data segments from the engine, and rewrite on four goroutines, since that 90 ms was the longest part that
did not spread over cores. With four workers a load takes 0.38 to 0.51 s. Seven at once took 0.72 to 1.39 s on 32 cores
that other work already kept busy, and we have no figure for an idle machine.

We did not stub out unused functions. Go puts every function in the table, and computes the index from values in
memory, so none can be proved unused. Later we [let the linker drop more](a-smaller-runtime.md).

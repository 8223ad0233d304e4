# A cheaper command

**The problem.** Once the machine uses every core, its limit is the processor time of one command, and about half of that was in the sandbox.
Decoding and encoding records as Protobuf took more than the rules did. Rules that use maps, `big.Int` and `fmt` cost four times as much as Lanterna's.

## What we changed

1. **Records are [packed](../internal/schema/packed.go).** There are no tags to compare, the lengths of numbers come before the numbers, and strings point into one copy of the record.
2. **A call crosses into the module once.** A [gate](../internal/sandbox/meter/gate.go) sets the fuel, the stack and the globals, which took a dozen calls to the engine. Starting a module uses gates too, so the tests of hostile modules go the way that commands do.
3. **A call's writes lie together.** A reset now copies two stretches, of 4.6 KB in all.
4. **Allocation moves a pointer.** The SDK lends the runtime 384 KiB of zeros, and Go's own allocator takes over when they run out.

These are microseconds in `BenchmarkCostInSandbox` and `BenchmarkCostOfAllocating`, with 300,000 accounts. The builds ran alternately, three times each, on one core of an otherwise idle machine.
The hashes of all answers and of all decoded records were the same in every run.

| Median (range) | Before | After |
|---|--:|--:|
| A command under v3 | 3.36 (3.34 to 4.43) | 2.37 (2.35 to 2.52) |
| A command during the rewrite, with its 0.8 conversions | 5.73 (5.66 to 6.91) | 3.70 (3.68 to 5.42) |
| A command on a pooled account, with up to 64 sessions | 9.97 (9.49 to 10.50) | 3.99 (3.98 to 4.29) |
| A conversion to v3 | 2.33 (2.30 to 2.86) | 1.39 (1.33 to 1.47) |
| Rules that use a map, `big.Int` and `fmt` | 14.5 (13.0 to 15.1) | 6.4 (6.4 to 7.3) |
| The same work by hand | 2.44 (2.41 to 2.55) | 2.23 (2.16 to 2.46) |

| A record after some traffic, in bytes | As Protobuf | Packed |
|---|--:|--:|
| Layout 1 | 322 | 285 |
| Layout 2 | 345 | 301 |
| Layout 3 | 350 | 303 |

**What it costs.** A field that is zero now takes half a byte or a byte, so a record of mostly empty fields grows.
A rehearsal turns both records back into Protobuf to compare their fields, which takes 1.8 µs where it took 0.9. The conversion beside it saves about as much.
Stored bytes and fuel changed. The host level is still 1, since nothing has been released, and the snapshot's format number rose so that an old one is refused and not misread.

## Two bugs on the way

**A wrong record no longer decodes.** With Protobuf, our miscomputed write still decoded, and was outvoted. Packed, it may be read before anyone disputes it, and the replica used to halt for good.
The host stores only what it has encoded itself, so such a record proves that this copy of the state is wrong. It now counts as a fork. `rotten-record.txtar` has one record that decodes and one that does not.

**A guest could have stopped every replica.** The prototype unpacked a missing record from the arena, trusting it to be zero. Rules that scribbled there would have made it look damaged, on all replicas at once.
Fuzzing had missed it, because no test's guest wrote to the unused arena. We found it by reading, and `TestAScribbledArenaIsNotDamage` and a hostile script now hold it.

## What gained nothing

A shared machine changes speed by half within a second. So builds took turns on one core every few milliseconds, and these are medians in nanoseconds, against the build beside them.

| Design | A command | A conversion | |
|---|--:|--:|---|
| Unpack a value's lists in one loop | 2,539 against 2,628 | 1,122 against 1,176 | Kept |
| The same for packing | 2,561 against 2,539 | 1,135 against 1,122 | |
| Mark writes in chunks of 512 bytes, and not 1,024 | 2,725 against 2,648 | 1,261 against 1,183 | |
| In chunks of 2,048 | 2,628 against 2,648 | 1,158 against 1,183 | The whole benchmark's phases moved both ways |
| Clear the arena, in place of copying its zeros | 2,636 against 2,648 | 1,261 against 1,183 | |
| Pack and unpack through `unsafe`, without bounds checks | 2,435 against 2,539 | 1,030 against 1,122 | See below |

The codec without bounds checks is in the history, as "Record a codec that reads the guest's memory through unchecked pointers".
In a whole machine with one worker it saved 5.9%, 2.3% and -0.4% in three noisy runs, and its 0.1 µs is about 2% of a command there. That is too little for trusting a hostile guest's memory to our arithmetic alone.

Earlier prototypes lost too. Records of fixed width were 22% larger. Removing all fuel charges, or inlining the whole tariff, saved 5% or less.
Code generated for each schema saved 7% of a command, and needs a compiler. Moving wazero's traps out of line saved about 8%, and needs a fork of wazero.

**What is left** of a command: about 45% is the guest, spread over the tariff's own functions, of which the largest takes 7%. Packing and unpacking take about 17%, and copying and the reset about 16%.

## Compiling beside commands

On busy cores, loading Lanterna with four compilers took about 25 ms to meter, 240 ms to compile, 8 ms to start, and 50 ms to make 16 instances.
An instance now copies only the pages of the image that are not zero, and takes 0.9 ms instead of 2.1.

We suspected that several compilers show in the waits when only four voters run, since then every one of them is needed for each answer.
So we ran the drill at 60,000 a second on 200,000 accounts, with four cores for each replica on an otherwise idle machine, three times each way.

| | Two compilers, as now | One, at a low priority |
|---|---|---|
| Seven voters: submitted to active, s | 0.89, 0.94, 1.36 | 1.33, 1.34, 1.37 |
| The writes' p99 in that window, ms | 39, 41, 75 | 32, 33, 35 |
| The leader's site cut off: submitted to active, s | 1.23, 1.36, 1.36 | 1.65, 1.67, 1.72 |
| The writes' p99 in that window, ms | 81, 81, 95 | 79, 81, 81 |
| In the window before, with nothing to compile | 79, 79, 79 | 77, 78, 79 |

Each row is sorted, and the largest figures come from the first round, in which the machine's host was busy.
With a site away, compiling adds about 2 ms either way, and one compiler costs 0.4 s. So we changed nothing.
A price change then misses its second, and we suspect staging, which sends three chunks in each of the longer round trips.

Several compilers at a low priority might give both the time and the waits. wazero starts their goroutines itself, and offers no way to reach their threads, so that needs a process of its own. We did not build it.

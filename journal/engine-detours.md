# Detours around the faults of wazero's compiler

## The problem

An independent review found two modules that wazero 1.12.0 compiles wrongly. On amd64 a `select` of floats gave a price of 1,500 for 1,600, and three replicas agreed on it. On arm64 a sum of remainders gave 9,148 for 231.
No later release was to be had. Our comparison of the engines had missed both, since its programs have four locals and no floats.

## What is wrong

We read the two lowerings and the register allocator, and then wrote a generator of modules with many live values (`crowded_test.go`). It found five more faults.

The allocator saves a value to the stack only where it is defined, and takes the machine code of one instruction for a straight line. When it reloads a value that a call in the same block has made "prefer" a register, it evicts whatever is there, even if other registers are free. So few live values can be enough.

| Instruction | Processor | Cause | Detour | Found by |
|---|---|---|---|---|
| `select` of floats, and so the meter's own canonical NaNs | amd64 | The conditional move is declared to define its target, and not to read it | Select the bits, as integers | The review |
| `rem_s`, `rem_u` | arm64 | One value is first the quotient and then the remainder, and is saved only after its last definition | `x - x/y*y`, with 1 for a signed divisor of -1 | The review |
| `copysign` | amd64 | A mask is changed in place, evicted, and reloaded as it first was | Masks on integers | Reading, then 10 of 14,000 modules |
| `convert_i64_u` | amd64 | It branches within itself, and a reload can fall on one path | Halve, convert as signed, double | Reading, then one in several hundred modules that dwell on it |
| `clz`, `ctz` | amd64 without BMI1 and LZCNT | The same | Set the last bit, and add one for zero | Reading, then 7 of 2,800 such modules under qemu |
| A branch on `0 < x&y`, or any other order | Both | It becomes a test of bits, with the operands the wrong way round. On arm64 that test also clears the carry, which breaks unsigned orders | Add zero to the `and`, unless the next instruction shows that no such comparison gets it | The generator |
| `i32.popcnt` | arm64 | It counts 64 bits, and a signed load has filled the upper 32 | Count as an i64 | The generator |

The causes are from reading. What was tested is that each detour alone mends a module that is wrong without it.
The last two need no pressure on registers. We tried five forms of `if a&b > 0` in Go on amd64, and none was compiled wrongly.

## Searching for more

Our first generator wrote large modules with even odds for every instruction. It missed the known fault of `select` in 1,000 modules. Now each module dwells on one instruction, among calls that take the same locals.
After the fault of `and`, half of the modules give their instruction operands that a compiler may merge with it. The fault of `clz` showed only once some unknown values were zero: 600 modules before that had passed, and we nearly dismissed it.

With the first six detours, the compiler and the interpreter agreed on 100,000 modules on amd64, and on 20,000 on arm64 under qemu.
With all seven and the present generator, they agreed on 84,000 on amd64, 16,800 on arm64 and 5,600 on an emulated Nehalem.

CI runs 700 modules, and 280 on each emulated processor. `TestTheEngineNeedsEachDetour` runs one module for each fault, with and without. To search further:

    go test ./internal/sandbox/meter -run Crowded -timeout 0 -first 1000000 -rounds 600

Seven faults in one compiler suggest an eighth. No real arm64 processor was used.

## Old logs

A wrong result is in the chain of hashes, and depends on every instruction of its function. So below level 4 the engine must get the very bytes that release 1.2.0 gave it, on arm64 too.
`TestThePlainCodeIsThatOfRelease120` holds those bytes, and `TestAMiscompiledResultReplaysAndEndsAtTheRaise` holds a chain that 1.2.0 computed. **An upgrade of wazero that mends these faults will break such replays**, and fail that test.

| Option | |
|---|---|
| Detours at every level | Logs with a wrong result stop replaying, and mixed clusters fork |
| Detours for versions that are activated at level 4 | No switch, but the active rules stay wrong after the raise, until someone thinks of installing them again |
| Compile again at the raise | Every replica stands still for 0.6 s with Lanterna, or needs a third way to warm a module |
| **Always compile with detours, and a twin without them when a lower level asks** | The raise finds its code ready. At level 3 a start or an upgrade compiles twice |

`Program.At` returns the twin, and the machine closes its instances whenever the level changes, by a raise or by a rewind. Conversions that were made ahead already depended on the level.
The interpreter runs the plain code, so a rehearsal that compares the engines checks the detours too.

A module may start, or describe itself, only thanks to a wrong result. At first we accepted that it would no longer load, but an independent review showed that twelve bytes make one, whose stored data then did not open.
Now such a version runs without detours at every level, since refusing it at the raise would halt every replica. From level 4 voters refuse to let one in (`Program.Flaw`). Below that they vote as release 1.2.0 does.

We ran three real voters on the review's module. Two of 1.2.0 and one of this release, then one of each, then three new ones all answered 1,500. After the raise they answered 1,600, and again after all three were killed and had replayed the log.

## Cost

| Lanterna v1, on one core of a busy amd64 host | Plain | With detours |
|---|--:|--:|
| A call, as the median of 1,500 alternating runs of 300 | 1,584 ns | 1,586 ns |
| The least of those | 1,499 ns | 1,504 ns |
| Loading, in processor time, three runs | 0.53 to 0.64 s | 0.56 to 0.61 s |

Rules that are mostly floats or remainders will pay more, and were not measured. Detours are the same on every processor, so that one machine tests them all.

A function of 500,000 `clz` took 1,567 MiB to compile with detours, and 207 MiB without. So a detour now counts as 16 values towards the [limit on a function](bugs/wide-calls-halt-every-replica.md). A version that exceeds it only so is interpreted from level 4 on.

# The sandbox's edge

**The problem.** In a saturated cluster, unpacking, packing and entering the sandbox took 2.4 µs a call, and the rules themselves 1.35. We wanted to halve the first, with the same results, fuel and stored bytes.

**We missed that for an ordinary call,** which gained about 2%. Long lists gained a third, and a conversion 12%. [Diameter's calls](what-diameter-costs.md) gained most.

## Method

The machine was busy, and its speed drifted by half. So all the builds of a comparison ran at once on one core, began each phase together, and read their thread's processor time. Within a run they then agree to about 1%. Compare only within a column.

## Where a call's time goes

| Share of a call in the sandbox | An ordinary call | A conversion |
|---|--:|--:|
| The rules' machine code | 27% | 24% |
| Unpacking and packing | 20% | 30% |
| Copying, most of it for the reset | 10% | 18% |
| Arguments and the reply | 6% | |
| The engine's crossings | 6% | 3% |
| The rest: the tape, marks, checks and the kernel's interrupts | 31% | 25% |

No function but the copy takes over 6%.

## What we kept

**A list of numbers takes one pass for each of its parts.** Each element used to take four calls, and a number of five bytes a loop with five branches.
Now one function reads all the elements' pairs, one their bytes, and one their words, each of which it takes from a single load.

| ns, three runs | Before | After |
|---|---|---|
| An ordinary call | 2,700, 2,434, 2,497 | 2,659, 2,461, 2,408 |
| `BenchmarkLongList`: 100 records in turn, changed | 4,590, 4,051, 4,126 | 3,358, 2,835, 2,849 |
| The same, only read | 3,473, 3,995, 3,979 | 2,170, 2,457, 2,196 |
| One busy record, whose list is recalled | 1,241, 1,323, 1,285 | 1,254, 1,266, 1,269 |
| A record of 2.7 KB, with 90 elements that hold text | 5,700, 6,821, 7,218 | 5,533, 6,325, 6,868 |
| One of 2.3 KB, all numbers. These runs did not overlap well | 5,997, 13,512, 12,841 | 6,587, 4,327, 6,184 |

`TestTheCodecIsThatOfRelease120` still gives its hash, and `FuzzFlatLists` holds the new loops to the general ones. Once, we also ran the old package beside the new on 400,000 records of 20,000 random types, with damage, scribbled memory, recalled lists and too little fuel or arena. Bytes, memory, fuel and errors were equal.

**Lanterna converts in place.** `r := layout2{layout1: *old}` made Go clear the record twice and copy it three times. Filling a named result, and appending where it used to insert, took a conversion from 1,741, 1,601 and 1,851 ns to 1,527, 1,440 and 1,617.
Two more copies lie in `sdk.From`, since a conversion returns its record by value. Removing them needs another signature.

## What could not pay

Before building each idea we measured its bound, with a build that simply left the work out and so was unsafe. Each was a line or two, and has no commit. These are single runs.

| Left out or changed | A call, ns | A conversion |
|---|--:|--:|
| Nothing | 2,482 | 1,403 |
| Every mark that the lean form sets for a store, at about 20 instructions each | 2,437 | 1,382 |
| Resetting the arena's spare capacity, which the host never wrote | 2,454 | 1,373 |
| Marks for 512 bytes, [again](lean-modules.md) | 2,467 | 1,427 |
| Inlining up to 500 instructions, again | 2,492 | 1,408 |

Clearing the arena in place of copying it gained under 1% in two runs, for the third time, and now on an AMD processor. A reset copies 6.6 KB, of which 2.2 had changed.

These we judged from the profile and the machine code, and did not build:

- **A codec for each layout, in WebAssembly.** wazero checks each address that depends on a length with six instructions and a taken branch. We counted about 23 instructions for a number, and the Go loop takes about 20.
- **The same in machine code** is the only design that we know to be several times faster, [as before](designs-that-lost.md). It would take about 17% off a call in the sandbox, or 7% of the state machine, and would be a second security boundary on one kind of processor.
- **Repacking only what changed.** Most calls change a number in the record and in each short list, and a number's length moves all that follows. What stays is the text, at 2% of a call, and finding that out needs a copy.
- **Fewer crossings.** A call makes three, at 2% each. Deferring a `Put` until the call returns would need a copy of the record as it then was.

What is left is about ten thousand instructions, by our estimate, spread over some fifty functions. [A guided build](a-guided-build.md) takes up to 4% off that.

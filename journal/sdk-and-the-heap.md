# Keeping ordinary Go off the heap

**The problem.** The same charge cost 1.2 µs with values and 17 µs with pointers, slices and a map
(spikes/sandbox at 7852344). An author should get the first figure without thinking about it.

**What we chose.**

- `Get` returns a pointer into an arena that the host fills, so a record is never allocated, or copied in the guest.
  A missing record is an empty one, not nil, so creating a record takes the same path.
- The host gives every slice room for 8 more elements, so `append` finds space.
- A method returns its reply by value, into a variable that was allocated before the image was taken.
- A slice that starts as nil has no room, and Go gives no way to hook `append`. That is the one place where an author
  must know something: `sdk.Slice[T](n)`. We could have passed in a reply to fill, with room in its slices, but a plain
  `return Reply{...}, nil` reads better, and most replies hold no slice.

`TestTheNaturalWayStaysOffTheHeap` has the guest's own runtime count its objects, with a control that allocates one.

**Code that does allocate.** Every call starts from one image, so whatever the runtime does lazily it does in every
call. The SDK does that work once, before the image: it grows the stack, and allocates from each size class up to 2 KiB.

| One call | Cold | Warmed |
|---|--:|--:|
| Three allocations, of 320 to 1,040 bytes | 46,600 fuel | 4,850 fuel |
| A 12 KiB stack frame | 59,600 fuel | 2,580 fuel |
| A map of four strings, and some appends | 37,804 fuel | 37,808 fuel |

The last row was our first test, and nearly made us delete the warm-up. Building the description had already warmed
the small classes that it used.

We expected Go's trivial allocator (`GODEBUG=sbrk=1`, set by the linker) to win, since nothing is ever freed. It lost on
that last row: 41,533 fuel and 8.9 µs, against 37,808 and 8.5 µs.

Later we gave the runtime [an allocator that only moves a pointer](a-cheaper-command.md), which did win.

The collector is off. A collection costs 0.7 to 1.5 million fuel (spikes/sandbox at 7852344), which is a whole command's
allowance, and the reset frees everything anyway.

**Reflection, not a generator.** The SDK describes the types by reflection, once, at start. We feared for the time to
compile, which counts against the second that a price change may take. The SDK leaves out `fmt`, `os` and
`encoding/json`, and Go's runtime is nearly all that remains:

| Module | Size | Load, on 4 cores |
|---|--:|--:|
| No SDK (`internal/sandbox/testdata/raw`) | 1.82 MB | 321 ms |
| `sdk/example` | 1.98 MB | 314 ms |
| Lanterna v3 | 2.37 MB | 399 ms |

Each is the mean of four loads on a busy machine, so the first two do not differ.

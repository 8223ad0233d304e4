# The host encodes, and the guest sees plain structs

**The problem.** A command may cost 5 µs in all, and a conversion 3 µs, on records of 300 bytes. Each must parse
a record and write it back. Go that allocates ran 12 times slower as WebAssembly than natively, and 20 times slower
once metered and reset (spikes/sandbox at 7852344). We also wanted rules to be ordinary structs, with no generator.

**The options.** Times are for one whole call through the sandbox, with its reset, on one 2.3 GHz core. Our call
decodes a record, adds 1 to a field and encodes it. The records average 304 bytes and about 80 values, and their
numbers vary in length.

| Where the codec runs | Time | Fuel | |
|---|--:|--:|---|
| Nowhere: the bytes pass through | 0.52 µs | 874 | The floor |
| **In the host, from the module's description** | **2.4 µs** | **2,000** | Chosen |
| In the guest, written by hand as a generator would write it | 6.7 µs | 33,000 to 42,000 | No heap and no checks, and still over the whole budget |
| In the guest, with `encoding/json` | 51 µs | 99,000 | spikes/sandbox at 7852344, on its own record |

The first three are medians of three runs. The hand-written codec was for this comparison only, and we did not keep it.

We did not measure storing the guest's structs as they lie in memory. It needs no codec, but a record would then
depend on one compiler's padding, and a small number would take 8 bytes, 30 million times over.

**Why the host.** It is three times cheaper, net of the floor. The host needs the types anyway, to turn JSON into commands,
so adding each field's offset costs little. And since the host writes every stored byte, a module cannot store a record
that does not parse. The price is that the host follows pointers chosen by a stranger. `schema.Guest` checks each one,
and pays fuel before it walks a slice, because slices that overlap can describe 4096³ values in 96 KiB.

**Making it fast.** `BenchmarkGuestRoundTrip` times the codec alone, on the same records.

| | Decode and encode |
|---|--:|
| A flat plan of fields, with `encoding/binary`'s varints | 2.27 µs |
| The same, with varints of up to 8 bytes read and written as one word, with no branch | 1.70 µs |

We had guessed at under 1 µs, from 2 to 4 ns a value. It is nearer 10 ns each way. We think that the first version lost
its time to mispredicted loops, but we had no counters to confirm it. A third of what remains is the bit shuffling
of varints. A format of fixed widths would save that, and would give up small records and Protobuf's tools.

Lanterna's records have fewer numbers and more strings. The codec takes about 1.1 µs of its 2.8 µs command
(a profile of `BenchmarkLanternaCommand`), and its conversion takes 2.1 µs in all. A pooled account is the weak
spot: every command decodes and encodes the whole record, and one of 3 KB took 10.5 µs.

**The description is JSON.** It is read once for each version, so its speed does not matter, and any language can
write it as a string constant. The host keeps the module's own bytes and never encodes them again, so no change in a
JSON library can alter replicated state.

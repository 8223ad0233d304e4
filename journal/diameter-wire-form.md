# Diameter messages stay in their wire form

**The problem.** A profile of the gateway at 20,000 commands a second gave a third of its time to reading and writing messages. go-diameter makes several objects for each AVP: 104 allocations for a request and its answer.
[An earlier decoder of our own](diameter.md#its-highest-rate) had gained only 5%, because it still built the library's values.

**So now nothing is built.** The sieve already walked every AVP, to drop those that nobody reads. It now checks lengths too, and what it keeps is read in place. An answer is written straight into its bytes.
That removes the dictionary and the second pass. The sieve is the only code that sees a peer's lengths. A fuzz test requires that it and go-diameter find the same messages malformed, and give the same bytes for the rest.
Half a million inputs found no difference. Erlang's client, freeDiameter and Wireshark accept the answers as before.

All figures are from a busy machine.

| | Before | After |
|---|--:|--:|
| `BenchmarkTranslation`, three runs | 14.2 to 19.9 µs, 104 allocations | 3.7 to 5.0 µs, 18 allocations |
| Gateway's cores at 25,000 commands a second, sharing three cores with a voter and the load | 0.76 | 0.59 |
| At 20,000 a second, on 16 cores | 1.22 | 1.15 |

The last two rows are single runs, and include cheaper system calls on the peers' sockets and the client's own gains.

**We wanted a gateway that is several times cheaper, and got only a codec that is.** At these rates the kernel takes 45%, much of it to wake and park threads, since each finds only a few requests to do. More cores make that worse.
We considered changing the number of threads with the load. It would save cores only while they are idle, and meet a burst with too few, so we did not build it.

At 140,000 commands a second through one gateway and one voter, neither the old nor the new kept up, and the drill's generator ran late too. No process used more than three cores. We did not find the limit.

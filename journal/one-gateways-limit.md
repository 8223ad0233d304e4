# One gateway's limit

**The problem.** One Diameter gateway [fell behind at 140,000 commands a second](diameter-wire-form.md), though no process used more than three cores.

These are single runs of the drill with `--voters 1 --via gy --lean` and 200 clients, on a busy machine of 32 cores. Each row adds to the last.

| | Answers a second | p99 |
|---|--:|--:|
| Before | 65,000 to 75,000 | 6 s, and growing |
| The drill's lanes keep off a link's lock | 72,000 to 82,000 | The same |
| `Client.Now` takes no lock | 118,000 | 0.3 s after two seconds, and growing |
| Once 2,048 requests wait, each answer gets a goroutine | All 140,000 | 56 ms, and 36 after the first two seconds |

The first change is the drill's, and we had guessed that it was the whole cause. It only put the generator back on time.

The replica then had just 300 commands waiting, and answered in 3 ms. The backlog lay behind the one goroutine on which the Go client hears answers.
That ran for 42% of the time. An execution trace showed it queueing for the client's lock, behind the four goroutines that read requests, to learn the time for each answer.
Without the lock it is bound by translating, at about 7 µs an answer. A goroutine for each costs a waking, so a gateway that keeps up does without.

## What each way in costs

One voter on two cores took 20,000 commands a second from 200 clients, once each. Nearly every command travelled alone.

| Processor µs a command | Replica | Gateway | Load |
|---|--:|--:|--:|
| Go client | 50 | | 43 |
| HTTP/2, with the drill's minimal client | 53 | | 42 |
| Diameter, with a tenth over HTTP/2 | 37 | 31 | 35 |
| gRPC's `Call` | 88 | | 100 |

**Single gRPC calls cost most, and we gained nothing there.** Our handler is 6% of the replica's profile. The library's reader and writer take 28% each, and its goroutine for the call 16% more.
Serving `Call` from our own HTTP/2 code might bring it to HTTP's cost, but a connection carries the other methods too. Callers who need the rate have `Stream`.

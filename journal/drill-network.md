# Three sites on one machine

**The problem.** The waits that matter are 20 to 50 ms, and most of that is distance. A command crosses between sites up to four times, so an error
of 1 ms in each crossing is a fifth of the answer. The kernel can delay packets exactly, but needs root and Linux, and the drill must run on a laptop.

**So each link is a TCP proxy.** `BenchmarkRoundTrip` measures by how much a round trip of 10 ms is exceeded.

| Timer | Machine | Median | p99 |
|---|---|--:|--:|
| `timerfd` | Nearly idle | 137 µs | 328 µs |
| `timerfd` | Load average 100 | 292 µs | 8.6 ms |
| `time.Sleep` | Load average 100 | 818 µs | 8.7 ms |

On Linux, Go's own timers wait in `epoll`, in whole milliseconds (spikes/log at 7852344). The last two rows also show that no timer helps on a machine
with no core to spare. Other systems use `time.Sleep`, which we have compiled for macOS and not measured.

The proxies run in a process of their own, away from the drill's collector. They stand only between sites, unless a fault isolates a single replica.

**A cut link holds its bytes and does not drop them.** Dropping bytes from a TLS stream would break the connection at the moment of healing,
which real packet loss does not. Holding them is what TCP's retransmission amounts to. It is kinder in one way: there is no backed-off timer to wait for.

**Nothing is left behind.** A signal on a parent's death exists only on Linux, and removes no files. So everything that the drill starts, compilers
too, joins one process group. A small process outside that group waits for a pipe from the drill to close, kills the group and removes the folder.
After SIGINT or SIGKILL in mid-load, all was gone in 0.13 s.

**A disk to rewind to** is copied while its replica is stopped with SIGSTOP, which gives what a crash at that instant would have left. Copying the disk that
`init` wrote would be simpler, but it holds no accounts, and so would be little different from a wipe.

## Five thousand clients

With 3,000 clients, killing every replica took the drill to its limit of 20,000 open files, and it printed "no answers" for minutes. There were three causes.
A client keeps four connections and opens seven in a search. A link holds four files for each connection, all in one process. And a link whose
`accept` failed once stopped accepting for good, in silence.

We could have split the clients among processes, as on separate machines. That would have cost the exact comparison of times between all clients, and a gateway that
holds thousands of clients has the same problem anyway. So the client has `MaxConnections`, which the drill lowers only when its clients would not fit.
The links have no such reason to stay together, and are spread over as many processes as their worst case needs.

In one run of `workloads/crowd.json` on a very busy machine, the drill held 10,070 files before the fault, 15,013 at most, and 10,076 fifteen seconds after the replicas had caught up.
No link process held more than 5,134. Every command was answered.

# What Diameter costs

**The problem.** Through Diameter, the worst window of a rewrite had [69 to 99 ms](the-cost-of-level-5.md), and we want it within 10 ms of the Go client's. Release 1.4.0 had made its calls 23% dearer, and keeping 32 traces in place of 256 won back a third of that. But an account must not forget sooner.

`BenchmarkCostOfCreditControl` showed more than the cluster had. With half of the calls on a Zipf law, a call took 14 to 16 µs in the sandbox, where an ordinary one took 3.5.
Unpacking lists was about 40% of it. A busy account has 512 traces of four fields, and the codec recalls only eight lists, while hundreds of accounts are that busy. The notes were already bytes, and did not show.

## In the replica

All the builds ran at once on one core of a busy machine, with 200,000 accounts. Their answers were equal.

| | µs a call, three runs | Fuel |
|---|---|--:|
| Before | 13.6, 14.8, 15.1 | 29,046 |
| [Tighter loops for lists](the-sandboxs-edge.md), by themselves | 11.8, 12.8, 12.3 | 29,046 |
| Traces as bytes, by themselves | 9.4, 10.8, 9.0 | 27,288 |
| Both | 8.9, 10.4, 8.8 | 27,288 |
| Also searching four traces at a step, and a cheaper `sdk.Slice`, which saved about 1,000 fuel each | 8.8, 9.8, 8.5 | 25,491 |

**Traces are now 17 bytes each, in one field,** which the host only copies. An account remembers exactly what it did, and the model is unchanged. The very busiest records grew by about 1%, since a small number no longer takes fewer bytes.
The price is that an export shows them as base64. The layouts keep their numbers, since no release has stored these types. The tighter loops stay, because they serve all rules, and those that a cluster already holds.

The costliest request fell from 985,002 fuel to 978,167. One test's request had been just over the limit, and now fitted. It was made dearer, and expects what it did.

We did not enlarge the codec's memory of lists. It would need megabytes for each worker, and a key's calls move between workers.

## In the gateway

A profile of a gateway that was behind showed two things.

| | Share of its time | Cure | Gain by itself |
|---|--:|---|---|
| Searching the list of AVPs, half of it for repeats | 11% | One pass notes which codes occur twice, and only those are searched for | `BenchmarkTranslation`, two builds sharing a core: 20.2, 20.0 and 22.4 µs, against 18.3, 18.2 and 19.9 |
| Growing the stack of [a new goroutine for each answer](one-gateways-limit.md) | 14% | Standing helpers take the answers | Not timed. It matters only once 2,048 requests wait |

## In a cluster

Seven voters shared a separate quiet machine of 32 cores, with `rewrite-5m.json` cut to a million accounts and 20 s. The runs took turns. The later commit has other changes too, so this is not the gain of the above alone.

| Three runs | Worst window, ms | p50, ms | Replicas' cores |
|---|---|---|---|
| Diameter, at ac087f2e. The host took cores from its first run | 194, 84, 68 | 49, 29, 28 | 16.8, 16.8, 17.0 |
| Diameter, at adda1050 | **48, 48, 52** | 25, 23, 25 | 15.4, 15.7, 16.1 |
| The Go client, at adda1050 | 31, 31, 31 | 17, 17, 17 | 13.3, 13.6, 14.0 |

**So Diameter is 17 to 21 ms over the Go client, and misses its target.** It is 7 to 8 ms over in the calm window, and 9 to 14 in that of the price change.

In the worst window, a call spent 5 to 6 ms more in the replicas than the Go client's did: 0.7 in gathering, 1.9 in ordering, 2.0 in waiting for the machine and executing, and 1.0 for the majority.
Executing still takes twice as long, and busy accounts' calls run one after another. We did not time the gateway's part. Two guesses remain to be tried: that its one connection keeps the pause which replicas ask of each client,
and that all of a site's Diameter calls go to one voter, which then waits longest when it compiles or sweeps.

# A replica in parts

**The problem.** `Replica` had 121 fields and 148 methods in 28 files. Its 18 embedded structs had no methods of their own, so any file could change any field.
Whether there was a state was told by comparing a pointer with nil, in 25 places. Every new control was one more patch on that type.

**What we did.** Each idea is now a package with its own type: `loop`, `wire`, `members`, `order`, `apply`, `upgrade`, `state` and, afterwards, [`govern`](governor.md).
Imports point one way among them. `apply` yields the released batches as an iterator, and `stream.go` hands each one to the parts that read it.
The state's life is a `state.Phase`: empty, fetching, loading, live or halted.

**How we knew that nothing changed.** A seed decides every packet and delay in the simulator, so any change of order shows in its log.
We compared the logs of 40 seeds, 6 fleets and every story before and after the split (70bfe5a). All 24,200 lines were the same. No story or seed was edited.

**Choices.**

- A batch used to point at the parcels that waited for it. It now carries their numbers, and the intake looks them up. That costs a binary search for each parcel, and lets `apply` know nothing of `order`.
- The proposed layout had no `upgrade`, `loop` or `wire`. Compiling and voting need both the intake and the executed catalog, so they sit above those. The other two are what all parts share.
- The clock went with `order`, since the leader's stamp is the only thing that rests on it.
- Snapshots, trimming and forks are three types in one package. Each can end the state or hold it up, so as packages they would have needed callbacks in both directions.

**What is left.** A role (`voting` or `observing`) still embeds the whole `Replica`, since it is wiring too. Most parts are tested only through the simulator.

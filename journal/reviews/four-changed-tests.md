# Four changes to tests that had no review

A model that wrote none of them read each change, and ran the earlier form.

| Commit | Finding | Now |
|---|---|---|
| 85c87be1 | Weaker: an operator's commands were no longer sent through a follower. That form does fail, but not for them: they ran first and second. The simulator's jitter let a client's ping overtake its own link's backlog, which TCP cannot do | Both doors are tested, with no jitter, and the same assertions |
| 3ae865b0 | Weaker: a revocation that failed, or left out its alarm, was repeated | One revocation must succeed and warn. [The product is fixed](../bugs/revoke-omits-its-alarm-after-a-stall.md) |
| 801f58a4 | Weaker: the trial of nine voters lost a third of its rate, and its site came back under load. After four minutes the years' audit resent no key, not even a fresh one | The trial has its rate again, over the longer time, and the site stays away to the end. The workload is as it was. The audit resends every key under four minutes old |
| 5631d23a | The planted bug is still caught, now in every run. What is lost is evidence that the random search finds it, which took 641 seeds where the usual search has 300 | Left as it is. No product behaviour lost its test |

## The drill's blind spots

- With `--timeout` it passed whatever share of commands ran out of time. Now over 1% is a violation, unless no majority served.
- `least_served` left out windows with no answer. They now count as 0.
- It listed five violations of each kind, so 23 of the soak's were never read. It lists a thousand.

# Four times the peak

At 6f13989 one goroutine limited a full-size replica to about 150,000 commands a second in a rewrite. We changed [the state machine](using-every-core.md),
[the sandbox](a-cheaper-command.md), [the front door](front-door.md) and [the controls](governor.md) at once. This page is about measuring them together.
The results are in [the earlier figures](earlier-figures.md).

## How we measured

Five sets of ten machines ran side by side, since a run with its opening and checking takes 5 to 13 minutes. That bought many kinds of run, and few repeats of each.
The sets differed more than many of our changes did, so only the highest rate, which old and new ran alternately on the same machines, shows a gain.

## What we saw

- **The old code does not hold its best rate.** It reached 186,000 to 213,000 answers a second, and fell to about 110,000 as the load went on rising.
  The new code answered all of 450,000 on one set, so we have not found its limit there.
- **The host now sets the limit, more than any goroutine.** At 240,000 a second the goroutine that commits was 44% busy on a machine whose host took nothing, 79% where it took 0.7 cores, and 91% at 1.35.
  Waking workers in three other ways gained 0 to 8% for up to a core, and we dropped them.
- **More headroom did not lower the worst window at 60,000.** We had expected that it would. The two runs had 84 and 64 ms, and a control on the first one's machines had 43.
  An earlier run on cold keys had 43 ms with a rewrite of 50 s (bc1b04d), and those over HTTP and Diameter had 39 and 45.
  So the target can be met, but we cannot say how much of a miss is the host's and how much the sweep's. Alternating with 6f13989 at this rate would tell.
- **At 120,000 the worst window came after the rewrite.** During it, windows stayed within 58 ms.
- **HTTP callers stay with a stalled replica.** One host stood still outside the rewrite, and they waited up to 2.2 s.
- **Memory is level over half an hour.** In 31 minutes of 60,000 calls a second with keys, a replica held 13.5 to 13.8 GiB and 16.8 million receipts (8f18268).
  All 112 million answers were right. Two stalls of about a second caused 8,195 refusals, and there were three elections.

## The other runs

| Run | What happened |
|---|---|
| `peak-30m.json` at 45e51b2 | A worst window of 473 ms |
| `peak-30m.json` at a6b95cd, the first time | Windows of over 2 s. One machine of the load resent 3.5% of its packets, and its host took much of its time. The run that met the target was on other machines |
| `site-loss-30m.json` at 45e51b2 | A gap of 882 ms, and 144 ms while degraded |
| `site-loss-30m.json` at a6b95cd, the first time | A gap of 758 ms, and caught up in 21 s. Two machines were lost during the check, so it is unchecked |
| `rewrite-30m.json`, seed 32, the first time | The rewrite took 67 s. The checker's machine was lost, so it is unchecked |
| `rewrite-30m.json`, seed 33 | The rewrite took 45 s, and the longest wait was 211 ms. Four replicas' machines were lost before the check ended, so it has no windows and is unchecked. The headline therefore has two runs, and not three |
| `failover-30m.json` | We froze the leader late, and so for 0.3 s in place of 5. That fault is unmeasured |

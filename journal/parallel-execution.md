# Executing on several cores

One goroutine applied a Lanterna command in 4.5 to 5 µs and converted a record in about 3. That caps a replica near
200,000 commands a second, and near 100,000 if a record is swept for each. We want 500,000 of each, which leaves 2 µs
for the pair. **We did not get there.** With six workers and quiet cores, a command takes about 2 µs and the pair 4 to 5.

This page records the first design. The sweep has since [left the workers](converting-ahead.md), and the rest was [reshaped into blocks](using-every-core.md).

## What we kept

Only the rules know which records a command touches, so we guess, and check the guess.
Calls and a sweep step's conversions are dealt into *strands* by their probable key. Workers *attempt* each strand in order
on a *draft* of the table, which notes every read and write. Close behind them, one goroutine goes through the commands in
order. It adopts an attempt whose reads are still the latest, and otherwise runs the command itself. Receipts, the chain and
the undo log are made there, by the code that one worker uses too. The table does not change until the end of the *run*.

A hot account's commands share a strand and see each other's writes, so they do not conflict. A transfer's second account
may. In the standard mix, fewer than one task in a thousand was run again.

A run takes about a thousand tasks, across batches and sweep steps. A step's stretch of the table is planned ahead. If an earlier
command in the run adds, removes or converts a record in that stretch, the run ends there and the step is planned again.

## Figures

`BenchmarkWorkers`, with a batch each millisecond, on six pinned cores of a shared virtual machine.
Each figure is µs of wall time for a command, with the process's CPU time in brackets. "Standard" sends half of the commands
by a Zipf law and 2% to one pooled account. "Hot" sends 30% there. The sweep converts one record for each command, and the
migration has just begun, so most commands convert their own record as well.

**On idle cores,** with a million accounts. One worker ran six times, the others twice. Two and four workers were measured at 315fba6, when workers still spun.

| Keys | Batch | 1 worker | 2 | 4 | 6 |
|---|--:|---|---|---|---|
| standard | 60 | 4.9–7.6 (6.3–10.1) | 5.3–5.6 (6.4–7.6) | 4.8–5.2 (5.8–6.3) | 5.3–6.0 (6.3–7.0) |
| standard | 120 | 4.7–7.6 (5.3–8.2) | 4.0–4.6 (8.0–8.5) | 4.3–4.4 (10.7–11.4) | 3.6–4.6 (8.3–10.7) |
| standard | 250 | 4.3–7.2 (4.4–7.8) | 3.3–3.4 (6.4–6.6) | 3.0 (8.5–8.9) | 2.7–3.2 (8.3–10.0) |
| standard | 500 | 4.5–7.3 (4.7–7.7) | 3.1 (5.8) | 1.9–2.5 (5.9–7.8) | 2.1–2.4 (7.4–8.4) |
| standard, sweep | 60 | 11.0–15.4 (12.4–16.5) | 10.1–12.3 (16.1–19.0) | 8.2–10.1 (17.8–22.0) | 11.3–12.0 (20.4–21.0) |
| standard, sweep | 120 | 10.1–11.4 (10.2–11.4) | 7.4–8.1 (12.9–14.1) | 7.0–7.2 (18.0–19.3) | 6.6–7.1 (17.2–17.9) |
| standard, sweep | 250 | 9.9–12.4 (10.0–12.4) | 6.7–7.1 (11.6–12.5) | 4.8–5.6 (13.2–16.2) | 5.2–5.5 (16.0–16.6) |
| standard, sweep | 500 | 9.7–10.1 (9.8–10.1) | 6.1–6.6 (11.0–11.9) | 4.8–5.2 (13.7–15.6) | 5.0–5.1 (15.7–17.6) |

**On cores that other work was using,** from not at all to fully, with 3 million accounts: five runs, and six for six workers.
Workers that get no core gain nothing, and still cost CPU time. These ranges say more about the neighbours than about the code.

| Keys | Batch | 1 worker | 2 | 4 | 6 |
|---|--:|---|---|---|---|
| uniform | 60 | 5.9–10.1 (6.0–10.5) | 5.7–7.7 (5.8–9.4) | 5.3–7.3 (6.5–8.5) | 5.3–8.8 (6.4–8.6) |
| uniform | 120 | 5.7–8.4 (5.2–8.1) | 5.2–6.6 (5.3–10.4) | 3.9–6.4 (7.9–11.3) | 3.3–8.8 (7.4–10.5) |
| uniform | 250 | 4.9–8.8 (4.7–8.9) | 4.5–5.5 (4.7–9.9) | 3.0–5.5 (7.2–10.2) | 2.1–7.6 (6.7–10.4) |
| uniform | 500 | 4.8–8.4 (4.8–8.5) | 4.1–4.9 (4.9–9.2) | 3.2–4.4 (6.4–9.5) | 1.5–6.1 (5.5–9.9) |
| standard | 60 | 5.1–9.7 (5.4–9.5) | 5.3–8.4 (5.5–9.9) | 5.8–8.2 (6.8–9.7) | 4.8–11.6 (5.7–9.6) |
| standard | 120 | 5.4–8.1 (5.1–7.9) | 5.2–6.9 (5.0–9.7) | 4.5–7.0 (8.4–10.9) | 3.0–10.2 (7.2–11.0) |
| standard | 250 | 4.8–8.6 (4.8–8.2) | 4.2–8.3 (4.5–9.3) | 3.2–6.3 (5.8–9.3) | 2.1–8.4 (6.8–9.7) |
| standard | 500 | 5.0–8.7 (5.0–8.8) | 3.9–6.1 (4.7–8.7) | 2.8–5.4 (6.7–8.6) | 1.7–8.6 (6.1–9.9) |
| hot | 60 | 9.1–11.7 (9.8–11.3) | 6.6–10.8 (6.9–11.7) | 6.6–11.1 (7.3–11.4) | 6.1–14.0 (6.9–11.0) |
| hot | 120 | 8.5–11.4 (6.6–11.1) | 6.2–8.9 (6.3–13.4) | 7.1–9.0 (8.6–14.2) | 5.4–13.7 (9.6–11.9) |
| hot | 250 | 6.3–9.8 (6.4–9.8) | 6.0–8.4 (6.0–13.0) | 6.8–9.2 (8.1–14.5) | 4.7–11.5 (8.5–11.1) |
| hot | 500 | 7.0–11.8 (6.8–10.2) | 6.1–8.0 (6.1–13.2) | 6.3–8.1 (8.7–13.7) | 4.8–11.4 (6.8–12.4) |
| uniform, sweep | 60 | 15.2–21.8 (15.8–18.0) | 12.4–16.0 (12.3–22.0) | 13.1–18.1 (16.1–26.1) | 10.4–22.0 (17.6–23.9) |
| uniform, sweep | 120 | 12.1–22.8 (11.8–19.1) | 10.3–12.7 (11.7–21.7) | 9.1–16.1 (17.4–23.6) | 6.4–23.4 (15.5–23.6) |
| uniform, sweep | 250 | 12.3–23.4 (11.8–18.9) | 11.8–12.8 (12.1–21.3) | 8.3–15.0 (15.3–22.1) | 4.6–20.0 (13.7–21.9) |
| uniform, sweep | 500 | 12.7–23.0 (12.3–18.7) | 12.2–14.0 (12.7–22.7) | 8.6–12.6 (15.3–21.4) | 5.4–20.4 (15.7–19.6) |
| standard, sweep | 60 | 16.3–29.4 (15.1–18.1) | 13.5–17.1 (14.4–21.3) | 12.8–19.8 (16.8–23.7) | 10.0–20.9 (15.2–21.8) |
| standard, sweep | 120 | 11.8–28.5 (11.5–16.7) | 9.9–14.9 (13.9–20.2) | 9.1–16.4 (15.9–21.3) | 5.8–18.4 (13.8–21.6) |
| standard, sweep | 250 | 10.9–20.3 (10.6–16.1) | 9.3–10.9 (12.2–18.2) | 6.6–14.5 (13.0–20.2) | 3.9–15.1 (11.9–18.5) |
| standard, sweep | 500 | 10.3–15.8 (10.1–15.8) | 7.7–13.5 (11.5–17.4) | 5.0–11.6 (13.5–20.8) | 3.4–20.6 (11.6–18.8) |
| hot, sweep | 60 | 16.2–28.5 (14.0–17.5) | 14.5–18.6 (17.3–22.0) | 9.8–19.4 (16.9–23.8) | 9.8–22.7 (14.9–21.9) |
| hot, sweep | 120 | 11.0–18.9 (10.8–19.0) | 9.7–16.3 (14.2–21.5) | 6.6–15.0 (14.2–22.5) | 9.2–19.3 (13.1–20.9) |
| hot, sweep | 250 | 11.2–22.7 (10.8–19.1) | 10.4–15.9 (14.8–19.2) | 5.9–13.6 (13.1–20.4) | 7.1–16.2 (15.5–21.3) |
| hot, sweep | 500 | 10.1–19.1 (10.1–18.9) | 9.7–16.3 (14.8–18.7) | 5.7–10.8 (12.7–18.6) | 7.1–15.7 (14.5–20.2) |

**Catching up** (`-catching-up`) hands over 17 batches of 60 at once. In two runs on busy cores, one worker took 5.5 µs
and six took 2.6–6.8. With a sweep it was 13.2–18.1 against 5.5–9.8.

**With one worker,** drafts cost a little. Sharing one core with the baseline commit, twice, `BenchmarkRewrite5m` found
commands 0 to 3% slower, and conversions 10 to 12%.

## What we tried

| Option | Result |
|---|---|
| Attempt, then complete, with a barrier between (0b9c543) | Replaced in 315fba6. Standard, batches of 500, four workers: 2.7–3.1 µs, against 1.9–2.5 when they overlap. With a sweep, 5.9–6.0 against 4.8–5.2 |
| A run for each batch, cut at each sweep step (0b9c543) | Replaced in 548c43a. A batch with a step woke the workers up to six times, and its halves were often too small to share |
| Storing a draft on all workers, by partition (0b9c543) | Removed in 5f378f0. With a sweep it took 0.63–0.77 µs a command, against 0.56–0.62 on one goroutine. It also needed a lock in the page pool |
| Workers that spin for 30,000 turns before they sleep (0b9c543) | Removed in bd9048b. About 8% of the CPU time, and the next run seldom came that soon |
| Workers that never sleep (the same constant, a hundred times larger) | The fastest: 2.8 µs in batches of 120. But 20 µs of CPU a command, where seven replicas may share a machine |
| One more worker for each 40, 64 or 100 tasks | Batches of 120 with a sweep took 6.6–7.1, 7.7–12.6 and 10.7–12.8 µs; one worker took 10.1–11.4. We kept 40. A batch of 60 calls stays on one goroutine |
| Restoring a snapshot on several cores | Not built. One goroutine restores 3 million accounts (971 MB) from memory in 0.9–1.6 s, which suggests 10 to 16 s of the 120 allowed for 30 million |

## Wrong guesses

- **That waking a worker costs about 10 µs.** On idle cores the first one started after 50 to 65 µs, and the fifth after 270.
  On cores that were a third busy, one in ten took over 1.3 ms. So nobody waits for a worker to come.
- **That writing the table would be the serial bottleneck.** Once workers have done the hashing, it is 0.25 µs of a command.
- **That the work would only move.** It grows by half or more. We suspect cold caches after each sleep, and records that
  cross between cores, but this machine has no counters to show it.

## Where the limit is

For each command and its swept record, on six workers, about 1 µs is on one goroutine with the others asleep: planning
0.1, scanning for the sweep 0.2, dealing 0.1 and storing 0.5–0.6 (twice that while conversions on touch force compactions). Completing takes 0.9–1.1 more, beside the attempts.
And the pair costs 8 to 10 µs of CPU even on one worker, so 500,000 of each would fill four or five cores with no overhead at all.
The next gains are cheaper tasks, and attempting one run while the last is stored.

A hot pooled account gains little. Its commands depend on each other, and its record is large: with 30% of the commands, its strand alone takes about 4 µs for each command of the batch.

## How we know that it changes nothing

`internal/proof/replay` replays one history on 1, 2, 4 and 8 workers, with rewinds and restores, also under the race detector.
`TestWorkersChangeNothing` does so with stuck records and steps that run out of fuel, and compares the failures reported.
Other tests fill the state and halt in the middle of a run. The simulator uses one worker, which starts no goroutine.

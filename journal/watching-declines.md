# Watching declines after an upgrade

**The problem.** A version that declined every charge passed its probation, which counted only failures. One that panicked for 1% of the accounts
passed four times in five, since 1% of the calls is just what was allowed.

## What is compared

Each method's share of declined calls, and of failed ones, against the version before. One share of all calls would move with the mix of methods,
and a charge is only a fifth of Lanterna's calls. The state therefore counts always, and not only on probation: 20 bytes for each method.

## The limits

We ran the first 500,000 calls of each workload through Lanterna's model, on at most 500,000 accounts, and upgraded after every 5,000 calls: 1,808 upgrades.
The clients had one name, two, or one each, by turns. Windows overlap, and many workloads share a mix, so these are not independent trials.
A rush switches, at the very call of the upgrade, to a population in which half or all of the accounts began nearly empty. The defects are applied to the model's answers.

    go test ./internal/proof/replay -v -run TestTheUsualLimitsOnTheWorkloads -probation.calls 500000

| Rollbacks, if declines may go this part of the way to 100% | 25% | 50% | 75% | **90%** |
|---|--:|--:|--:|--:|
| v2, or v3 | 0 | 0 | 0 | 0 |
| v2, as half the accounts run empty | 1,343 | 7 | 0 | 0 |
| v2, as all do | 1,808 | 1,721 | 664 | 20 |
| Every charge is declined | 1,808 | 1,808 | 1,808 | 1,808 |

Those 20 are all in `national`. Our first choice was 75%, with 20 calls for chance. At 90% with 8, rules that decline everything get the same 81 calls.
The price is that rules which decline 85% of the charges stay. So this limit now serves only after a change of layout.

| Rollbacks, if this share of a method's calls may fail | 0.1% | **0.2%** | 0.3% | 0.5% |
|---|--:|--:|--:|--:|
| All calls of 1% of the accounts fail | 1,808 | 1,808 | 1,808 | 1,749 |
| Only their charges do | 1,579 | 1,406 | 1,154 | 677 |
| One call in 997 does, as in the drill's `bad`, which should stay | 2 | 0 | 0 | 0 |

The cohort's charges are about 19 of a probation's 10,000 calls, which is too few to be sure. We kept that length, since scripts and operators rely on it.

## A second opinion

No limit on the share separates rules that decline half the charges from a rush: the first go 47% of the way, and at 50% a rush already rolls back 7 to 1,721 upgrades.

| Way to tell them apart | Trouble |
|---|---|
| Count only reasons that the version before never gave | A wrong price gives the usual reason, and a first rush gives a new one. Not built |
| Have the workers run every declined call under both versions | A draft would depend on whether the probation still runs, and on more keys. Not built |
| **Once the share has gone a quarter of the way, run 64 declined calls under the previous rules, in their turn** | It needs the same layouts, and misses rules that spoil records |

Rules that decline half of the charges now go back in 1,906 of 1,906 modelled upgrades; a workload had been added meanwhile. With Lanterna's real v1 and v2, a rush of half the accounts rolled back 0 of 642, and one of all of them 0 of 642.
The 13 calls for chance and the 64 opinions keep the 81 calls that rules which decline everything got before.

Nothing runs twice until declines rise. Then each block with an opinion starts an instance, which took 0.8 ms at the median and 1.6 at worst, on a busy core. It is closed with the block, so no program has a new lifetime.
After an acquittal the method's calls must double, so a rush that lasts a whole probation gets 448 opinions. We did not measure the tail of waits during one.

## The verdicts

These are the verdicts on the calls of every workload in [workloads](../workloads). The two rushes under the same layout run Lanterna's rules, and the rest its model.

| The new version | Layout | Failed its probation |
|---|---|--:|
| Is sound | Either | 0 of 1,906 |
| Is sound, and half of the accounts run empty at that moment | Same | 0 of 642 |
| | New | 0 of 1,906 |
| Is sound, and all of them do | Same | 0 of 642 |
| | New | 20 of 1,906 |
| Declines every charge | Either | 1,906 of 1,906 |
| Declines half of them | Same | 1,906 of 1,906 |
| Fails every call of 1% of the accounts | Either | 1,906 of 1,906 |
| Fails only their charges | Either | 1,488 of 1,906 |
| Fails one call in a thousand | Either | 0 of 1,906 |

    go test ./internal/proof/replay -v -timeout 30m -run 'TestTheUsualLimitsOnTheWorkloads|TestARush' -probation.calls 500000

## One caller

A decline needs no bug: anyone can name an account that does not exist. We weighed these, and built only the last:

| Rule | Trouble |
|---|---|
| Count everyone | Any caller can undo any upgrade |
| Cap what one caller adds | A sole gateway is one caller |
| Hash callers into groups, and leave out the worst | Two gateways that share a group hide every jump |
| **The jump must remain without any one caller, except the main caller of the version before** | Two names together can force it |

The main caller comes from a majority vote over the calls that ended ok, which takes eight bytes, and which bad calls cannot win. The first eight other callers
get a group each, and later ones are hashed. So a caller is always wholly in one group, and a few gateways never share one.

At first the calls that remained had to pass the whole test by themselves. With two gateways that halves the evidence, and the cohort was missed in 5 of the
first 770 upgrades. Now they need only be more than two calls over the limit, and it was missed in none.

The old limit of 100 failures still counts everyone. It needs rules that a caller can make fail.

## The cost

A worker hashes the caller's name. Accept adds to one method's counts, and each batch copies all the counts into memory that its undo log uses again.
No call gets a turn for it. In a profile of 1.5 million calls of `BenchmarkMachine` on three workers, outside a probation, accept had 25 samples and the counting had none.
A sample is 7 ns a call. We did not measure it on many cores.

## The audit

The audit promised that rules return at the failure that is one too many, and at no other call. Its faulty rules now went back after 14 failures and not 101,
which it reported as a violation. Its strict upgrades now announce the two methods that they break on purpose, and its checker is unchanged.
The episode `jump` covers upgrades that announce nothing.

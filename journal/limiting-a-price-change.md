# Limiting a price change

## The problem

In a trial as a carrier, voice was made ten times too dear. The rehearsal showed it, but its outcome was `warned`, as for any new price, so `--yes` went ahead. Probation passed too.

## What to limit

A prototype measured both choices on Lanterna's mixed traffic:

| Upgrade | Net flow of all money | Flow of `charge` |
|---|--:|--:|
| Voice ten times dearer | 1.7% | 679% |
| The honest v2 | 9% | 10% |

Top-ups dominate the sum, so it ranks the two the wrong way round. Each method is therefore limited alone. The plan already had each method's flows, so the check is in the client, and works with voters of release 1.4.0.

## The default

The prototype used 30%. That fails honest upgrades whose traffic is of one kind. These are the largest changes in RULES.md's prices:

| Upgrade | Price | Change |
|---|---|--:|
| v1 to v2 | SMS, off peak | -25% |
| v1 to v4 | Data in Europe | -53% |
| v4 back to v3 | Data in Europe | +67% |
| v6 to v7 | `text-month` | -33% |

A limit of 100% or more could never catch a price that has lost a digit, which is -90%. So the default lies between 67 and 90, and is 75. It also catches a doubled price.
A limit by factor, such as three times either way, would be symmetric, but `--max-effect 30` would then block a cut of 25%, which nobody expects.

## What must not trip it

- **A handful of calls.** One call whose bundle runs out sooner can change a rare method's flow by any percentage. So the default needs 20 calls that differ. An operator who sets a lower limit has asked for strictness, and gets no such allowance. One who raises it keeps it, or raising the limit for one method would trip it for another.
- **Flows that cancel.** A method that pays both in and out, or a transfer, has a net flow near zero, and a fee of 1% would be an unbounded change. So voters now also report the gross flow, which is the base of the percentage. It is in no digest, and without it the net flow is used.

## What it costs

The upgrade that corrects a tenfold price is itself a change of 90%, and is blocked until the limit is raised. `rollback` is not rehearsed, so the quick way out stays open.
A method that was free has no base, and needs `--force`.

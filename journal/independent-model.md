# A model of Lanterna that shares nothing with its rules

**The problem.** A drill checks every answer, in histories of about 60 million commands over 30 million accounts.
A checker that imported the rules would repeat their mistakes, and one that kept 300-byte records would need 9 GB
before the first command.

**What we chose.** We wrote `examples/lanterna/model` from `RULES.md` alone, without reading the rules' code. It is shaped
differently on purpose: money is in billionths in every layout, and bundles sit in a fixed place for each offer.

- A provisioned account is a pointer to its `provision` command until it is first written. The subscriber's strings are
  never stored, since no method changes them.
- An account is converted when it is next loaded, with the time of the activation that it missed. The replicas are lazy
  too, so the two could share a mistake. A test therefore compares the model with one whose accounts are all rewritten
  at each activation.
- A command changes a copy, which is stored only if the command ends `ok`.

**Measured** with `BenchmarkApply`, once, on 4 cores of a busy machine, with 30 million accounts:

| | Heap for each account | Time for each command |
|---|--:|--:|
| Just provisioned | 19 bytes | |
| After 20 million uniform writes | 199 bytes | 2.4 µs, with making up the command |

We built no other design, so there is nothing to compare these with.

**What it cannot do.** `Audit` checks from replies alone that no money was made or lost, but it cannot add up charges:
no reply says what a provisioned account had already spent. Only the ledger checks those.

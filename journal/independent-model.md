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

## Credit control

`credit_control` was added the same way: from its section of `RULES.md`, by someone who had not read its code.
An account points to its sessions instead of holding a slice. That keeps a written account in the allocator's 320-byte class,
where a slice would have needed 352. `BenchmarkApply` shows the same heap as before (54.5 bytes for each account after
3 million commands). Three alternating runs on a busy machine took 1.8 to 2.7 µs for each command before, and 2.0 to 2.7 µs after.

**Nothing disagreed,** in the first edition of the section. `TestCreditControlAgreesWithTheModel`,
in `internal/proof/replay`, duplicates, delays and drops requests,
abandons sessions, fills accounts to their limits and upgrades in mid-session. It compares the whole account after every request.
Its own seed and 40 others, 1.9 million commands in all, gave no difference between the rules and the model.

To see whether that means anything, we put 22 slips into the model, one at a time: limits and times off by one, shifts that wrap,
and steps left out. The test caught 21. The other reported a request's last refusal instead of its first, which cannot be seen,
since a request that is granted nothing has the same refusal throughout. The first generator never filled a pooled account,
because a tenth of its sessions shared three ids. The test's list of states that it must meet showed that.

**Where the text was ambiguous.** The rules had read each the same way.

| The text | Our reading |
|---|---|
| An event "ignores" `used`, but every command checks it | An event with a negative `used` is declined |
| An event "ignores" `session` and `number`, but a bad variant adds them | They decide whether an event fails |
| `usage` makes room when an account holds "as many as it may" | Or more, as the credit-control section says |

**Where the text promised more than its steps give.** Agreement cannot find these, since both sides follow the steps.
We found them by reading, and reproduced the first two on the model.

- "All that it has granted stays covered." A request that arrived after a higher number released the reservation that the higher one had made,
  and reserved only what the late one wanted. We changed the step: an overtaken request now releases nothing, unless the session is closed.
- "No number is charged twice." An account remembers four closed sessions. Once a session is forgotten, a copy of its initial request
  opens it again, and copies of its updates are charged again. Only a kept receipt prevents that, as the page now says.
- "A session's data costs `whole` of the sum of its octets" is true of kilobytes, but not of money: layout 1 rounds up each request's cost.
  The page now speaks of kilobytes.

## Former groups, far overtaking and a changing `kept`

The model followed these additions to `RULES.md` from the page alone, again without reading the rules' code. The generator now also makes
entries with a `former` group, parts on both sides of the last single one, reports overtaken by more than 64 numbers, and events whose `kept` rises and falls.

**Nothing disagreed,** on the test's own seed or on 20 others, which came to 1.2 million commands. Of 22 slips put into the model's new steps, the test caught 19 at first.
The other three were at the edges of an event's `life`. The generator now meets those edges on purpose, and the test catches all 22.

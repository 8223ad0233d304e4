# What a rehearsal compares

## The problem

An independent review got `passed` for four upgrades that nobody would want:

| The next rules | Why it passed |
|---|---|
| Credit 100 times the amount, in a method that replies with nothing | Only replies were compared. Totals were compared only across the conversion, and no call is part of that |
| Decline every call | A changed answer was listed, but was not even a warning. Probation counts a decline as healthy |
| Forget one field of every element of a list | A list counted as one field, which changed and was not emptied |
| Are sound, but take the turn of a scheduled tariff | Nobody looked at the schedule |

## Comparing writes

| Option | Why or why not |
|---|---|
| Compare each call's hash of its writes, which the replay already has | Free. But every write differs across a change of layout, and a hash names no field |
| Compare the two versions' records once, at the end | A later call can cover a wrong write up, as when a session gives back what it held. It cannot say which method did it |
| Keep every call's writes from the first replay | The rules choose how much memory that takes |
| **Replay both versions once more, in lockstep** | It doubles the replay, and keeps only one call's writes. The timed replay stays as it was, and so do its cost figures and its digest |

Only the last was built. Across a change of layout, the record that the active rules leave is converted, and compared with the one that the next rules leave.
We feared noise from that. But for Lanterna's v3, which keeps v2's prices in a finer unit, none of 895 calls left another record, while v2 and v5 showed 115 of 1,000 and 209 of 895.

A difference in a record lasts, so every later call on that record differs too. How far a call *moves* a total does not carry over like that, so it points to the method at fault.

## What blocks

A wrong price cannot be told from a new one, so both only warn, and `passed` now means that nothing differed. A limit on how far a total may move was rejected: any figure would block some honest tariff, and pass some mistake.

A method is broken if over half of its calls would newly be declined or fail. There is no least number of calls, since the first upgrade on a development cluster has three.
That alone misses a method that is usually declined and would now always be, so it is also broken if under half of its `ok` calls stay so. That needs 20 of them, or one unlucky call among thousands of declines would block.
Removing a method that is in use now takes `--force`. It was a warning, on the ground that it may be meant, but so may anything that `--force` is for.

Calls that are lost to one large batch block, since a busy cluster soon has 1,000 more. Those lost to a restart only warn: an idle cluster would never get its 1,000, and operators would learn to pass `--force`.

## Inside lists

Pairing elements by position reports nonsense once a conversion sorts a list, or drops its first element. So each place in a list is taken as a column of its values that are not zero, and is emptied if it gets shorter.
That also warns when elements are dropped. It cannot see a value that is forgotten while its field is renamed, if some other new field gets a value.

## A voided schedule

The state machine is unchanged, since a failed probation must be able to void a schedule, and so must an operator in a hurry. The plan blocks, and the command line looks again just before it activates or rolls back.
A schedule that is made between that look and the command, one round trip later, is still voided, with the alarm as before. `Client.Upgrade` looks only if asked to, as it rehearses only if asked to.

## Beside release 1.2.0

Adding the new findings to the digest would make a mixed cluster report a disagreement. They have a digest of their own, which is compared among the replicas that give one.

An earlier command line judges the accounts itself, and skips what it does not know. Refusing all its rehearsals would stop honest upgrades during a roll. So a replica refuses one only if it would be blocked, or if the writes differ and no answer shows it.
On three real replicas, one of this release and two of 1.2.0, the digests agreed with and without a change of layout. The earlier command line was refused for the hundredfold credit and for the declines, and passed for unchanged rules.

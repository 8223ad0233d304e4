# A successor is known by its name

**The problem.** An application that moves to a new name must keep its idempotency keys, or [a resend runs twice](bugs/resend-under-a-new-name-runs-again.md).

| Option | Result |
|---|---|
| `revoke OLD --successor NEW`, kept in the state | Not built. Applications move before the revocation, so the link would come too late. An override or a restore could lose it |
| Look for a receipt under each earlier name too | Not built. It misses a late copy under the old name, and instances that move one at a time |
| Revoke one certificate, and keep the name | Not built. Commands carry only a name, so the machine could not refuse the old key's at one index |
| Put the link in the name, as in `shop+2` | Chosen. It needs no state and no order of steps, and credentials are still issued offline |

**The roll.** Release 1.3.0 admits any name that the authority has signed, and would keep a successor's keys apart. So a successor's certificate lists its permissions under a scheme which that release ignores, and this one refuses its calls below level 5.
An operator's permissions follow from its role, and cannot be hidden so. That is why only callers have successors. A caller named `maria+2` can still finish a file that the operator `maria` began.

**The price.** A thief's receipts count against its victim's successor until they expire, and a key that the thief has used is taken. A revoked name's receipts can never be dropped early.

# What a key is owed

## The problem

A replay paid each key its gap at the end, unless the key matched one of seven doubts. An independent test (a model) found five ways past that list in an hour, and most of them underpaid in silence.
The search only asserted that nobody was paid twice. We added a second one, whose oracle is each customer's balance plus all that was paid out, through closed accounts, moved balances, late totals, timers that nobody runs, pruned starts and restores.
It asserts that the overcharge equals the refunds plus the amounts in doubt. The old code failed 69 of its 80 seeds, about half of them by refusing a refund at `--until-index`. The new code passed 2,000.

## Telling a lost gap from a low price

The gap at the end is the overcharge only if none of it has left the key. But a gap also falls when a wrong price was too low.

| Design | Verdict |
|---|---|
| Compare replies | Nearly every reply has the balance in it. It is used only where the wrong rules delete or empty a key |
| Doubt a key that is deleted or emptied | It misses a withdrawal of half, or of all above some floor |
| Doubt any fall after the wrong version | It misses an account that is closed during that version |
| When a gap falls, run the call again under the other rules on the real entries | Chosen. That gives the effect of the prices, and the rest has left the key |

A grant of Lanterna's fixes its price, and its total rounds, so both would look like losses. We therefore try a refund just before the call, with the rules' own `adjust`. If it comes through whole, the money had no part in the fall.

We had guessed that this would be enough. On the test with 192 subscribers, of whom 30% have low balances, it put 35 keys in doubt, where there had been 2. Nearly all had run dry, so the other course paid for usage that the real one had booked as `overrun`.
One would have waited for 1,894,450 because of 85. So a fall also passes if some field of the real entry has grown by that amount, which a payout never does. That left 4 in doubt. The two new ones had been granted fewer units, which is another service.
That test of fields is a heuristic. Rules that keep no note of what went unpaid get a doubt.
Rules that count what a card has paid [get none, wrongly](bugs/replay-takes-a-payment-by-card-for-a-shortfall.md).

Doubt spreads by the same means: the call runs again with the real entries of the keys in doubt, and any key whose bytes then differ is in doubt too. That needs no totals, so it follows a voucher.
Where the rules have no total yet, each numeric field stands in for one. Doubting every key that such rules touched twice would have made the usual advice, to add the total with the fix, useless.

`BenchmarkReplay` on 4 cores of a machine at a load of over 300 ran 204,000 and 259,000 calls a second before, and 203,000 and 184,000 after. That is too noisy for more than a bound of about a third.

## Steps that are still to run

We could have refused all refunds while any step of a wrong version is outstanding. One held timer would then stop every refund. Instead the replay reads the whole real state once at the end, and doubts the keys whose steps would differ.

## Parts of a version

A replay from `--from-index` took off any refund of its version, even one for earlier calls. Now a refund for a part names its span. A later replay takes it off only if that lies within its own, takes the next turn if it ended earlier, and otherwise doubts the key.
Refunds from before the archive cannot be seen at all, so such a replay tries each of its own on the real state.

After a restore into the wrong version, the old archive's part must be paid first. Separate names for the two parts would allow either order, but are safe only if every replay agrees on where the restore was.
The state keeps only its last 32 landmarks, outside the digest, so the names could change, and a refund would then be paid twice. We kept the order.

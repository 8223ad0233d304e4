# Pools of cover

Five fixes to the way in which a Diameter report finds its cover each caused another bug, since each added a special case. This time we wrote down what must hold, searched for histories that break it, and changed the mechanism until none did.

**What must hold,** for a network that stays within its grants and reports in time:

1. Nothing is granted twice, whatever other sessions take of what is free.
2. Every unit is paid for once.
3. A rating group pays no money while the bundle has units, but for those that an unrelated group holds.
4. No more is reserved than the grants that may still be reported on.

**The search.** `TestShortHistoriesKeepTheirCover` makes sessions of up to 15 requests. Grants and reports name any overlapping sets of services, go through either release's gateway, and arrive in any order, while grants expire and the peak begins.
The network knows which grant each second was used under, and the four points are checked after every request. CI runs 1,500 histories of each kind, and `-histories` sets how many. 200,000 passed, and before this change each kind failed within 20. Since rule 8, about one in 9,000 histories of an upgrade meets [an open bug](bugs/joined-session-bills-on-another-groups-terms.md).
It counts seconds, and [another search](bugs/kilobyte-in-pieces.md) counts octets. It leaves out [two things that the earlier gateway hides](bugs/mixed-gateways-bill-a-bundle-in-money.md), and checks point 3 only for entries that are filed under their true group.

**The mechanism** is the ten rules at the head of `tariff/cover.go`.

| Before | Now |
|---|---|
| A draw was a loan only in a "mixed" group | Every draw is a loan |
| A loan stood until its lender expired | It is forgiven as far as the rest of the pool could never repay it |
| Ended reservations stayed, cut and merged, to make up for loans | They repay the lender, and go |
| Three cases said whom an entry may borrow from | It borrows from its whole pool, if it can have meant another grant. If it may have overshot its own, the lender keeps a margin |
| Bought units were paid for, whoever held the bundle | They change places with the pool's bundled units |
| A report looked in a "former" group under four conditions, and ended what it found | While that can matter, a session's groups are one pool. Only a grant's own name ends it |

**What failed.** At first an entry with a live grant of its own still could not borrow from older ones. The search broke that within 100 histories: a network that does not wait for an answer goes on using the shared grant.
Simply lifting the bar would let a service that overruns its grant take its neighbour's cover, hence [the margin](#overshoots) (`TestAServiceThatOverrunsItsGrantLeavesALaterOneCovered`).

**Cost.**

- Within a pool, the first to report gets the bundle. A service that was granted bundled units may then pay what its neighbour had set aside. It pays [no more than that neighbour would have](bugs/exchange-bills-a-bundled-grant-at-the-world-price.md).
- Cover that moves keeps its money, and its new holder gets the mean price.
- The rest of the other gateway's grant [is no longer released](bugs/idle-report-leaves-a-stale-grant.md). So that it takes no new grant's place, an account that is not pooled may hold 64 reservations during the upgrade, and so may a pooled account's session.
- An account has one more field, `joined`.
- For fuel, see [the longest request](bugs/longest-request-runs-out-of-fuel.md).

## Overshoots

At first the account refilled a lender at once, on the lender's terms, if the borrower might have overshot. That [used cheap terms again and again](bugs/an-overshoot-is-billed-on-a-neighbours-terms.md), and [did nothing on an empty account](bugs/an-overshoot-lets-a-top-up-be-granted-twice.md).
The search had no overshoots. Three more kinds of network now overshoot and roam, between top-ups. Each failed with the refill, and 36,000 such histories pass with rules 6 and 7:

- The gateway marks a part that is one service, with a rating group too. Two such parts share nothing, so there an overshoot is certain, and borrows nothing.
- Elsewhere the entry borrows, and the lender keeps a *margin*: the price of what it is owed. A margin counts against what is available even when the balance lacks it, and it buys nothing.

**What failed.** A margin only on the reservation that gave to the overshoot. That one's own report then borrowed from a third, and the margin ended or expired first. So doubt belongs to the pool.
Those histories lost no requests, and had no usage without a grant. [Both](bugs/after-a-lost-request-an-overshoot-takes-its-neighbours-terms.md) [hid bugs](bugs/joined-usage-with-no-grant-lets-money-be-granted-twice.md), and four more kinds of network now have them.

**What no rule can tell apart.** A part does not list its services, so in each row the rules get the same commands. A and B are grants of 100 s to lists of services.

| Report | One history | The other | The rules |
|---|---|---|---|
| 150 s under A's name, after the price rose | The lists overlap, and 50 s are due on B's terms | A overshot, and 50 s cost the new price | They give B's terms once, and keep a margin |
| 150 s for one service | It is in both lists, so 150 s of cover are spent | It is only in A, and B may still use 100 s | They keep no margin |

In the second row a margin would be safer. But every report on a shared grant looks like that, so all such usage would be set aside again after it was paid for, and networks that keep to their grants would get 4012 with money left (`TestAGrantThatAServiceUsedUpHoldsNothingMore`).
Both rows have an expected-failure test: `TestAListThatOvershootsLeavesItsNeighbourItsTerms` and `TestAHiddenOvershootLeavesItsNeighbourCovered`. Passing on the lists would settle them, but an entry has no room to grow.

**Cost.** A reservation has one more field. Where services really share a grant and also have their own, margins hold money that nobody will use, until the lender is repaid, ends or expires.
A margin is at the price of the session's last request, so it falls short if the price rises before the lender reports.

## Attack

An independent tester ran about 7,000 random sessions on real processes against the first form of these rules, and an upgrade with kills and pauses, all clean. Directed cases showed four new bugs: [a top-up granted twice](bugs/an-overshoot-lets-a-top-up-be-granted-twice.md), [a neighbour's terms](bugs/an-overshoot-is-billed-on-a-neighbours-terms.md), [too little fuel](bugs/longest-request-runs-out-of-fuel.md) and [4010 in the upgrade](bugs/pooled-session-gets-4010-in-the-upgrade.md). Another tester attacked the corrections: about 3,500 random sessions were clean, but directed cases and a search for fuel showed six more bugs, which those four entries describe. Rollback, and the expiry of loans in real time, were not tried.

A third tester attacked the fixes of those six, and showed five bugs, whose entries say what is still open: [a late overshoot](bugs/a-late-overshoot-takes-the-next-grants-terms.md), [another single service's terms](bugs/a-single-service-takes-another-singles-terms.md), [a needless margin](bugs/a-service-within-its-grant-leaves-a-margin.md), [an exchange that raises the bill](bugs/exchange-bills-a-bundled-grant-at-the-world-price.md) and [4010 at the earlier gateway](bugs/old-gateway-gets-4010-beside-moved-rating-groups.md).

After the fixes of those five, and of [an overtaken overshoot](bugs/an-overshoot-takes-an-overtaken-reports-cover.md), 80,000 histories of each kind were searched. Nineteen failed, all in an upgrade, and the same seeds had failed before.
The fixes add up to 18,000 fuel to the long requests of the tests, and 17,000 more to an overtaken one whose session has 32 ended grants. The search for the costliest request was not repeated.

## Why the pools stay

Each of three attacks found bugs that the rules of d98291b did not have, and some are still open. A third tester ran every known case on both, on real processes.

| | The pools | d98291b |
|---|---|---|
| Money is granted twice, though every service keeps to its grant and uses the later gateway | No case known | After an overtaken joint report, and after an earlier gateway's joint grant |
| A bundle is billed in money, with no fault and no change of zone | No case known, but while an unused grant holds it | Whenever services that shared its rest go on apart |
| Too much is charged | Three cases, each with a change of zone | Not in those cases |
| 4012 comes early, for up to 300 s | Also from margins, and from the earlier gateway's grants | Less often |
| 4010 in the upgrade, for a pooled account with over 128 services | Yes | No |

We kept the pools, since the earlier wrong answers take less to meet. They refuse more often, above all in the upgrade from release 1.1.0.

# One quota for each name

**The problem.** Lanterna granted any quota that was asked for, overlapping or not, and guessed afterwards which one a report meant. [Pools of cover](pools-of-cover.md) made the guess as good as we could:
555 lines of loans, margins and exchanges. Each fix still bred the next, and release 1.2.0 listed eighteen known issues of that kind. Several had a proof that no fix existed, since two histories gave the rules the same commands and needed different answers.
All those proofs had one premise: that the overlapping grants had been made. RFC 8506, section 5.1.2, leaves a quota's scope to the server.

A review of the rules also found three losses that no list had:

- A minute that was granted abroad held 720,000, and cost 90,000 if its report named no network. The rules took the lower of the two prices on purpose, but a missing AVP means home.
- One entry that could not be rated discarded the usage of the whole request.
- An entry that asked in a closed session got success and no units.

**The decision.** A quota belongs to a session and a name, which is a rating group or one service of it. A request for an overlapping name, or for a list of services, is refused. A grant fixes its unit and price, and the rest of a report is excess.
[RULES.md](../examples/lanterna/RULES.md#a-request-of-a-session) has the steps.

## Options

| Option | Result |
|---|---|
| Go on mending the guess | Five fixes in a row had each caused a bug, and the costliest request had reached 956,000 of 1,000,000 fuel |
| Send the rules every list's members | Not built. It tells which grants overlap, but not which of two a service used. It needs a new layout |
| Refuse the overlap | Chosen. A prototype removed 809 lines and added 246, and passed 90,000 random histories |
| Refuse lists in the gateway alone, and take any `part` for one service | Not built. Release 1.2.0's gateway, or any other caller, could still have got overlapping grants |
| A new layout without the unused fields | Not built. It rewrites every account, and cannot be rolled back |

## What changed from the prototype

- **A restated grant shortens the answer's validity.** The prototype restated a grant that had over 150 s left, as valid for 150 s. But a gateway that answers late counts on a reservation lasting twice its validity.
  Now `valid_for` falls to half of what is left, so a grant can be restated until its last minute.
- **Release comes before payment,** so excess can use the bundled units that its own request gives back.
- **A grant that is used up goes at once.** It can cover nothing, so it need not wait for a missing request.
- **An entry ends every grant of its name,** and not only the newest. Release 1.2.0 could store two, and the older would have blocked the name for 300 s.
- **Only sessions' reservations count against the limit.** Otherwise those of `usage` could cut off a renewal on a full account, which an exception had prevented.
- **The account's spare octets are stored under an arbitrary id.** Under id 0, the rules of release 1.2.0 would take them for session 0's after a rollback, and their arithmetic wraps if there are over 999.

## What it costs

- The RFC allows lists, and a group beside its services. Networks that ask for those get 5031.
- A price cut or a new bundle takes effect at the next grant, and bundled units stay with the service that reserved them.
- A direct caller's `part` must be 0, or 2^32 plus an identifier.
- The conversion of release 1.1.0's records is gone. A cluster that still has those takes release 1.2.0's `from110` first.

The first build cost more: it granted nothing without `kept`, had voice and data compete for a name, and dropped `from110` altogether. [A review](reviews/tariff.md) undid the first two, since they broke callers of release 1.2.0 for no gain. In place of the folder, one method renumbers the layouts.

## The checks

**The model** was rewritten from RULES.md alone, and agreed with the rules on 117,000 commands at its first run.

**The search,** `TestRandomHistoriesKeepEveryInvariant`, has a network that knows which grant each unit was used under. After each request it checks the bill, every reservation, the totals and each refusal. 128,000 histories of 60 steps passed.
Its first form missed two of thirteen planted faults, because its terminations named every quota, and it never used anything without a grant. With both habits added, it catches all thirteen.

At 8,000 seeds it then failed in layout 2, on refusals that seemed a millionth too early. The rules were right, and both the search and RULES.md were wrong.
A draw now takes the exact price from `held`, which used to be whole millionths. So `down(balance) - down(held)` can exceed what is free, and the page now says `down(balance - held)`.

**Across releases,** 32,000 histories began on release 1.2.0's rules, moved to these, and were rolled back, with requests on their way each time. Nothing went unpaid before the rollback.
We expected the same after it, and one seed in the first 5,000 said otherwise: the earlier rules cannot see a kilobyte that these have begun, and charge it again.
Keeping a copy in the session's old field would have counted it twice when a grant expires. So that stays, with a test of its own, and the search allows a kilobyte for each grant after a rollback.
On real processes, release 1.2.0's gateway carried a call and a data session through that upgrade and its rollback.

**Fuel.** `TestNoRequestRunsOutOfFuel` climbs through choices of account and request, on the fullest account. Three runs of 1,500 tries ended at 888,494, 888,763 and 889,694, and the test starts from the last.
The prototype's own cases had reached 778,000. With grants to whole groups among the choices, it found 900,088, and 930,110 on an account that release 1.2.0 had filled. That is a search and no bound.

# The lead's return

**The problem.** The worst window of [a site's loss](the-tail-and-the-hosts.md#losing-a-site) was the one in which the lead went back, half a second after the site's first voter served again.

- **It moved too soon.** The gain was worked out as if the whole site attested. With one voter of A caught up, every answer still waits for B and C, and the new leader must feed two others their log.
  The move must now also gain without the voters that are behind, and the heir may not be one of them.
  We first left out only those that do not serve. The story `lead-waits-for-its-site` showed that a voter which falls behind goes on serving for a second.
- **The old leader waited for the heir's acknowledgement** before it told it to campaign. Within a site that is nothing, but between sites it is a round trip and a sync, in which nothing is ordered.
  The order now follows right behind the last entries. If those are lost, the heir may lose its election, which costs time and nothing else.

In the simulator, the longest wait at site C fell from between 72 and 76 ms to between 60 and 64.

| Seven processes at 60,000 a second on a quiet machine, unchecked. The p99 of the worst 100 ms | Site A | B | C |
|---|--:|--:|--:|
| Before | 65, 66, 63 | 59, 57, 55 | 100, 92, 90 |
| After | 49, 52, 52 | 40, 42, 40 | 82, **104**, 78 |

A planned stop had [gaps of 53 to 95 ms](a-shorter-gap.md#stopping-a-leader), which we did not measure again.

At first every hand-over had the early order. [A review](reviews/window.md) found that an heir which stands still then campaigns late, and deposes a leader that has gone on. Within a site the order gained nothing, so only an heir at another site gets it now.

**What is left.** C's parcels still travel to the old leader, and are sent again once C hears of the new one.
On one busy machine, the four seconds in which three voters caught up were worse than the hand-over, at 100 to 165 ms. They share its cores with the other four. We did not trace that further.

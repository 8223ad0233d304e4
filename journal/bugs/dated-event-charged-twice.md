# A dated request was charged twice across an upgrade, or a rise of `--keep-events`

**How it showed.** A copy that came after 380 s was charged again if the first had run under release 1.1.0's rules, had come through its gateway, or had run before `--keep-events` was raised.
A prompt copy got 5012 with `id_reused`. An independent tester of the Diameter gateway and Lanterna's rules found it.

**Cause.** The rules supposed that the first had the same `made` and `kept` as its copy. The old gateway sends neither, and `kept` follows the setting. For the same reason, the copy did not match the first one's receipt.

**Fix.**

- A request with no date counts as made when it ran, and a remembered event is known by a copy that brings a date.
- A converted account keeps the time of the upgrade, and takes any event that is no later for one that it may have forgotten.
- An account notes when `kept` rises, and trusts only five minutes for the events up to then.
- When its id is taken, a gateway asks for the receipt as a gateway with the default setting would, and then as that of 1.1.0 would. These commands have a deadline in the past, so they never run.

**What stays open.** A receipt is given only for the very same arguments. Release 1.1.0's gateway cannot be taught the new ones, and no gateway knows another's setting.
A prompt copy then gets 5012, and is not charged. Leaving `kept` out of the call would mend the second case, but then the rules could not trust a receipt for over five minutes, which is what the setting is for.

**Test.** `TestAnEventThatRelease110ChargedIsNotChargedAgain`, `TestAnEventThatFirstCameWithoutItsDateIsKnown`, `TestAReportThatFirstCameWithoutItsDateIsKnown`, `TestALongerLifeIsNotTrustedForEarlierEvents` and `TestACopyGetsTheAnswerThatAnEarlierGatewayGot`, which all failed without the fix.
`TestACopyGetsTheFirstAnswerWhateverTheOtherGatewayKeeps` was expected to fail until release 1.3.0, which [rounds the setting and tries each value](../gateway-units-and-dates.md#a-setting-among-the-arguments), and no longer looks for release 1.1.0's receipts.

**Cost.** Three more fields in an account. An event that was stored before the upgrade, and arrives over five minutes old, gets `too_late`. So may one from before a rise of the setting, or before an undated event of its account.
Undated requests now count among those after which an old dated one may be a copy. A reused id costs up to two more commands.

**Attack.** Another independent tester still had requests charged twice across the upgrade on real processes, with a fast clock, or with a copy that reached an old gateway ([its entry](fast-clock-charges-twice-across-upgrade.md)). An upgrade under load, kills and pauses left 813 accounts right.

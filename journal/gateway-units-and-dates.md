# The gateway guesses neither units nor dates

**The problem.** The gateway keeps no state, and accepted nearly everything that RFC 8506 allows. Four faults came of that, and each lost money with no node failing.

| Fault | How we knew |
|---|---|
| Each request chose its own unit, so a report could be rated as another service than its grant | [60 s that had 90,000 set aside](bugs/gy-grant-is-charged-in-another-unit.md) cost 0 beside no octets, and 487,500 beside 50 MB |
| A copy of an undated request was charged again once its account forgot it | An expected failure |
| One entry that could not be rated refused the whole request | A minute of voice beside an absurd entry was not billed |
| An entry that asked could get 2001 with no units: in a late answer, a late copy, or a closed session | By reading. Open5GS's source then stops measuring volume. We did not run it |

The choices below were argued, unless they have a number.

## The unit

| Option | |
|---|---|
| The context alone | Tried earlier, and undone: seconds in a packet session became free in silence |
| Send every counter, and let the rules pick the grant's | It changes the arguments, so copies differ between releases. A report whose grant has expired still needs a guess |
| **The context, a table of rating groups that overrides it, and 5031 for the rest** | A network with mixed sessions needs a flag, and is told so at its first request |

A report in only other units gets 5031 even if it asks for nothing, since 2001 would say that it was charged.
An event still goes by the unit that it names. It is paid at once, so there is no grant for it to disagree with, and refusing it would have gained nothing.

## Dates

Only a date tells a forgotten request from a new one, so events and initial requests need one. Open5GS and Kamailio always send it. Updates need none, since their session knows their numbers.
`--accept-undated` serves a network that sends no dates, at the old risk. The rules do not enforce this, so the flag needs no upgrade.

`ccr` at first dated events with the present time. The same command, run again after five minutes, was then another event and was charged. So it dates only initial requests unasked, which open a session that knows its copies.

## One entry's refusal

An entry that has no unit, or an absurd amount, is left out of the command, and the gateway remembers each entry's place in the arguments. The same places serve a request of over 204 entries, which is summed.
That used to sum by rating group. Under one quota for each name, such a sum misses a service's own grant: a bundle's 12,000 s, reported among 300 idle groups, were billed as excess. So it sums by name first, and by group only if that is still too many.

The gateway does not list the causes of an answer with no units. Its last step gives 4010 to any entry that asked and has neither units nor a refusal. Every request of the gateway's session tests, and its fuzz test, check that and the Failed-AVP.

## Units beside the groups

A Requested-Service-Unit in the request itself, beside Multiple-Services-Credit-Control groups, was still ignored under 2001. An independent review changed that.

| Option | |
|---|---|
| Refuse the request | A network that always sends an empty one there would get no service at all |
| Refuse it in an extra group with no name | A client could take that for the answer to another entry, or to all |
| **Serve it as the last entry, in group 0** | It removes a special case. Its failure has no place but the request's result, so it ends the session, and the groups' grants stay reserved until a termination or their expiry |

An event with both is refused. Its own units may be the groups' sum, and then charging them would be charging twice.

## A setting among the arguments

A receipt answers only the very same arguments, and `kept` is one. So gateways that differed in `--keep-events` answered each other's copies with `id_reused`.

| Option | |
|---|---|
| Leave `kept` out | The rules could then trust no receipt for over five minutes, which is what the setting is for |
| Allow three values, and try each | Gateways with any other setting would no longer start |
| **Round up to one of ten values, and try each** | Every setting still works, and keeps receipts for at most three times as long. An event whose id really was reused costs nine more commands, none of which runs the rules |

## A real client

Debian's Kamailio 5.6.3 now makes four calls in CI, with a SIP user agent of ours at both ends, in about 15 s. It needed no change in the gateway.
It counts seconds by its own timers. The first story put bounds on those, and failed 2 of 6 runs in which Kamailio or the gateway was paused at random for up to 3 s: a call with money for 5 s reported 4.
Now a tap records the Diameter messages, and the account must agree with them exactly. That passed 8 of 8 such runs.

## The model

The model's credit control was rewritten from RULES.md, without reading the rules' code. Its reports went from 389 lines to 166.
It agreed with the rules at the first run, on 117,827 commands, among them 105 restated grants and 22,630 refusals for overlap.

That agreement hid a difference. The page defined `available` a millionth higher than the rules compute it, when a grant holds a fraction, and the model followed the page. The rules' author found it, and corrected the page.
No history had spent the very last millionth beside such a grant. The histories now probe for it with transfers, which failed against the old model at once.

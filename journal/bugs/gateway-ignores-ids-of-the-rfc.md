# The gateway ignored two of RFC 8506's ids, and sent 5014 with no Failed-AVP

**Found by** reading the gateway against RFC 6733, section 7, and RFC 8506, sections 8.40 to 8.48, 9.2, 10.1 and 12.3, by a model.

| How it showed | Fix |
|---|---|
| A CC-Sub-Session-Id was dropped. So each sub-session's report ended the others' grants of that name, and its termination the whole session | Any but 0 gets 5001 |
| A Subscription-Id-Extension was dropped. So a second subscriber went unnoticed there, and so did the IMSI of a swapped SIM | It is read as a Subscription-Id is |
| 5014 had no Failed-AVP, which RFC 6733 requires | It has the first malformed AVP's header |

**Cause.** The gateway keeps only the AVPs that it defines, and that list was drawn from what real networks send.

**Test.** `TestARefusalNamesTheAVPThatFailed` and `TestASubscriberMayBeNamedInTheExtension`.

**Cost.** A network that sends sub-sessions must give each a Session-Id.

**What held.** 2001, 3001, 3007, 3010, 5002, 5004, 5009, 5010, 5012, 5015, 5030 and 5031 mean what the text says. Only 3xxx has the E flag, and 5004, 5009 and 5031 have their Failed-AVP.

**Where it departs from the text,** with no effect on a bill:

- It ignores unknown AVPs that have the M flag, and Service-Parameter-Info, where the RFCs ask for 5001 and 5031. Real requests carry dozens, and Lanterna prices by none.
- It gives 3004 even to a request that names no Destination-Host, since that is the code on which a peer tries another gateway.
- It gives 5005 for a missing Event-Timestamp or Subscription-Id, which the command's grammar leaves optional. Some of its examples are not zeros, and a capabilities exchange gets none.
- Another version than 1 closes the connection, in place of 5011.

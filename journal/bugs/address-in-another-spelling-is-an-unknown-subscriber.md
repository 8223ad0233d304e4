# An address in another spelling was an unknown subscriber

**Found by** an independent test of the gateway, by a model.

**How it showed.** `sip:+44-7700-900001@x`, `<tel:+447700900001>` and `sip:IMSI@ims` beside that IMSI all got 5030.

**Cause.** `numberIn` knew neither brackets nor visual separators, and took any digits for a phone number.

**Fix.** It reads those spellings, and passes over an address that is made of the request's IMSI.

**Test.** `TestAnAddressNamesItsSubscriberInAnySpelling`.

**Cost.** None.

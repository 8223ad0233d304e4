# A resend of a removed method was refused in its key's last minute

**How it showed.** An independent tester of the core made an HTTP call with the longest lifetime, 25 hours, and then removed its method by an upgrade. With the voter's clock stepped on, a resend just before `kept_until` got `unknown_method`. That says that it never ran.

**Cause.** The front door encodes a resend's JSON by earlier versions too, but went back only 25 hours. A receipt's end is rounded up to the minute and has a minute's grace, and a sequence is kept for thirty days or more.

**Fix.** It asks the machine's own bound, `Command.Remembered`, how long such a call may be known. No other code had a copy of that limit.

**Cost.** A sequence's JSON call that fits no version is compared with all of them. It is parsed again only where the method's arguments differ.

**Test.** `TestAResendOfARemovedMethodIsKnownUntilItsKeyGoes` fails without the fix, for a key and for a sequence. The tester's case now gets the first answer.

**Attack.** Another independent tester found nothing on real processes. A resend with a removed argument got its first answer across four upgrades and in the minute of grace, and so did a sequence's call after 29 days. New calls in the old shape never ran.

# The Java client invented a zero for a required argument

**How it showed.** An upgrade made the struct `tax` required. An old client that never set it sent `{"amount":0}`, and the sale ran with no tax.

**Who found it.** An independent test of release 1.5.0 (a model).

**Cause.** An optional struct that was not set held a zero value, and that value's required fields were always written.

**Fix.** A field that nobody gave stays null, and is not sent. Its accessor returns the zero.

**Test.** The Java driver's checks of types, in `TestCalls`.

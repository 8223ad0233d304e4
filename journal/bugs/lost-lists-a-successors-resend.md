# `lost` listed a successor's resend as a lost call

**Found by** an independent test of overrides, by a model.

**How it showed.** `shop+2` resent a call of `shop`, and an override lost only the resend. It was listed with no mark, so an operator would have paid it again.

**Cause.** The list told copies by their senders' whole names.

**Fix.** It goes by the stem, as the machine does.

**Test.** `TestASuccessorsResendIsKnownForOne`.

**Cost.** None.

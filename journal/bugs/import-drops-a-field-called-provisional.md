# A flat JSON line lost its field `provisional`

**How it showed.** An independent test (a model) imported `{"key":"ada","balance":5,"provisional":700}`, and got 0 in that field.

**Cause.** The name was passed over as an export's, on any line.

**Fix.** `provisional`, `stuck` and `timer_order` are an export's only on a line that has `record`, as every export's does.

**Test.** `TestARowThatIsMeantOtherwiseIsRejected`.

**Cost.** None.

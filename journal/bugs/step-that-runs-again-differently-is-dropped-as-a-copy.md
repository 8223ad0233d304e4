# The manual had readers drop a step that ran again with another result

**Found by** an independent test of the outlets, by a model.

**How it showed.** A restore lost a payment and the renewal after it. The renewal ran again, and now took its fee, but had the same key, step and time. So billing dropped it.

**Cause.** The manual took a step for a function of those three. It depends on its entry too, which lost calls change.

**Fix.** One rule serves calls and steps: a reader reverses all that was lost, and applies all that comes.

**Test.** `lost-step-runs-differently.txtar`.

**Cost.** A notice that cannot be taken back may be sent twice.

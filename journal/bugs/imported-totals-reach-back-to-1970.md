# The mirror gave an imported total for any time since 1970

**How it showed.** `rulebook totals --at` gave the imported balances for a day years before the import, with no warning.

**Cause.** A cluster's first state has the logged time 0, so the mirror dates its shares then. That is harmless while that state is empty.

**Fix.** The log does not say when the import was, so `totals --at` warns for any time before the first call that moved a total.

**Test.** The script `imported` of `cmd/rulebook/mirroring`.

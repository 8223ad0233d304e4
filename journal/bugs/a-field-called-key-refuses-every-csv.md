# A field called `key` made an import refuse any CSV

**How it showed.** If the record had a number called `key`, a file that began `key,coins` got the advice to put the key's column first, or call it `key`.

**Cause.** The heading was taken for the field as well.

**Fix.** That heading means only the key, as it does in JSON lines. The field's is `record.key`.

**Test.** The script `imported` of `cmd/rulebook/mirroring`.

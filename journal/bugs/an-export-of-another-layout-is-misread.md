# An import misread an export of another layout with the same fields

**How it showed.** Layout 2 kept in thousandths what layout 1 kept in whole units. An export of layout 1 was imported under layout 2 without a word, and every balance shrank a thousandfold.

**Cause.** An export did not name its layouts. The import guessed from missing fields.

**Fix.** Each line ends in `layouts`. A header would be shorter, but programs expect a key on every line, and `sort`, `grep` and `split` would part it from its lines. Compressed, the field costs almost nothing.

Exports of earlier releases have no such field, and look just like another system's lines. `--expect` proves nothing if both layouts sum the raw field, so under a layout above 1 such lines need `--layout`.
Under layout 1 only a later layout's export can be misread, which takes rules older than the file. There we ask for `--layout` or `--expect`, and only of lines that an export could have written, so that a first import from another system needs no word about layouts.

**Test.** `TestAnExportOfAnotherLayoutWithTheSameFieldsIsNotMisread`, and `import.txtar`.

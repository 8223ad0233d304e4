# An import misread an export of another layout with the same fields

**How it showed.** Layout 2 kept in thousandths what layout 1 kept in whole units. An export of layout 1 was imported under layout 2 without a word, and every balance shrank a thousandfold.

**Cause.** An export did not name its layouts. The import guessed from missing fields.

**Fix.** Each line ends in `layouts`. A header would be shorter, but programs expect a key on every line, and `sort`, `grep` and `split` would part it from its lines. Compressed, the field costs almost nothing.

Exports of earlier releases have no such field, and look just like another system's lines. So such lines need `--layout`.

We first let two kinds pass under rules of layout 1: any line if `--expect` was given, and a line that lacked a field. An independent test showed both to be wrong. Take one cluster that stayed at layout 1 with a balance of 5000, and one that went on to layout 2 with 5000 thousandths.
Their exports by 1.4.0 have the same bytes, and the same total if both sum the raw field. A later layout may also have removed a field. No program can tell the two apart, so now every such line needs the operator's word.

**Test.** `TestAnExportOfAnotherLayoutWithTheSameFieldsIsNotMisread`, and `import.txtar`.

# A scheduled rewrite removed a field that nobody had named

An independent test of rehearsals, by a model, found it. A field was empty at the rehearsal, and had a value when the schedule came. With no room for old rows the value was lost, though the plan had passed.

`Guard` counted a removed field as lost only if the sample held a value in it. Now it also does whenever the rewrite will meet records that the rehearsal did not compare. The test is `TestARemovedFieldMustBeNamedIfSomeRecordsWereNotSeen`.

The cost: such a rewrite needs `--discard` or kept rows, even for a field that was never used.

# A scheduled rewrite removed a field that nobody had named

An independent test of rehearsals, by a model, found it. A field was empty at the rehearsal, and had a value when the schedule came. With no room for old rows the value was lost, though the plan had passed.

`Guard` counted a removed field as lost only if the sample held a value in it. A first fix allowed only for schedules and samples. Another independent test, by a model, then lost a value that was written while `upgrade` asked whether to go on. Now a removed field always counts, and the old rows are kept whenever there is ample room. The test is `TestARemovedFieldMustBeKeptOrNamedThoughItHasNoValueYet`.

The cost: such a rewrite needs `--discard` or kept rows, even for a field that was never used.

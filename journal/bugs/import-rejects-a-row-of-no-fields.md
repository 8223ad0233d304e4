# An import rejected every entry that had a row with no fields

**How it showed.** An independent test (a model) kept a set in a table of `struct{}`, and could not import the cluster's own export.

**Cause.** The stand-in for a guest began with no memory, and grew only when a value asked for some. A value of no size asks for none, and still needs an address.

**Fix.** It begins with 2 KiB. No replicated result depends on it.

**Test.** `TestTheExportsOfRandomSchemasComeBackTheSame`, which takes `-schema-seed`.

**Cost.** None.

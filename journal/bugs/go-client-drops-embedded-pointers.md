# The Go client dropped the fields behind an embedded pointer

**How it showed.** An independent tester of the clients sent arguments that embedded a pointer to an unexported struct. Its `zone` was left out, so a message was charged 40,000 and not 250,000.

**Cause.** Only a struct that is embedded by value was opened up. Any other unexported field was skipped, though `encoding/json` would have looked inside.

**Fix.** Such a type is refused, with an error that says how to write it. So is an unexported struct that is embedded under a name.

**Test.** `TestFieldsOfAnEmbeddedStructAreNeverDropped`, which fails without the fix.

**Cost.** A program with such a type now gets an error, even if the pointer is nil.

**Attack.** The finder's script passes on real processes. Another independent tester only read the fix: a reply's type that embeds an exported pointer stayed nil, with no error. Such a type is now refused too (`TestAReplyIsNotDroppedBehindAnEmbeddedPointer`, which failed before).

**Attack.** An independent tester tried twelve types of reply on real processes. Each that would lose fields gave an error. That comes only after the write has run, and says so.

# The mirror took gigabytes for calls of many keys

**Found by** an independent test (a model).

**How it showed.** Four thousand calls that each paid 100 accounts took over 3 GiB, and the position never moved.

**Cause.** Each row repeats its call's arguments, and the only bound counted segments. A recount and a census held text for every entry too.

**Fix.** Text over 4 MiB waits compressed, which takes the repeats out. A batch ends within a segment once it has 32 MiB of text. The tables still have a copy of the arguments in each row, since readers rely on that.

**Test.** `TestTheRowsOfAWideCallTakeLittleMoreThanItsArguments`.

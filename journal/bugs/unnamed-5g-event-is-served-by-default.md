# A 5G event that nothing tells from another was served by default

**Found by** a reading of the design notes (a model).

**How it showed.** Two messages with no identifier, in one second, made the same bytes. Either the second went unpaid, or the copy of a paid one was refused.

**Cause.** No gateway can tell those apart once it has served the first.

**Fix.** Such an event is refused before it is charged, unless the gateway has `--accept-unnamed`. A time with a fraction of a second tells requests apart, so their unchanged copies get the first answer.

**Test.** `TestAnEventThatNothingTellsFromAnotherIsRefusedByDefault`.

**Cost.** Such a function needs the flag. Two equal requests within one tick of a clock that is finer than a second are still taken for one.

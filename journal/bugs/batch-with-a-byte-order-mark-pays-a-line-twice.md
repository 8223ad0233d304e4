# A file with a byte order mark, corrected while it ran, paid a line twice

**Found by** an independent test of the clients, by a model.

**How it showed.** One digit of line 1 was changed during a run that then met a setback. It succeeded, with one line paid twice and the last never.

**Cause.** `text.Marked` dropped the error that said that the file had changed, and reported no mark. So reading resumed three bytes early.

**Fix.** It returns its error.

**Test.** `TestAChangeBesideAByteOrderMarkShiftsNoCall`.

**Cost.** None.

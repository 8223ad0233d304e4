# A refused successor was told that none of its file had run

**Found by** an independent test of successors, by a model.

**How it showed.** At level 4, `shop+2` repeated a file that `shop` had begun. It was refused, told that the first 0 calls had run, and advised to give the rest a new `--key`. That would pay twice.

**Cause.** Below level 5 a successor cannot see its predecessor's position, and the advice took its own for the file's.

**Fix.** A refused name that has run nothing is told that an earlier one may have, and to repeat the command unchanged.

**Test.** `TestANameThatHasRunNothingIsNotToldToGiveANewKey`.

**Cost.** None.

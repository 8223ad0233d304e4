# `ccr` merged sessions whose names were not UTF-8

**Found by** an independent test of the fixes, by a model.

**How it showed.** The second of two events got the answer of the first, and was not charged.

**Cause.** The parser of its flags replaces each such byte with the same character.

**Fix.** It refuses such an argument, since a Session-Id must be UTF-8.

**Test.** `not-utf8.txtar` of the gateway.

**Cost.** None.

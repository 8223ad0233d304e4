# The raise to level 5 brought back timers' code that a repair had replaced

**Who found it.** An independent test of the fixes to steps, by a model.

**How it showed.** At level 4, a repair in a migration took over 38,975 overdue renewals. After the raise they all ran the faulty code.

**Cause.** Our fix derived a step's place from the present level. So the raise moved those timers back before the conversion, where the repair cannot read them.

**Fix.** The raise notes the latest repair, and steps stay where that put them.

**Test.** `repair-x-order.txt`.

**Cost.** A raise does not mend the order that such a repair has already spoilt.

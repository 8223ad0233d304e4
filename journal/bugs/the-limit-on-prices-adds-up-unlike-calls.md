# The limit on prices passed a doubled one, and blocked a repair

**Who found it.** An independent test (a model).

**How it showed.** With one buyer in six unable to pay double, a doubled price changed the sum by only 67%, and passed. And when faulty rules had failed every charge, their repair was blocked, since those calls had "moved nothing".

**Cause.** The limit added up all of a method's calls, whether or not they had ended alike.

**Fix.** It leaves out the calls that the active rules fail. It judges the rest twice: together, and only those that are ok under both versions. With the second alone, rules that give goods away in place of declining would pass.

The parts are new fields of a flow, and in no digest, so voters of release 1.5.0 still agree. If the plan comes from such a voter, the old sums decide.

**Test.** `price-that-few-can-pay.txtar`.

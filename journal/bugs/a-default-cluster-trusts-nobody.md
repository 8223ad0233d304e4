# A default cluster did not roll back faulty rules

**Who found it.** A review of the known items (a model).

**Cause.** `init` trusted only the names in `--trust`. So behind the one caller that it makes, a faulty version only raised an alarm.

**Fix.** With no `--trust`, it trusts that caller, which may call every method anyway, and says so.

**Test.** `trust.txtar`.

# A client made for newer rules ran a write four times, and said Refused

**How it showed.** A method charged a fee in the active rules, and was read-only in those that the client was generated from. Over a link that lost answers, one call was charged four times.

**Who found it.** An independent test of release 1.5.0 (a model).

**Cause.** A generated client sends a read with no key, and resends it freely. The replica was not told that the caller took the call for a read.

**Fix.** Reads carry the header `Rulebook-Read-Only`, and a replica refuses one whose method writes. It pings before it refuses, in case it lags. A read-only method can never become a write, so no upgrade can overtake the check.
A replica of 1.5.0 ignores the header.

**Test.** `TestAWriteThatIsSentAsAReadDoesNotRun`, and a row of `TestEveryClientEndsItsCallsAlike`.

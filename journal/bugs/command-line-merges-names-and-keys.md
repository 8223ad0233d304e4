# The command line made one name or key of two that were not UTF-8

**How it showed.** An independent tester of the clients looped over a Latin-1 list of names. An account that was never opened spent another's money, and of two top-ups with different keys only one ran.

**Cause.** The library that parses the command line passes each string through JSON, which replaces such bytes with U+FFFD. [The earlier fix](two-names-in-json-become-one-account.md) saw only what was left.

**Fix.** `rulebook` refuses any argument that is not UTF-8, before it is parsed.

**Test.** `TestAnArgumentThatIsNotUTF8IsAMistake`, which fails without the fix.

**Cost.** A path or a key that is not UTF-8 cannot be given on the command line. It never arrived intact.

**Attack.** Another independent tester gave the real command such arguments, a file of calls and half a surrogate pair, and found nothing. By reading, values in environment variables, and the programs `ccr`, `gy` and `drill`, were still unchecked.

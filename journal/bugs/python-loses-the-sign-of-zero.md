# The Python client lost the sign of a zero

**How it showed.** A reply of -0 arrived as `0.0`.

**Who found it.** An independent test of release 1.5.0 (a model).

**Cause.** `json.loads` reads `-0` as an integer.

**Fix.** A text that has such a number is parsed with a hook for integers. Others keep the quick way.

**Test.** The Python driver's checks of types, in `TestCalls`.

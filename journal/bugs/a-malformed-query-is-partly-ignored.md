# A malformed query was partly ignored

**Found by** an independent test of the clients, by a model.

**How it showed.** `/v1/describe?version=7%` answered with the active version, and `key=a;b` in the feed got the wrong reason.

**Cause.** `url.URL.Query` drops what it cannot parse.

**Fix.** One check, before every handler, refuses such a query with the cause.

**Test.** `TestJSONOverEitherVersionOfHTTP`.

**Cost.** None.

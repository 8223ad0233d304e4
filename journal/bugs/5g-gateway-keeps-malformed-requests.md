# Small malformed requests took the 5G gateway to gigabytes

**Found by** an independent test (a model).

**How it showed.** 48 MiB of requests with 1,000 empty entries each took 3.5 GiB, from a peer that took no answers.

**Cause.** The half-read request stayed with its answer, uncharged, and package `h2` kept the maker of a response until that was sent.

**Fix.** A request with a problem is dropped. A sound one is charged for its entries, and counts as long beyond 32. Package `h2` lets go of the maker.

**Test.** `TestARequestIsKeptOnlyAsFarAsItsMemoryIsCounted` and `TestAResponseThatWaitsKeepsNothingOfItsMaker`.

# The Python and Java clients never reached a name's second address

**How it showed.** Each voter's name had two addresses, and the first dropped every packet. Both clients used up their timeouts. Java also rejected names with an underscore or a final dot.

**Who found it.** An independent test of release 1.5.0 (a model).

**Cause.** Python gave a try's whole time to each address. Java's `HttpClient` tries only the first, and takes only the names that a URI and TLS allow.

**Fix.** Both look names up themselves, and put an address last once it has failed. Python shares a try's time between the addresses. Java races plain connections to choose one, and gives `HttpClient` only that address.

**Test.** `checkNames`, in `TestCalls`.

**Cost.** Java's `Host` header names the address, and it sends no server name in TLS. It looks a name up again only after a failure.

# HTTP/2 reset requests that HTTP/1.1 answers

**Found by** an independent test of the clients, by a model.

**How it showed.** Half a body got a reset and not `timeout`. With 3 MB, curl 7.88 reported error 92 and not 413.

**Cause.** A late request was cancelled. One that was too long was answered and reset while the client still sent, which that curl takes for a failure.

**Fix.** A late request goes to the handler, with a body that ends in an error. Up to 16 MiB more of a long one is read and dropped before it is answered.

**Test.** `TestEveryWaitEnds` and `javascript.txtar`.

**Cost.** A refused body may be read for longer, within the same time limit and memory.

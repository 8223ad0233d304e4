# The mirror's password was printed if it had an @

**Found by** an independent test (a model).

**How it showed.** All of the password after a bare `@` was looked up as a host, and shown in the error. A stray argument such as `password=secret` was repeated too.

**Cause.** The check ended the password at the last `@`, and the driver at the first.

**Fix.** A URL with two is refused. An error of the command line drops everything from where a password may begin.

**Test.** `TestNoErrorShowsAPassword` and `refusals.txtar`.

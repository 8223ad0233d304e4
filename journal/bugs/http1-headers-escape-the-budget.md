# HTTP/1 requests with thousands of headers took ten times the memory budget

**How it showed.** An independent tester took a replica with a budget of 233 MiB to over 2 GiB, in two ways: with calls whose bodies never came, and with requests that waited for [their pace](pace-debt-locks-a-name-out.md).
The second, `paced-requests-escape-the-budget`, came from our fix for floods.

**Cause.** 19 KB of empty headers take about 400 KB once parsed, and were charged 38 KB. The wait for the pace had no bound, and did not end when the connection was evicted or revoked.

**Fix.** Each line of an HTTP/1 request is charged 128 bytes more. The waits are short, and end with the connection.

Another tester got round that with `Expect: 100-continue` (`expect-continue-escapes-the-budget`), since any write gave the charge back. That one no longer does.

**Test.** `TestARequestOfManyHeadersIsChargedWhatItTakes`, which fails without the fix.

**Cost.** One more pass over each HTTP/1 request, which was not measured. A body of many lines is charged more than it takes.

**Attack.** The second tester ran the first fix on real processes, and got round it as told above. A third only read the fix for `Expect`: a reply's body that begins like `100 Continue` could also skip the account.

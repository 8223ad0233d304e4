# An empty `Idempotency-Key` counted as none

**How it showed.** An independent tester sent the header with no value, as a program does whose variable is not set. The call ran, and so did its resend.
An empty `Idempotency-Deadline` was ignored too. And `client.KeyID("")` was an id like any other, so a second equal payment got the first one's answer, and did not run.

**Cause.** The empty string stood for a header that was left out.

**Fix.** All three are refused as `bad_request`, over both versions of HTTP and over gRPC. `call --key ''` [already was](empty-key-is-no-key.md), with or without `--batch`. The console makes no calls, and gRPC's metadata holds no key.
Two cases look just like a call without a key, and stay so: an empty `id` in Protobuf, and `curl -H 'Idempotency-Key: '`, which sends no header. An empty `Idempotency-Lifetime` still means five minutes, as the answer's `kept_until` shows.

**Test.** `TestAnEmptyKeyIsRefused`, which fails in each of those ways without the fix.

**Cost.** A caller that sends an empty header to mean none must leave it out.

**Attack.** An independent tester sent empty keys and deadlines to two real voters and an observer, over both versions of HTTP, with `curl`, Node and a bare socket. All were refused, and none ran.
Over HTTP/2, a key of one space is a key like any other. The Go client was not tried. By reading only, the JavaScript example and the Diameter gateway never make an empty key.

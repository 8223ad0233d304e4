# An independent review of the drill's load processes and Diameter's codec

## Changed tests

None was deleted.

| Tests | Reason | Verdict |
|---|---|---|
| gy's tap, tools and slow tests; diameter's server test; gateway's fast_clock, session, translate and woken tests | The message's type changed | As strict |
| FuzzSieve | The sieve is the only decoder | Stricter |
| TestFailoverThroughDiameter, TestFailoverOverHTTP, load's connection test, BenchmarkOffer | An option, a field and a function changed | As strict |

## Found

- With `--timeout`, the drill excused a `timeout` however early it came, so a client that gave up at once would have passed. Now it must have waited a quarter of that time, as for `deadline_passed`.
- With `--timeout`, no share of unanswered commands is a violation. Read `unanswered` beside the verdict.
- The overall `least_served` leaves out windows in which nobody was answered, so it can be 0.99 in a run with an outage.
- TestAClusterIsDestroyedAndRestored passed, but reported 128 s until the restored cluster served. The drill looks for it only once the load's last command has given up. Why that took two minutes was not found.

## Held

- 60,000 requests with up to two flipped bits, 12,416 of them malformed, got the same answers byte for byte from the codec of b6bf7d19 and from this one.
- FuzzSieve agreed with go-diameter on 137,860 inputs. A message is copied out of the reader's buffer, and into the writer's.
- The tests with Kamailio, Erlang, the relay and Wireshark pass, as do both restore drills.
- Three seconds after the drill was killed with SIGKILL, none of its eleven child processes was left.
- The shared clock, the proxies' delays and the packed model were read, and no fault was found. The model imports no other package of the project.

## Not tried

The proxies under saturation or a snapshot transfer, and one gateway at 140,000 requests a second.

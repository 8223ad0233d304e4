# `kafka --after now` skipped the writes that were made while it waited for the brokers

**How it showed.** An independent tester started the exporter for the first time while the broker was down, made 20 top-ups, and started the broker. The topic had none of them, and nothing said so.

**Cause.** The exporter asked the feed only once it had looked for its cursor. So "now" was the moment at which the brokers came up.

**Fix.** It asks the feed for the present index while it waits for the brokers, and begins there unless it finds a cursor. The tester's case now delivers all 21.
A first run that is killed before the brokers come up has saved nothing, so its next run has another "now".

**Cost.** One more short request at its start. If the replicas drop that index during the wait, it stops with `gone`.

**Test.** `TestNowDoesNotMoveWhileTheBrokersAreAway` fails without the fix.

**Attack.** An independent tester kept the broker away while all the replicas were paused, and then restarted in turn. Every write since the exporter first reached a replica arrived.
With the broker paused, a later run still went by its cursor, and `--reset` began at its own start.

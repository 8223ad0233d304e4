"""The files in /dev/shm are removed under running voters, as logind does at a logout. Later one voter is lost."""

import time

from lab import CONTROL, Cluster, main, need, until


def check() -> str | None:
    c = Cluster().up()
    if not CONTROL:
        c.forget_witnesses(*c.names)
    c.keep_paying("a1", 15)  # time enough to notice
    c.kill("c1")
    need("two voters to serve", lambda: c.pays("a1", "b1"))
    time.sleep(3)
    pause = "pauses the cluster until it is back"
    promise = until(20, lambda: [line for line in c.cli("status")[1].splitlines() if "b1" in line and pause in line])
    if not promise:
        assert not CONTROL, "status no longer has that sentence"
        return None
    c.stop("b1")
    c.start("b1")
    if not until(30, lambda: c.pays("a1")):
        return f"status said {promise[0]!r}, but nobody serves 30 s after b1 was back"
    return None


main(check)

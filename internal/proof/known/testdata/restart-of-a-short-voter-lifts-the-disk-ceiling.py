"""A bulk load is held at the ceiling that one voter's small disk sets, and goes on trying. That voter is restarted."""

import threading

from lab import CONTROL, THREE, Cluster, load, main, noise, until


def check() -> str | None:
    c = Cluster(disks={"c1": 200}).up()

    def grow(i: int) -> str:
        return c.call(THREE[i % 2], "add", account=noise(16), note=noise(32_000))

    before = load(9000, grow, callers=4, patience=4)
    assert grow(0) == "state_full", "new records were never refused"
    if not CONTROL:
        if not until(10, lambda: c.cli("status", "--may-restart", "c1")[0] == 0):
            return None
        c.stop("c1")
        threading.Timer(2, c.start, ["c1"]).start()  # as the service's RestartSec does
    more = load(before, grow, callers=4, patience=10)
    if more > before / 10:
        return f"new records were refused at {before} for the sake of c1, whose disk has not grown, and {more} more were then admitted"
    return None


main(check)

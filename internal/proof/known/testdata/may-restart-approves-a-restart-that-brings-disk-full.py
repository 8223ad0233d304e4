"""Another program nearly fills one voter's volume. The operator asks before restarting a second voter."""

import time

from lab import CONTROL, Cluster, main, until


def check() -> str | None:
    c = Cluster(disks={"c1": 300}).up()
    c.keep_paying("b1", 2)
    if not CONTROL:
        c.fill("c1", leave_mib=14)
    c.keep_paying("b1", 4)
    if not until(10, lambda: c.cli("status", "--may-restart", "a1")[0] == 0):
        return None
    c.stop("a1")
    time.sleep(5)
    if "ok" not in (results := c.probe(5)):
        return f"the restart of a1 was approved, but while it was down no call was answered: {results}"
    return None


main(check)

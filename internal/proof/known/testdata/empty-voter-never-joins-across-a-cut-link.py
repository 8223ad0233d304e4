"""The link between sites A and C is cut, so B leads. C's voter then reboots on an empty disk."""

import time

from lab import CONTROL, Cluster, main, need, until


def check() -> str | None:
    c = Cluster().up()
    c.stop("c1")
    c.cut(["a1"], ["c1"])
    c.start("c1")
    time.sleep(3)
    need("all to serve under b1", lambda: c.pays(*c.names) and c.leader_first()[0] == "b1")
    c.kill("c1")
    c.forget_witnesses("c1")
    if not CONTROL:
        c.wipe("c1")
    c.start("c1")
    if not until(40, lambda: c.pays("c1")):
        return f"c1 reaches the leader of a cluster that serves, and has not caught up after 40 s: {c.status('c1')['reason']}"
    return None


main(check)

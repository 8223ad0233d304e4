"""The link between sites A and B is cut, so that only c1 joins them. Then c1 is restarted."""

import time

from lab import CONTROL, Cluster, main, need


def check() -> str | None:
    c = Cluster(["a1", "a2", "b1", "b2", "c1"]).up()
    if not CONTROL:
        c.cut(["a1", "a2"], ["b1", "b2"])
    time.sleep(10)
    need("all to serve", lambda: c.pays(*c.names))
    spare = (
        "Any one may be restarted" in c.cli("status")[1]
        or c.metric("c1", "rulebook_may_restart")
        or any(c.metric(n, "rulebook_spare_voters") for n in c.names)
    )
    c.stop("c1")
    time.sleep(3)
    if spare and "ok" not in (results := c.probe(8)):
        return f"status or the metrics called c1 spare, but without it no replica answers: {results}"
    return None


main(check)

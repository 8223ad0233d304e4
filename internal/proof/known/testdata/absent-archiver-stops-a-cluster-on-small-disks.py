"""An archiver dies, while calls go on that leave the state small."""

import re

from lab import CONTROL, THREE, WORK, Cluster, load, main, need, noise, refusal


def check() -> str | None:
    c = Cluster(disks=dict.fromkeys(THREE, 300)).up()
    need("a payment", lambda: c.pays("a1"))
    archiver = c.spawn("archive", "--to", WORK / "archive")
    if said := refusal(archiver):
        assert re.search("disk|room", said), said
        return None
    if not CONTROL:
        archiver.kill()
    ran = load(16_000, lambda i: c.call("a1", "add", account=f"a{i % 10}", note=noise(30_000)))
    if "ok" not in (results := c.probe(10)):
        return f"after {ran} calls, with every voter up and only the archiver down, no read or write is served: {results}"
    return None


main(check)

"""Records that compress well are overwritten with as many bytes that do not."""

from lab import CONTROL, THREE, Cluster, load, main, need, noise


def check() -> str | None:
    c = Cluster(disks=dict.fromkeys(THREE, 300)).up()
    need("a payment", lambda: c.pays("a1"))
    made = load(10_000, lambda i: c.call("a1", "add", account=f"a{i}", note=" " * 30_000))
    ran = load(made, lambda i: c.call("a1", "add", account=f"a{i}", note="x" * 30_000 if CONTROL else noise(30_000)))
    if "ok" not in (results := c.probe(10)):
        return f"after {ran} of {made} overwrites that changed no record's size, no read or write is served: {results}"
    return None


main(check)

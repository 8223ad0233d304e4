"""One caller's receipts reach the ceiling of small disks. A second caller then sends the same calls."""

from lab import CONTROL, THREE, Cluster, load, main, need, noise


def check() -> str | None:
    c = Cluster(disks=dict.fromkeys(THREE, 200))
    c.must("credentials", "shop", "--dir", c.dir)
    c.up()
    need("a payment", lambda: c.pays("a1"))

    def echo(who: str) -> str:
        return c.call("a1", "echo", who=who, key=noise(16), text=noise(60_000))

    first = load(10_000, lambda _: echo("caller"), callers=1, patience=5)
    assert echo("caller") == "receipts_full", "the ceiling was not reached"
    second = load(10_000, lambda _: echo("caller" if CONTROL else "shop"), callers=1, patience=5)
    if "ok" not in (results := c.probe(5)):
        return f"the ceiling held at {first} receipts, but a second caller added {second}, and now even reads are refused: {results}"
    return None


main(check)

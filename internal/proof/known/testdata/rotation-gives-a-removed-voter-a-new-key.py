"""A voter is removed from another machine than the one that has the cluster's folder. The credentials are then rotated."""

from lab import CONTROL, Cluster, main


def check() -> str | None:
    c = Cluster(["a1", "a2", "a3", "a4"]).up()
    c.must("voters", "remove", "a4", "--yes", "--force")
    if CONTROL:
        c.must("voters", "--dir", c.dir)
    c.names = c.names[:3]
    key = c.dir / "a4/cert.pem"
    before = key.read_bytes()
    for step in "trust", "switch":
        if c.cli("rotate", step, "--dir", c.dir)[0]:
            assert not CONTROL, f"rotate {step} was refused"
            return None
        for name in c.names:
            c.stop(name)
            c.up()
    if key.read_bytes() != before:
        return "the removed a4 has a certificate of the new authority"
    return None


main(check)

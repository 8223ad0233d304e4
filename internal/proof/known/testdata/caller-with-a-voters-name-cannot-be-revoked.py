"""A voter is added under a name that a caller already has. That caller's key then leaks."""

from lab import CONTROL, Cluster, main, need


def check() -> str | None:
    c = Cluster().up()
    c.must("credentials", "c2", "--dir", c.dir, "-o", c.dir / "leaked")
    newcomer = "c3" if CONTROL else "c2"
    add = c.spawn("voters", "add", c.spec(newcomer), "--dir", c.dir, "--yes", "--force")
    need("an admission or a refusal", lambda: add.poll() is not None or all(c.knows(n, newcomer) for n in c.names))
    said = c.cli("revoke", "c2")[1]
    if c.call("a1", "add", who="leaked", account="ada", amount=1) == "ok":
        return f"the caller c2 can still pay, and revoke said: {said}"
    return None


main(check)

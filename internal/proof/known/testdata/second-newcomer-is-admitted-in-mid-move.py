"""A move waits for its learner to be started. Another operator adds a voter, though voters change one at a time."""

from lab import CONTROL, Cluster, main, need


def check() -> str | None:
    c = Cluster().up()
    flags = [f"--dir={c.dir}", "--yes", "--force"]
    if not CONTROL:
        move = c.spawn("voters", "move", "c1", c.spec("c2"), *flags)
        need("c2's admission", lambda: move.poll() is None and all(c.knows(n, "c2") for n in c.names))
    add = c.spawn("voters", "add", c.spec("b2"), *flags)
    need("an admission or a refusal", lambda: add.poll() is not None or c.knows("a1", "b2"))
    if c.knows("a1", "c2") and c.knows("a1", "b2"):
        return "b2 was admitted while the move to c2 was unfinished"
    return None


main(check)

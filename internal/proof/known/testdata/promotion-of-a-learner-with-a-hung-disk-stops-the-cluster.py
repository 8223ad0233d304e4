"""A dead voter is moved to a machine whose disk hangs once it has caught up."""

from lab import CONTROL, Cluster, main, need, until


def check() -> str | None:
    c = Cluster().up()
    c.kill("c1")
    need("two voters to serve", lambda: c.pays("a1", "b1"))
    move = ["voters", "move", "c1", c.spec("c2"), f"--dir={c.dir}", "--yes", "--force"]
    first = c.spawn(*move)
    need("c2's folder", (c.dir / "c2/cluster.json").exists)
    need("c2's admission", lambda: c.knows("a1", "c2"))
    c.keep_paying("a1", 2)
    first.terminate()  # The operator goes to set up the new machine.
    first.wait()
    c.start("c2")
    need("the learner to catch up", lambda: c.status("c2").get("state") == "serving")
    if not CONTROL:
        c.hang_disk("c2")
    c.keep_paying("a1", 12)
    print(*c.cli(*move, limit=12))
    if not until(15, lambda: c.pays("a1")):
        return "the cluster promoted a learner that had saved nothing for 12 s, and then answered no call"
    return None


main(check)

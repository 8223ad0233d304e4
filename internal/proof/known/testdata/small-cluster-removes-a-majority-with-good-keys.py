"""A cluster of five loses three voters, with no rotation. Their old disks would be a majority of the five."""

from lab import CONTROL, Cluster, main


def check() -> str | None:
    c = Cluster(["a1", "a2", "a3", "a4", "a5"]).up()
    removed = 0
    for name in c.names[: 2 if CONTROL else 3]:
        c.must("status", "--wait", "120s")
        code, said = c.cli("voters", "remove", name, "--dir", c.dir, "--yes", "--force")
        assert code == 0 or "rotate" in said, said
        removed += code == 0
    if removed == 3:
        return "three of five voters were removed, and their keys are still good"
    return None


main(check)

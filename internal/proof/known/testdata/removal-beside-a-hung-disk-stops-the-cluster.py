"""Every sync of one follower hangs. The operator removes the other."""

from lab import CONTROL, Cluster, main, until


def check() -> str | None:
    c = Cluster().up()
    leader, hung, leaver = c.leader_first()
    if not CONTROL:
        c.hang_disk(hung)
    c.keep_paying(leader, 12)
    print(*c.cli("voters", "remove", leaver, "--dir", c.dir, "--yes", "--force", limit=12))
    if not until(15, lambda: c.pays(leader)):
        return f"the cluster served, accepted the removal of {leaver}, and then answered no call"
    return None


main(check)

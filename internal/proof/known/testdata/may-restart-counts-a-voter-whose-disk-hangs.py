"""Every sync of one follower hangs. The operator asks before restarting the other."""

from lab import CONTROL, Cluster, main, until


def check() -> str | None:
    c = Cluster().up()
    leader, hung, other = c.leader_first()
    if not CONTROL:
        c.hang_disk(hung)
    c.keep_paying(leader, 12)
    if not until(10, lambda: c.cli("status", "--may-restart", other)[0] == 0):
        return None
    c.stop(other)
    if not until(15, lambda: c.pays(leader)):
        return f"the restart of {other} was approved, and the cluster answers no call while it is down"
    return None


main(check)

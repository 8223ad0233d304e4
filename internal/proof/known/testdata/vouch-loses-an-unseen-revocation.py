"""A caller is revoked from a folder that is out of reach. A vouch for disks from before that must not let it call again."""

import shutil

from lab import CONTROL, WORK, Cluster, main, need

SURVIVORS = "b1", "c1"


def kill(cluster: Cluster, *names: str) -> None:
    for name in names:
        cluster.processes[name].kill()
        cluster.processes[name].wait()


def check() -> str | None:
    cluster = Cluster().up()
    olga = cluster.dir / "olga" if CONTROL else WORK / "away" / "olga"
    cluster.must("credentials", "olga", "--role", "operator", "--dir", cluster.dir, "-o", olga)
    kill(cluster, *SURVIVORS)
    for name in SURVIVORS:
        shutil.copytree(cluster.volume(name), WORK / f"old-{name}")
    cluster.up().must("revoke", "caller", "--dir", cluster.dir, "--credentials", olga)

    kill(cluster, *cluster.names)
    for name in SURVIVORS:
        shutil.rmtree(cluster.volume(name))
        shutil.copytree(WORK / f"old-{name}", cluster.volume(name))
    cluster.start(*SURVIVORS)
    need("the survivors to wait for a1 alone", lambda: all("waits for a1:" in cluster.status(name).get("reason", "") for name in SURVIVORS))
    cluster.must("vouch", "--accept-loss", "--yes")
    outcome = need("an answer", lambda: {cluster.call("b1", "add", account="ada", amount=1)} & {"ok", "revoked"})
    return "the revoked caller's payment ran" if "ok" in outcome else None


main(check)

"""An operator schedules an upgrade, and is revoked. A vouch for disks from before the revocation must not let that upgrade happen."""

import shutil
import time

from lab import BUILT, CONTROL, WORK, Cluster, main, need

SURVIVORS = "b1", "c1"
DELAY = 60


def kill(cluster: Cluster, *names: str) -> None:
    for name in names:
        cluster.processes[name].kill()
        cluster.processes[name].wait()


def check() -> str | None:
    cluster = Cluster().up()
    cluster.must("credentials", "olga", "--role", "operator", "--dir", cluster.dir)
    other = WORK / "other.wasm"
    other.write_bytes((BUILT / "notes.wasm").read_bytes() + b"\0\2\1x")  # a custom section
    cluster.must("upgrade", other, "--at", f"{DELAY}s", "--yes", "--skip-rehearsal", "--credentials", cluster.dir / "olga")
    due = time.monotonic() + DELAY
    if CONTROL:
        cluster.must("revoke", "olga")
    kill(cluster, *SURVIVORS)
    for name in SURVIVORS:
        shutil.copytree(cluster.volume(name), WORK / f"old-{name}")
    cluster.up().must("revoke", "olga")
    time.sleep(max(due + 1 - time.monotonic(), 0))
    need("a call", lambda: cluster.pays("a1"))
    assert cluster.status("a1")["version"] == 1, "the revocation came too late"

    kill(cluster, *cluster.names)
    for name in SURVIVORS:
        shutil.rmtree(cluster.volume(name))
        shutil.copytree(WORK / f"old-{name}", cluster.volume(name))
    cluster.start(*SURVIVORS)
    need("the survivors to wait for a1 alone", lambda: all("waits for a1:" in cluster.status(name).get("reason", "") for name in SURVIVORS))
    cluster.must("vouch", "--accept-loss", "--yes")
    need("a call", lambda: cluster.pays("b1"))
    return None if cluster.status("b1")["version"] == 1 else "the upgrade that the revoked operator had scheduled is active"


main(check)

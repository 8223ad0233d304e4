"""A voter's standard error is a pipe, whose reader exits. The voter then has a peer's restart to log."""

import os
import subprocess

from lab import CONTROL, Cluster, main, until


def check() -> str | None:
    c = Cluster()
    out, into = os.pipe()
    collector = subprocess.Popen("cat", stdin=out, stdout=subprocess.DEVNULL)
    os.close(out)
    c.start("a1", log=into)
    c.up()
    if not CONTROL:
        collector.kill()
        collector.wait()
    c.stop("b1")
    c.start("b1")
    if until(20, lambda: "a1" not in c.running()):
        return f"a1 ended with {c.processes['a1'].returncode}"
    return None


main(check)

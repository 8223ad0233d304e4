"""Each voter's standard error is a pipe to a collector. The collectors stop reading, as when their server is away."""

import contextlib
import os
import signal
import subprocess
import time

from lab import BUILT, CONTROL, Cluster, main, need, until


def check() -> str | None:
    c = Cluster(rules="v1")
    collectors = {}
    for name in c.names:
        out, into = os.pipe()
        collectors[into] = subprocess.Popen("cat", stdin=out, stdout=subprocess.DEVNULL)
        c.start(name, log=into)
    c.up()
    need("an account", lambda: c.call("a1", "open", key="open", account="ada") == "ok")
    for pipe, collector in {} if CONTROL else collectors.items():
        collector.send_signal(signal.SIGSTOP)
        os.waitpid(collector.pid, os.WUNTRACED)
        filler = os.open(f"/proc/self/fd/{pipe}", os.O_WRONLY | os.O_NONBLOCK)
        with contextlib.suppress(BlockingIOError):
            while True:  # This stands for the 64 KiB that the replica would log meanwhile.
                os.write(filler, b"\n")

    c.spawn("upgrade", BUILT / "v2.wasm", "--yes")
    end = time.monotonic() + 50
    while time.monotonic() < end:
        if not until(20, lambda: any(c.call(n, "topup", account="ada", amount=1_000_000) == "ok" for n in c.names)):
            return f"no voter answered any call for 20 s, with {len(c.running())} of 3 running"
        time.sleep(0.2)
    return None


main(check)

"""One TCP connection of a Go client goes silent. Its other one, and all new ones, work."""

import re
import subprocess
import time

from lab import BUILT, CONTROL, Cluster, drop, main, run


def check() -> str | None:
    c = Cluster().up()
    app = subprocess.Popen([BUILT / "lister", c.dir / "operator"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def versions() -> str:
        assert app.stdout
        print(file=app.stdin, flush=True)
        said = app.stdout.readline().strip()
        assert said, "the application has ended"
        return said

    def ports() -> set[str]:
        return set(re.findall(rf":(\d+) +127\.0\.0\.1:710\d .*pid={app.pid},", run("ss", "-tnpH", "state", "established")))

    time.sleep(5)
    before = ports()
    assert versions() == "ok"
    second = ports() - before or before  # A client with only one connection loses that.
    assert second
    if not CONTROL:
        drop((f"tcp {end} {port}" for port in second for end in ("sport", "dport")), hook="input")
    for _ in range(5):
        if (said := versions()) == "ok":
            return None
    return f"five requests for the versions failed, over 50 s. The last: {said}"


main(check)

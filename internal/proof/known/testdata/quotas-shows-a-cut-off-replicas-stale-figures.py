"""Site A is cut off from the other sites, where a quota is lowered and filled. The operator reaches all three."""

import time

from lab import CONTROL, Cluster, main, need, noise


def check() -> str | None:
    alone, rest = ["a1", "a2"], ["b1", "b2", "c1"]
    c = Cluster(alone + rest).up()
    if not CONTROL:
        c.cut(alone, rest)
    time.sleep(4)
    need("the majority to serve", lambda: c.pays(*rest))
    c.must("quotas", "--records", "1MiB", "--addr", c.address("b1"))
    need("a full quota", lambda: c.call("b1", "add", account=noise(16), note="n" * 50_000) == "state_full")
    for _ in range(100):
        code, said = c.cli("quotas")
        if code == 0 and "1.0 MiB" not in said and len(said.splitlines()) == 4:  # only the table, with no warning
            return f"calls get state_full at a quota of 1 MiB, but `rulebook quotas` exits with 0 and shows:\n{said}"
    return None


main(check)

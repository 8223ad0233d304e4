"""Site A is excused. After a power cut the other four voters return, three of them on empty disks."""

import time

from lab import CONTROL, Cluster, main, need, until


def check() -> str | None:
    lost, rest = ["a1", "a2", "a3"], ["b1", "b2", "c1", "c2"]
    c = Cluster(lost + rest).up()
    c.must("patience", "5s")
    c.kill(*lost)
    need("site A to be excused", lambda: all(sorted(c.status(n).get("excused") or []) == lost for n in rest))
    time.sleep(1)
    need("the four to serve", lambda: c.call("c2", "add", key="first", account="ada", amount=5) == "ok")
    c.kill(*rest)
    c.forget_witnesses(*rest)
    c.wipe(*rest[: 2 if CONTROL else 3])
    c.start(*rest)
    reply = until(35, lambda: c.request("b1", "/v1/call/get", {"account": "ada"}).get("reply"))
    if not reply:
        return "every voter that was not excused is back, three of seven disks are empty, and after 35 s nobody serves"
    assert reply["balance"] == 5, reply
    return None


main(check)

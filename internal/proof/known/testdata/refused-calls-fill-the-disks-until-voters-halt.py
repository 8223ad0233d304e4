"""While calls get disk_full, an application goes on sending one with a misspelt field."""

import time

from lab import CONTROL, THREE, Cluster, main, need


def check() -> str | None:
    c = Cluster(disks=dict.fromkeys(THREE, 150)).up()

    def full() -> bool:
        return c.call("a1", "get", account="ada") == "disk_full"

    for mib in 40, 30, 24, 20, 16, 12, 10, 8, 6, 4:
        for name in c.names:
            c.fill(name, leave_mib=mib)
        time.sleep(1.5)
        if full():
            break
    need("disk_full", full)
    before = c.status("a1")["index"]
    for _ in range(2000):
        c.request("a1", "/v1/call/get", {"account" if CONTROL else "acount": "ada"}, who="caller")
    if (logged := c.status("a1")["index"] - before) > 200:
        return f"2,000 refused calls added {logged} commands to the log of disks that are full"
    return None


main(check)

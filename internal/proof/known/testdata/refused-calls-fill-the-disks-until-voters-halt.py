"""While calls get disk_full, an application goes on sending one with a misspelt field."""

from lab import CONTROL, THREE, Cluster, main


def check() -> str | None:
    c = Cluster(disks=dict.fromkeys(THREE, 150)).up()
    c.fill_all()
    before = c.status("a1")["index"]
    for _ in range(2000):
        c.request("a1", "/v1/call/get", {"account" if CONTROL else "acount": "ada"}, who="caller")
    if (logged := c.status("a1")["index"] - before) > 200:
        return f"2,000 refused calls added {logged} commands to the log of disks that are full"
    return None


main(check)

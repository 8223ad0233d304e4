"""Other programs fill every voter's volume."""

from lab import CONTROL, THREE, Cluster, main, until


def check() -> str | None:
    c = Cluster(disks=dict.fromkeys(THREE, 150)).up()
    if not CONTROL:
        c.fill_all()
    c.probe(3)  # time enough for every voter to notice
    if "ok" not in (results := c.probe(2)) and until(10, lambda: "Any one may be restarted now" in c.cli("status")[1]):
        return f"status says that any voter may be restarted, while calls get {results}"
    return None


main(check)

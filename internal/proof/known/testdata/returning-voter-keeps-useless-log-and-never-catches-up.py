"""The state grows while a voter is away, until the others have trimmed the log that it lacks. All have equal volumes."""

from lab import CONTROL, THREE, Cluster, load, main, noise


def check() -> str | None:
    c = Cluster(disks=dict.fromkeys(THREE, 430)).up()

    def traffic(mib: int) -> None:
        load((mib << 20) // 60_000, lambda i: c.call(THREE[i % 2], "add", account="ada", junk=noise(60_000)), callers=4)

    def grow(mib: int) -> None:
        load((mib << 20) // 60_000, lambda i: c.call(THREE[i % 2], "add", account=f"a{i}", note=noise(60_000)), callers=4)

    traffic(400)
    if CONTROL:
        grow(92)
    c.stop("c1")
    if not CONTROL:
        grow(92)
    traffic(250)
    c.start("c1")
    if c.cli("status", "--wait", "40s")[0]:
        failed = c.metric("c1", 'rulebook_snapshots_total{result="fetch_failed"}')
        return f"c1 does not catch up: {failed:.0f} fetches failed, and it keeps {c.status('c1')['disk']['log_bytes'] >> 20} MiB of log"
    return None


main(check)

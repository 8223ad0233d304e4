"""Which replica to ask, and how long to wait for it."""

import collections
import contextlib
import functools
import ipaddress
import json
import random
import ssl
import threading
import time
from collections.abc import Sequence
from pathlib import Path

from ._forks import between_forks
from ._outcomes import Setback
from ._replica import Replica

# In seconds. A try waits four times the usual latency, within these bounds, and twice as long after each silent one.
LEAST_PATIENCE, MOST_PATIENCE = 0.25, 8.0
_PROBE_EVERY = 1.0


class Cluster:
    """Keeps to the first replica that serves. One that fails is shunned until it says that it is ready.

    Threads share it without a lock, since a lost update costs at most a probe or a try.
    """

    def __init__(self, folder: Path | None, addresses: Sequence[str], site: str | None) -> None:
        tls = between_forks(functools.partial(_load_tls, folder)) if folder else None
        if addresses:
            self.replicas = [Replica(address, "", tls) for address in addresses]
        elif folder:
            file = json.loads((folder / "cluster.json").read_bytes())
            self.replicas = [
                Replica(member["client"], member["site"], tls, observer=role == "observers")
                for role in ("replicas", "observers") for member in file.get(role, ())
                if member.get("stage") != "removed"
            ]
        else:
            raise ValueError("give a folder of credentials, or the addresses of a dev cluster")
        if not tls and not all(_is_loopback(replica.host) for replica in self.replicas):
            raise ValueError("a cluster beyond this machine needs a folder with ca.pem, cert.pem and key.pem")
        if site and all(replica.site != site for replica in self.replicas):
            raise ValueError(f"no replica is at the site {site!r}")
        self.replicas.sort(key=lambda replica: (replica.site != site, random.random()))
        self.closed = False
        self._latency = LEAST_PATIENCE

    def choose(self, failed: Sequence[Replica], needs_voter: bool) -> Replica:
        """Returns where to make a request's next try.

        A site's voters often fail together, and so do its observers. So those groups take turns once a try has failed.
        """
        candidates = needs_voter and self.voters() or self.replicas
        if failed:
            groups = collections.Counter((replica.site, replica.observer) for replica in failed)
            counts = {replica: groups[replica.site, replica.observer] for replica in candidates}
            fewest = min(counts.values())
            candidates = [replica for replica in candidates if counts[replica] == fewest]
        now = time.monotonic()
        for replica in candidates:
            if not replica.shunned_at and replica not in failed:
                return replica
            if replica.shunned_at and now - max(replica.shunned_at, replica.probed_at) > _PROBE_EVERY:
                replica.probed_at = now
                threading.Thread(target=_probe, args=(replica,), name="rulebook-probe", daemon=True).start()
        return min(candidates, key=lambda replica: (replica.shunned_at, failed.count(replica)))

    def voters(self) -> list[Replica]:
        """Returns the replicas that are not known to be observers."""
        return [replica for replica in self.replicas if not replica.observer]

    def patience(self) -> float:
        return min(max(4 * self._latency, LEAST_PATIENCE), MOST_PATIENCE)

    def served(self, replica: Replica, latency: float) -> None:
        replica.shunned_at = replica.silent_since = 0
        self._latency += (latency - self._latency) / 8

    def close(self) -> None:
        self.closed = True
        for replica in self.replicas:
            replica.disconnect()


def backoff(failures: int) -> float:
    """Returns how many seconds to pause after so many failures in a row."""
    return random.uniform(0.5, 1) * min(0.005 * 2.0 ** min(failures, 8), 1)


def _probe(replica: Replica) -> None:
    with contextlib.suppress(Setback):
        list(replica.stream("/readyz", _PROBE_EVERY))
        replica.shunned_at = replica.silent_since = 0


def _load_tls(folder: Path) -> ssl.SSLContext | None:
    authority, certificate, key = files = [folder / name for name in ("ca.pem", "cert.pem", "key.pem")]
    present = set(folder.iterdir())
    missing = [file.name for file in files if file not in present]
    if len(missing) == len(files):
        return None
    if missing:
        raise FileNotFoundError(f"the credentials in {folder} lack {' and '.join(missing)}")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.minimum_version = ssl.TLSVersion.TLSv1_3
    tls.load_verify_locations(authority)
    tls.load_cert_chain(certificate, key)
    return tls


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"

"""Tries a request at one replica after another, until it has an answer."""

import time
from dataclasses import dataclass
from typing import Any

from ._cluster import MOST_PATIENCE, Cluster, backoff
from ._key import Key
from ._outcomes import Setback
from ._replica import Replica

# These refusals ask for a pause. Any other that is retryable asks for another replica.
_BUSY = {"overloaded", "receipts_full", "catching_up", "not_ready", "record_stuck", "state_full"}


@dataclass(frozen=True)
class Request:
    """A write, a read if it has no key, or a GET if it has no body either."""

    path: str
    body: bytes = b""
    key: Key | None = None

    def headers(self) -> str:
        return self.key._headers() if self.key else "Rulebook-Read-Only: true\r\n"


def send(cluster: Cluster, request: Request, give_up: float) -> dict[str, Any]:
    """Returns the first answer, or raises a setback that is unknown if that of any try was."""
    timeout, usual = give_up - time.monotonic(), cluster.patience()
    patience, unknown, needs_voter = usual, False, False
    failures, failed, untrusted = 0, list[Replica](), set[Replica]()
    verdict = Setback("silent", "the time ran out before the first try")
    while not cluster.closed and (began := time.monotonic()) < give_up:
        replica = cluster.choose(failed, needs_voter)
        deadline = min(began + patience, give_up)
        # A caller's short timeout says nothing about a replica, until such silences add up to a whole patience.
        fair = min(replica.silent_since or began, began) + usual <= deadline
        try:
            answer = replica.ask(request.path, request.headers(), request.body, deadline, fair)
        except Setback as error:
            setback = error
        else:
            cluster.served(replica, time.monotonic() - began)
            return answer
        unknown = unknown or setback.unknown
        if not failures or setback.code not in ("silent", "unreachable"):  # Those say least about the cause.
            verdict = setback
        if setback.code == "untrusted":
            untrusted.add(replica)
            setback.retryable = len(untrusted) < len(cluster.replicas)
        if not setback.retryable:
            break
        if setback.code == "not_relayed":  # It still serves the other calls.
            replica.observer = needs_voter = True
            if cluster.voters():
                continue
            failed.append(replica)
        elif setback.code == "silent" and not fair:
            replica.silent_since = replica.silent_since or began
        elif setback.code not in _BUSY:
            replica.shunned_at = time.monotonic()
            failed.append(replica)
        failures += 1
        if setback.code == "silent":
            patience = min(2 * patience, MOST_PATIENCE)
        # A last try with no time for its answer would turn a sure refusal into an unknown.
        pause, reserve = 0 if setback.code == "silent" else backoff(failures), 0 if unknown else min(usual, timeout / 2)
        if time.monotonic() + pause + reserve > give_up:
            break
        time.sleep(pause)
    if cluster.closed:
        verdict = Setback("closed", "the client was closed", retryable=False)
    verdict.unknown = unknown
    raise verdict

"""Calls a method over gRPC, exactly once, whichever replicas are up.

On Debian it needs python3-grpcio, python3-protobuf, protobuf-compiler and protobuf-compiler-grpc:

    protoc -I ../../api --python_out=. --grpc_out=. \
        --plugin=protoc-gen-grpc=$(command -v grpc_python_plugin) rulebook.proto
    python3 call.py prod/caller topup '{"account": "alice", "amount": 5000000}'

To learn what became of a call that got no answer, add the ticket that its error gives.
"""

import json
import os
import pathlib
import queue
import sys
import time
from typing import Any

import grpc
from rulebook_pb2 import Answer, Command, Outcome, PingRequest
from rulebook_pb2_grpc import RulebookStub

RETRYABLE = (grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.DEADLINE_EXCEEDED)
HEAD_START, ONE_TRY, PATIENCE, LIFETIME = 0.25, 5, 60, 300  # seconds


def connect(folder: pathlib.Path) -> list[RulebookStub]:
    """Returns a stub for each replica in a credentials folder, or in that of `rulebook dev`."""
    addresses = [r["client"] for r in json.loads((folder / "cluster.json").read_text())["replicas"]]
    if not (folder / "ca.pem").exists():
        return [RulebookStub(grpc.insecure_channel(address)) for address in addresses]
    pems = [(folder / name).read_bytes() for name in ("ca.pem", "key.pem", "cert.pem")]
    return [RulebookStub(grpc.secure_channel(address, grpc.ssl_channel_credentials(*pems))) for address in addresses]


def first_answer(replicas: list[RulebookStub], method: str, request: object) -> Any:
    """Asks one replica after another, and moves the one that answers to the front.

    A replica that is late may only be slow, so its try goes on while the next begins.
    """
    ended: queue.Queue[grpc.Future] = queue.Queue()
    tries: dict[grpc.Future, RulebookStub] = {}
    latest = "no replica answered"

    def note(attempt: grpc.Future) -> None:
        nonlocal latest
        if attempt.code() in RETRYABLE:
            latest = attempt.details()
        else:
            ended.put(attempt)

    give_up = time.monotonic() + PATIENCE
    while time.monotonic() < give_up:
        replica = replicas[len(tries) % len(replicas)]
        attempt = getattr(replica, method).future(request, timeout=ONE_TRY)
        tries[attempt] = replica
        attempt.add_done_callback(note)
        try:  # More tries would not help a slow cluster.
            first = ended.get(timeout=HEAD_START if len(tries) < len(replicas) else 4 * HEAD_START)
        except queue.Empty:
            continue
        for attempt in tries:
            attempt.cancel()
        replicas.sort(key=lambda replica: replica is not tries[first])
        return first.result()
    raise TimeoutError(latest)


def call(replicas: list[RulebookStub], method: str, arguments: str, ticket: str = "") -> Answer:
    """Every attempt has the same id and deadline, which are the ticket. So a later one gets the answer of an earlier."""
    if not ticket:
        now = first_answer(replicas, "Ping", PingRequest()).time  # A deadline is in the cluster's time, not ours.
        ticket = f"{os.urandom(16).hex()}-{now + PATIENCE * 10**9}"
    key, deadline = ticket.split("-")
    command = Command(method=method, json=arguments, lifetime_seconds=LIFETIME)
    command.id, command.deadline = bytes.fromhex(key), int(deadline)
    try:
        return first_answer(replicas, "Call", command)
    except TimeoutError as error:
        raise TimeoutError(f"{error}. The call may have run. To ask again, add the ticket {ticket}") from error


if __name__ == "__main__":
    folder, *words = sys.argv[1:]
    try:
        answer = call(connect(pathlib.Path(folder)), *words)
    except grpc.RpcError as error:
        sys.exit(error.details())
    except TimeoutError as error:
        sys.exit(str(error))
    outcome = Outcome.Name(answer.outcome).removeprefix("OUTCOME_").lower()
    reason = f" ({answer.reason})" if answer.reason else ""
    print(f"{outcome}{reason} at index {answer.index}, under version {answer.version}: {answer.json}")
    sys.exit(outcome == "failed")

"""Calls a method over gRPC, exactly once, whichever replicas are up.

On Debian it needs python3-grpcio, python3-protobuf, protobuf-compiler and protobuf-compiler-grpc:

    protoc -I ../../api --python_out=. --grpc_out=. \
        --plugin=protoc-gen-grpc=$(command -v grpc_python_plugin) rulebook.proto
    python3 call.py prod/caller topup '{"account": "alice", "amount": 5000000}'
"""

import itertools
import json
import os
import pathlib
import sys
import time

import grpc
from rulebook_pb2 import Command, Outcome, PingRequest
from rulebook_pb2_grpc import RulebookStub

RETRYABLE = (grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.DEADLINE_EXCEEDED)
PATIENCE = 60  # seconds


def connect(folder):
    """Returns a stub for each replica in a credentials folder."""
    pems = [(folder / name).read_bytes() for name in ("ca.pem", "key.pem", "cert.pem")]
    replicas = json.loads((folder / "cluster.json").read_text())["replicas"]
    return [RulebookStub(grpc.secure_channel(r["client"], grpc.ssl_channel_credentials(*pems))) for r in replicas]


def call(replicas, method, arguments):
    """Every attempt has the same id and deadline, so a later one gets the answer of an earlier."""
    command = Command(method=method, json=arguments, id=os.urandom(16))
    give_up = time.monotonic() + PATIENCE
    for replica in itertools.cycle(replicas):
        try:
            if not command.deadline:  # It is in the cluster's time, not this machine's.
                command.deadline = replica.Ping(PingRequest(), timeout=1).time + PATIENCE * 10**9
            return replica.Call(command, timeout=1)
        except grpc.RpcError as error:
            if error.code() not in RETRYABLE or time.monotonic() > give_up:
                raise
            time.sleep(0.05)


if __name__ == "__main__":
    folder, method, arguments = sys.argv[1:]
    try:
        answer = call(connect(pathlib.Path(folder)), method, arguments)
    except grpc.RpcError as error:
        sys.exit(error.details())
    outcome = Outcome.Name(answer.outcome).removeprefix("OUTCOME_").lower()
    reason = f" ({answer.reason})" if answer.reason else ""
    print(f"{outcome}{reason} at index {answer.index}, under version {answer.version}: {answer.json}")

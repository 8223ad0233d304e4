"""The voters have host names, and all serve. The first of two name servers falls silent."""

import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

from lab import CONTROL, WORK, Cluster, main, run


class NameServer:
    """Gives every name the address 127.0.0.1."""

    def __init__(self, address: str) -> None:
        self.silent = False
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self) -> None:
        while True:
            query, asker = self.socket.recvfrom(1500)
            end = query.index(0, 12) + 5
            wants_ipv4 = query[end - 4 : end - 2] == b"\0\1"
            reply = query[:2] + struct.pack(">5H", 0x8580, 1, wants_ipv4, 0, 0) + query[12:end]
            if wants_ipv4:
                reply += struct.pack(">HHHIH", 0xC00C, 1, 1, 300, 4) + socket.inet_aton("127.0.0.1")
            if not self.silent:
                self.socket.sendto(reply, asker)


def check() -> str | None:
    (WORK / "resolv.conf").write_text("nameserver 127.0.0.61\nnameserver 127.0.0.62\n")
    run("mount", "--bind", WORK / "resolv.conf", "/etc/resolv.conf")
    first = NameServer("127.0.0.61")
    NameServer("127.0.0.62")
    c = Cluster(domain="ledger.test").up()
    first.silent = not CONTROL
    c.must("call", "add", '{"account": "ada"}', "--timeout=60s")  # So the cluster is within reach.
    commands = [["status"], ["status", "--wait", "20s"], ["backup", f"{WORK}/night.backup"], ["export", f"{WORK}/night.jsonl"]]
    with ThreadPoolExecutor() as pool:
        results = list(pool.map(lambda command: c.cli(*command, "--timeout=30s"), commands))
    if failed := [f"{command[0]}: {said}" for command, (code, said) in zip(commands, results) if code]:
        return f"calls work, but these failed in spite of --timeout 30s: {failed}"
    return None


main(check)

"""The types that each version of the rules gives its values. JSON alone cannot tell a string from bytes."""

import json
import os
import re
import threading
import time

from ._cluster import Cluster
from ._codec import Shape
from ._outcomes import Setback
from ._tries import Request, send

Shapes = dict[tuple[str, str], Shape]  # by "arguments", "reply" or "event", and then a name

_FIELD = re.compile(r"([\w.-]+) (?:\[\d*\])?(\w*)")


class Versions:
    """Asks the cluster about each version once."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._known: dict[tuple[str, int], Shapes] = {}
        self._asking: dict[int, threading.Lock] = {}  # by process, since a fork may copy one that is held

    def shapes(self, history: str, version: int, give_up: float) -> Shapes:
        """Waits for at least one try, or a caller with time for only one round trip would never learn them."""
        if (history, version) not in self._known:
            give_up = max(give_up, time.monotonic() + self._cluster.patience())
            asking = self._asking.setdefault(os.getpid(), threading.Lock())
            if not asking.acquire(timeout=max(give_up - time.monotonic(), 0)):
                raise Setback("silent", f"the description of version {version} did not come in time")
            try:
                if (history, version) not in self._known:
                    self._known[history, version] = self._ask(version, give_up)
            finally:
                asking.release()
        return self._known[history, version]

    def _ask(self, version: int, give_up: float) -> Shapes:
        description = send(self._cluster, Request(f"/v1/describe?version={version}"), give_up)
        shapes = {("event", event["name"]): _parse(event["value"]) for event in description.get("events", ())}
        for method in description.get("methods", ()):
            shapes.update({(part, method["name"]): _parse(method[part]) for part in ("arguments", "reply")})
        return shapes


def _parse(text: str) -> Shape:
    """Reads a type such as {account string, lines []{price int64}}."""
    def member(field: re.Match[str]) -> str:
        kind = "integer" if "int" in field[2] else field[2]
        return f'"{field[1]}":' + (kind and f'"{kind}"')

    shape: Shape = json.loads(_FIELD.sub(member, text))
    return shape

"""Keeps a fork from copying OpenSSL's locks while they are held, after which the child would wait for ever."""

import os
import threading
import time
from collections.abc import Callable
from typing import TypeVar

_T = TypeVar("_T")


class _Gate:
    def __init__(self) -> None:
        self.open()

    def open(self) -> None:
        self.entrance = threading.RLock()  # A signal's handler may fork in a thread that holds it.
        self.inside: set[int] = set()

    def close(self) -> None:
        self.entrance.acquire()
        while self.inside - {threading.get_ident()}:
            time.sleep(0.0001)


_gate = _Gate()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_gate.close, after_in_parent=lambda: _gate.entrance.release(), after_in_child=_gate.open)


def between_forks(step: Callable[[], _T]) -> _T:
    """Runs a step that never waits for the network. Any number may run at once, and a fork waits for them."""
    thread = threading.get_ident()
    try:
        with _gate.entrance:
            _gate.inside.add(thread)
        return step()
    finally:
        _gate.inside.discard(thread)

"""Idempotency keys."""

import math
import re
import secrets
from datetime import UTC, datetime, timedelta

_NAME = re.compile(r"[!-~]([ -~]{0,253}[!-~])?")
_MINUTE = timedelta(minutes=1)


class Key:
    """Makes a write run at most once, however often and however late it is sent.

    Every copy must have the same name, first_sent and lifetime, so take them from what you have stored, such as an
    order's number and the time when it was made. Until the lifetime has passed since first_sent, a copy runs or gets
    the first answer. A later one never runs.
    """

    def __init__(self, name: str, first_sent: datetime, lifetime: timedelta = timedelta(days=1)) -> None:
        if not _NAME.fullmatch(name):
            raise ValueError("a key's name is 1 to 255 printable ASCII characters, with no space at either end")
        if first_sent.utcoffset() is None:
            raise ValueError("first_sent needs a time zone, as in datetime.now(UTC)")
        if not timedelta(seconds=1) <= lifetime <= timedelta(hours=25):
            raise ValueError("a key's lifetime is from one second to 25 hours")
        self.name = name
        self.first_sent = first_sent.astimezone(UTC)
        self.lifetime = lifetime
        self._calls: list[None] = []  # one item for each call that ran or may run. Threads may append and pop at once

    @classmethod
    def random(cls) -> "Key":
        """Returns a new key that lasts five minutes, as for a write that is given none."""
        return cls(secrets.token_hex(16), datetime.now(UTC), 5 * _MINUTE)

    def __repr__(self) -> str:
        return f"Key({self.name!r}, {self.first_sent!r}, {self.lifetime!r})"

    def _headers(self) -> str:
        # The deadline also binds a replica that is too old to know the time of first sending.
        deadline = min(datetime.now(UTC) + _MINUTE, self.first_sent + max(self.lifetime, _MINUTE))
        return (
            f"Idempotency-Key: {self.name}\r\n"
            f"Idempotency-First-Sent: {self.first_sent.isoformat()}\r\n"
            f"Idempotency-Lifetime: {math.ceil(self.lifetime.total_seconds())}\r\n"
            f"Idempotency-Deadline: {deadline.isoformat()}\r\n"
        )

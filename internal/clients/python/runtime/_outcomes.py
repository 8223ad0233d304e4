"""The ways in which a call can end."""

from dataclasses import dataclass, field
from datetime import datetime
from typing import Any, Generic, TypeVar

from ._key import Key

Reply = TypeVar("Reply")


@dataclass(frozen=True)
class Answer(Generic[Reply]):
    """The result of a call that the rules ran."""

    reply: Reply
    index: int
    history: str
    version: int
    time: datetime
    kept_until: datetime | None  # how long a write's key is kept
    raw: dict[str, Any] = field(repr=False)  # the JSON as it came, with any fields that this client does not know


class RulebookError(Exception):
    """A call that is not known to have taken effect, or a feed that cannot go on."""


class Declined(RulebookError):
    """The rules said no, and nothing changed."""

    def __init__(self, reason: str, answer: Answer[Any]) -> None:
        super().__init__(reason, answer)
        self.reason = reason
        self.answer = answer

    def __str__(self) -> str:
        return self.reason


class Failed(RulebookError):
    """The rules panicked or met a limit, and nothing changed."""

    def __init__(self, reason: str, answer: Answer[None]) -> None:
        super().__init__(reason, answer)
        self.reason = reason
        self.answer = answer

    def __str__(self) -> str:
        return self.reason


class Refused(RulebookError):
    """No try of the call ran, and none will. If it is retryable, the same call may succeed later."""

    def __init__(self, code: str, message: str, retryable: bool) -> None:
        super().__init__(code, message, retryable)
        self.code = code
        self.message = message
        self.retryable = retryable

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class Unknown(RulebookError):
    """The write may have run, or may yet. To find out, make the same call again with this key."""

    def __init__(self, code: str, message: str, key: Key) -> None:
        super().__init__(code, message, key)
        self.code = code
        self.message = message
        self.key = key

    def __str__(self) -> str:
        return f"{self.code}: {self.message} (the write may have run; its key is {self.key.name})"


class Setback(Exception):
    """Why one try got no answer. It never leaves the client."""

    def __init__(self, code: str, message: str, retryable: bool = True, unknown: bool = False) -> None:
        self.code = code
        self.message = message
        self.retryable = retryable
        self.unknown = unknown

    @classmethod
    def from_refusal(cls, refusal: dict[str, Any]) -> "Setback":
        return cls(refusal["code"], refusal["message"], refusal["retryable"], refusal["unknown"])

    def refused(self) -> Refused:
        return Refused(self.code, self.message, self.retryable)

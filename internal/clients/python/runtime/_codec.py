"""Turns dataclasses into JSON values and back, as their annotations direct."""

import base64
import dataclasses
import json
import math
import re
import typing
from collections.abc import Sequence
from typing import Annotated, Any, Protocol

# A shape is a type without its lists, which JSON shows, and with all integers alike. A struct's has its fields' shapes.
Shape = str | dict[str, "Shape"]

_NEGATIVE_ZERO = re.compile(rb"-0[,\]}]")


class Misfit(ValueError):
    """A value that its field cannot hold."""

    def __init__(self, problem: str, path: str = "") -> None:
        super().__init__(problem, path)
        self.problem = problem
        self.path = path

    def __str__(self) -> str:
        return f"{self.path.removeprefix('.')} {self.problem}"

    def under(self, parent: str) -> "Misfit":
        return Misfit(self.problem, parent + self.path)


class Codec(Protocol):
    @property
    def shape(self) -> Shape: ...

    def encode(self, value: Any) -> Any:
        """Returns the JSON value, which is falsy only for a zero."""

    def decode(self, value: Any) -> Any:
        """Takes a JSON value, or None for a field that is absent and so zero."""


@dataclasses.dataclass(frozen=True)
class Named:
    """Gives the name that a field has in JSON, where Python needs another."""

    name: str


@dataclasses.dataclass(frozen=True)
class AtMost:
    """Gives the length of an array. The replica fills a shorter one with zeros."""

    length: int


@dataclasses.dataclass(frozen=True)
class Between:
    """Gives the range of an integer."""

    least: int
    most: int
    shape = "integer"

    def encode(self, value: Any) -> int:
        if isinstance(value, int) and not isinstance(value, bool) and self.least <= value <= self.most:
            return value
        raise Misfit(f"must be an int from {self.least} to {self.most}")

    def decode(self, value: Any) -> int:
        return 0 if value is None else _expect(value, int)


Int8 = Annotated[int, Between(-2**7, 2**7 - 1)]
Int16 = Annotated[int, Between(-2**15, 2**15 - 1)]
Int32 = Annotated[int, Between(-2**31, 2**31 - 1)]
Int64 = Annotated[int, Between(-2**63, 2**63 - 1)]
Uint8 = Annotated[int, Between(0, 2**8 - 1)]
Uint16 = Annotated[int, Between(0, 2**16 - 1)]
Uint32 = Annotated[int, Between(0, 2**32 - 1)]
Uint64 = Annotated[int, Between(0, 2**64 - 1)]

_T = typing.TypeVar("_T")


def _expect(value: Any, kind: type[_T]) -> _T:
    if not isinstance(value, kind):
        raise Misfit(f"must be {kind.__name__}, not {type(value).__name__}")
    return value


class _Bool:
    shape = "bool"

    def encode(self, value: Any) -> bool:
        return _expect(value, bool)

    def decode(self, value: Any) -> bool:
        return value is not None and _expect(value, bool)


class _Float:
    shape = "float64"

    def encode(self, value: Any) -> str | int:
        if isinstance(value, bool) or not isinstance(value, (int, float)):
            raise Misfit(f"must be float, not {type(value).__name__}")
        number = float(value)
        # As a string, it can also be NaN, infinite or a negative zero.
        return repr(number) if number or math.copysign(1, number) < 0 else 0

    def decode(self, value: Any) -> float:
        if isinstance(value, (int, float)) or value in (None, "NaN", "+Inf", "-Inf"):
            return 0.0 if value is None else float(value)
        raise Misfit("must be a number")


class _String:
    shape = "string"

    def encode(self, value: Any) -> str:
        text = _expect(value, str)
        try:
            text.encode()
        except UnicodeEncodeError:
            raise Misfit("has half of a surrogate pair") from None
        return text

    def decode(self, value: Any) -> str:
        return "" if value is None else _expect(value, str)


class _Bytes:
    shape = "bytes"

    def encode(self, value: Any) -> str:
        if not isinstance(value, (bytes, bytearray)):
            raise Misfit(f"must be bytes, not {type(value).__name__}")
        return base64.b64encode(value).decode()

    def decode(self, value: Any) -> bytes:
        return b"" if value is None else base64.b64decode(_expect(value, str), validate=True)


@dataclasses.dataclass(frozen=True)
class _List:
    item: Codec
    most: float

    @property
    def shape(self) -> Shape:
        return self.item.shape

    def encode(self, value: Any) -> list[Any]:
        if not isinstance(value, Sequence) or isinstance(value, (str, bytes)):
            raise Misfit(f"must be a list, not {type(value).__name__}")
        if len(value) > self.most:
            raise Misfit(f"must have at most {self.most} items")
        items: list[Any] = []
        try:
            items.extend(map(self.item.encode, value))
        except Misfit as misfit:
            raise misfit.under(f"[{len(items)}]") from None
        return items

    def decode(self, value: Any) -> list[Any]:
        return [] if value is None else list(map(self.item.decode, _expect(value, list)))


@dataclasses.dataclass(frozen=True)
class _Optional:
    struct: Codec

    @property
    def shape(self) -> Shape:
        return self.struct.shape

    def encode(self, value: Any) -> Any:
        return None if value is None else self.struct.encode(value)

    def decode(self, value: Any) -> Any:
        return self.struct.decode(value)


class _Field(typing.NamedTuple):
    attribute: str
    name: str
    codec: Codec
    required: bool


class _Struct:
    def __init__(self, cls: type) -> None:
        self.cls = cls
        self.fields: list[_Field] = []
        hints = typing.get_type_hints(cls, include_extras=True)
        for field in dataclasses.fields(cls):
            hint = hints[field.name]
            name = _mark(hint, Named) or Named(field.name)
            self.fields.append(_Field(field.name, name.name, _codec_of(hint), field.default is dataclasses.MISSING))
        self.shape: Shape = {field.name: field.codec.shape for field in self.fields}

    def encode(self, value: Any) -> dict[str, Any]:
        """Leaves out the optional fields that are zero, so that rules which lack them take the call too."""
        _expect(value, self.cls)
        members = {}
        for attribute, name, codec, required in self.fields:
            try:
                member = codec.encode(getattr(value, attribute))
            except Misfit as misfit:
                raise misfit.under(f".{attribute}") from None
            if member or required:
                members[name] = member
        return members

    def decode(self, value: Any) -> Any:
        members = {} if value is None else _expect(value, dict)
        values = {}
        for attribute, name, codec, _ in self.fields:
            try:
                values[attribute] = codec.decode(members.get(name))
            except Misfit as misfit:
                raise misfit.under(f".{attribute}") from None
        return self.cls(**values)


_SCALARS: dict[type, Codec] = {bool: _Bool(), float: _Float(), str: _String(), bytes: _Bytes()}
_STRUCTS: dict[type, _Struct] = {}


def _mark(hint: Any, kind: type[_T]) -> _T | None:
    return next((mark for mark in getattr(hint, "__metadata__", ()) if isinstance(mark, kind)), None)


def _codec_of(hint: Any) -> Codec:
    bare = typing.get_args(hint)[0] if typing.get_origin(hint) is Annotated else hint
    if typing.get_origin(bare) in (list, Sequence):
        array = _mark(hint, AtMost)
        return _List(_codec_of(typing.get_args(bare)[0]), array.length if array else math.inf)
    if type(None) in typing.get_args(bare):
        return _Optional(_struct_of(typing.get_args(bare)[0]))
    return _mark(hint, Between) or _SCALARS.get(bare) or _struct_of(bare)


def _struct_of(cls: type) -> _Struct:
    return _STRUCTS.get(cls) or _STRUCTS.setdefault(cls, _Struct(cls))


def encode(struct: object) -> dict[str, Any]:
    return _struct_of(type(struct)).encode(struct)


def decode(cls: type[_T], members: object, described: Shape | None = None) -> _T:
    """Takes the shape that the value's own version gives it, if that is known."""
    codec = _struct_of(cls)
    if described is not None:
        _compare(codec.shape, described, "")
    struct: _T = codec.decode(members)
    return struct


def _compare(own: Shape, described: Shape, path: str) -> None:
    if own == described:
        return
    if isinstance(own, str) or isinstance(described, str):
        raise Misfit(f"has the type {described if isinstance(described, str) else 'struct'} in its version", path)
    for name in own.keys() & described.keys():
        _compare(own[name], described[name], f"{path}.{name}")


def parse_json(text: bytes | bytearray) -> Any:
    """Keeps the sign of the float -0, which looks like an integer."""
    if _NEGATIVE_ZERO.search(text):
        return json.loads(text, parse_int=lambda digits: -0.0 if digits == "-0" else int(digits))
    return json.loads(text)

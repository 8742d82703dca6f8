"""Checks and encodes what the caller gives, so that a mistake is refused before anything is sent."""
import dataclasses
import json
import re
from decimal import Decimal
from typing import Any
from urllib.parse import quote

from ._errors import TandemError

# Python writes the floats from 10^16 to 10^20 so. Smaller ones have all their digits, and larger ones fit no integer.
_STRING_OR_LARGE_FLOAT = re.compile(rb'"[^"\\]*(?:\\.[^"\\]*)*"|(\d\.\d+e\+1[6-9])\b')


def _as_plain(value: object) -> object:
    if dataclasses.is_dataclass(value) and not isinstance(value, type):
        return {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    raise TypeError(f"it has a value of type {type(value).__name__}")


_encode = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=_as_plain).encode


def to_json(value: Any) -> bytes:
    try:
        return _encode(value).encode()
    except (TypeError, ValueError, RecursionError) as error:
        raise TandemError("refused", f"JSON cannot hold this: {error}") from None


def _spell_out(token: re.Match[bytes]) -> bytes:
    if token[1] is None:
        return token[0]
    exact = int(float(token[1]))
    return token[1] if Decimal(token[1].decode()) == exact else b"%d.5" % exact


def input_to_json(value: Any) -> bytes:
    """A large float may print as one integer and equal another, and nobody can tell which was meant. It is sent with a
    half added: a floating-point field reads that as the same value, and an integer field refuses it."""
    text = to_json(value)
    return _STRING_OR_LARGE_FLOAT.sub(_spell_out, text) if b"e+1" in text else text


def key_to_json(key: str) -> bytes:
    if not isinstance(key, str) or not key:
        raise TandemError("refused", f"key: expected text that is not empty, got {key!r}")
    return to_json(key)


def explain_refusal(detail: str) -> str:
    """Puts a box's refusal of such a float in the sender's terms."""
    return re.sub(r"(\d{17,})\.5 is not a whole number", r"\1 is beyond 2^53 and may be rounded: send an int", detail)


def escape(text: str) -> str:
    """As one part of a URL."""
    try:
        return quote(text, safe="")
    except (TypeError, ValueError):
        raise TandemError("refused", f"expected text, got {text!r}") from None


def split_name(process: str) -> tuple[str, str]:
    kind, _, key = process.partition("/") if isinstance(process, str) else ("", "", "")
    if not kind or not key:
        raise TandemError("refused", f"expected TYPE/KEY, got {process!r}")
    return kind, key

"""Checks and encodes what the caller gives, so that a mistake is refused before anything is sent."""
import dataclasses
import json
from typing import Any
from urllib.parse import quote

from ._errors import TandemError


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

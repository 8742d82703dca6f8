"""The states of many processes from one cut. A scan either ends whole or raises."""
import json
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from ._boxes import Boxes, Exchange, Request
from ._errors import TandemError
from ._text import escape

# Leaving a box costs the whole scan, so it must be much quieter than for other requests.
_HEARTBEAT = 1.0
_SILENCE = 30.0

_LastLine = dict[str, Any]


class State(NamedTuple):
    process: str
    state: Any


class Mail(NamedTuple):
    """A message that the cut found sent and not yet handled."""
    sender: str
    receiver: str
    type: str
    body: Any


def _parse(text: bytes) -> tuple[list[State | Mail], _LastLine | None]:
    """The items of some lines, and the last line if the scan is whole."""
    items: list[State | Mail] = []
    for line in json.loads(b"[%b]" % text.rstrip().replace(b"\n", b",")):
        if "process" in line:
            items.append(State(line["process"], line["state"]))
        elif "from" in line:
            items.append(Mail(line["from"], line["to"], line["type"], line["body"]))
        elif "end" in line:
            return items, line
        else:
            raise TandemError("unavailable", line["error"])
    return items, None


def scan(boxes: Boxes, prefix: str, fields: Sequence[str], mail: bool, allow_waiting: bool) -> Iterator[State | Mail]:
    """Returns once the cut is taken. Until then another box can take over."""
    if isinstance(fields, str):
        raise TandemError("refused", "fields: expected a list of names")
    path = f"/v1/states?prefix={escape(prefix)}&fields={','.join(map(escape, fields))}&mail={str(bool(mail)).lower()}"
    timing = boxes.timing._replace(heartbeat=max(boxes.timing.heartbeat, _HEARTBEAT), silence=_SILENCE)

    def start(failures: int) -> Iterator[State | Mail]:
        exchange = Exchange(boxes, Request("GET", path), failures, timing)
        while True:
            items, last = exchange.more(b"\n", _parse)
            if items or last:
                return _rest(exchange, items, last, allow_waiting)

    return boxes.persist(start)


def _rest(exchange: Exchange, items: list[State | Mail], last: _LastLine | None,
          allow_waiting: bool) -> Iterator[State | Mail]:
    try:
        yield from items
        while last is None:
            items, last = exchange.more(b"\n", _parse)
            yield from items
    except TandemError as error:
        raise TandemError(error.kind, f"the scan broke off, so discard it and ask again: {error}") from None
    finally:
        exchange.close()
    if "waiting_inputs" in last and not allow_waiting:
        raise TandemError("unavailable", f"the states lack acknowledged inputs, {last['waiting_inputs']} in all, that "
                                         f"wait at parked processes such as {last['waiting_at']}. Resume those and "
                                         "scan again, or set allow_waiting")

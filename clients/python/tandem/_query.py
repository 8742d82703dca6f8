"""The answer to a query in SQL. It comes whole or not at all, so another box can always take over."""
import json
from typing import Any

from ._boxes import Boxes, Exchange, Request
from ._errors import TandemError
from ._text import to_json

# A box says nothing until it has the whole answer, and makes attempts for 30 s.
_HEARTBEAT = 1.0
_SILENCE = 60.0

Row = dict[str, Any]


def _parse(text: bytes) -> tuple[list[Row], Row]:
    """Only the last line ends the answer, since a column may have any name."""
    rows: list[Row] = json.loads(b"[%b]" % text.rstrip().replace(b"\n", b","))
    last = dict(rows.pop())
    is_last = last.get("end") is True or "end" in last and "waiting_inputs" in last
    if not is_last or last["count"] != len(rows):
        raise TandemError("unavailable", f"the answer broke off: {last.get('error', 'it has no end')}")
    return rows, last


def query(boxes: Boxes, sql: str, enum_names: bool, allow_waiting: bool) -> list[Row]:
    request = Request("POST", f"/v1/query?enum_names={str(bool(enum_names)).lower()}", to_json({"sql": sql}))
    timing = boxes.timing._replace(heartbeat=max(boxes.timing.heartbeat, _HEARTBEAT), silence=_SILENCE)
    rows, last = boxes.persist(lambda failures: Exchange(boxes, request, failures, timing).whole(_parse))
    if "waiting_inputs" in last and not allow_waiting:
        raise TandemError("unavailable", f"the answer lacks acknowledged inputs, {last['waiting_inputs']} in all, that "
                                         f"wait at parked processes such as {last.get('waiting_at')}. Resume those and "
                                         "ask again, or set allow_waiting")
    return rows

"""The calls that a program makes."""
import json
import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, Literal, overload

from ._boxes import Boxes, Request, Timing, Token, checked_token, endpoints_of
from ._consumer import Consumer
from ._errors import SendManyError, TandemError
from ._follower import Follower, Position, Record
from ._query import query
from ._scan import Mail, State, scan
from ._sender import Sender
from ._stream import Stream
from ._text import escape, split_name, to_json

_WINDOW_BYTES = 64 << 20


def _load(access: str | os.PathLike[str] | Mapping[str, Any]) -> Mapping[str, Any]:
    try:
        if not isinstance(access, Mapping):
            with open(os.fspath(access), "rb") as file:
                access = dict(json.load(file))
        return {"ca": access.get("ca"), "endpoints": access["endpoints"], "token": access.get("token")}
    except (OSError, ValueError, TypeError, KeyError) as error:
        raise TandemError("refused", f"expected a cluster.json, with endpoints and a token: {error!r}") from None


class Client:
    """Each call blocks, and fails with a TandemError. Threads may share a client, and their inputs share batches.

    After a fork, the child's copy starts afresh, with its own producer and connections.
    """

    def __init__(self, access: str | os.PathLike[str] | Mapping[str, Any], *, token: Token | None = None,
                 heartbeat: float = 0.03, silence: float = 1, patience: float = 30, window: int = 20_000,
                 even_if_held: bool = False) -> None:
        """`access` is the path of cluster.json, or its contents. Times are in seconds.

        For tokens that expire, `token` is a function. Any thread may call it, before each request, so it should keep
        a token and renew that well before its end.
        """
        for name, value in dict(heartbeat=heartbeat, silence=silence, patience=patience, window=window).items():
            if not isinstance(value, (int, float)) or not value > 0:
                raise TandemError("refused", f"{name}: expected a number above zero")
        access = _load(access)
        token = access["token"] if token is None else token
        if not callable(token):
            token = checked_token(token)
        self._settings = endpoints_of(access["endpoints"], access["ca"]), token, Timing(heartbeat, silence, patience)
        self._window = window
        self._even_if_held = even_if_held
        self._start()

    @property
    def producer(self) -> str:
        """The name under which the cluster remembers this client's numbers. It is replaced after a week."""
        return self._sender.producer.latest().name

    @property
    def endpoint(self) -> str:
        """That of the box in use."""
        return self._boxes.current.url

    def send(self, process: str, message: str, body: Any = None, *, key: str | None = None) -> None:
        """Returns once the input is on three disks. `body` is a dict or a dataclass.

        `key` names the input at its process. For 24 hours, an input with that key is applied once, even if the program
        restarts and sends it again. The repeat gets the first outcome, and a different message under it is refused.
        """
        self._exchange(process, message, body, key, wants_reply=False)

    def ask(self, process: str, message: str, body: Any = None, *, key: str | None = None) -> Any:
        """Like `send`, and returns the handler's reply, or None."""
        return self._exchange(process, message, body, key, wants_reply=True)

    def send_many(self, inputs: Iterable[tuple[str, str, Any] | tuple[str, str, Any, str | None]],
                  on_refused: Callable[[int, TandemError], object] | None = None) -> int:
        """Sends each (process, message, body) without waiting for the one before. Returns how many were saved.
        A fourth item is the input's key, as for `send`.

        After a failure it takes no more, waits for those under way, and raises SendManyError. With `on_refused`, an
        invalid input is no failure: that function gets its place, from 0, and its error.
        """
        boxes, sender = self._own_parts()
        call = sender.begin()
        failures: dict[int, TandemError] = {}
        taken = refused = 0

        def note(errors: dict[int, TandemError]) -> None:
            nonlocal refused
            for place, error in errors.items():
                if on_refused and error.kind == "refused":
                    refused += 1
                    on_refused(place, error)
                else:
                    failures[place] = error

        def finish() -> None:
            sender.wait(call)
            note(sender.take_failures(call))
            if failures:
                raise SendManyError(taken, failures)

        try:
            for given in inputs:
                process, message, body, key = (*given, None) if len(given) == 3 else given
                taken += 1
                try:
                    sender.add(call, taken - 1, process, message, body, key)
                except TandemError as error:
                    boxes.check_process()
                    note({taken - 1: error})
                if call.pending >= self._window or call.pending_bytes >= _WINDOW_BYTES:
                    sender.wait(call, self._window - 1, _WINDOW_BYTES - 1)
                if call.failures:
                    note(sender.take_failures(call))
                if failures:
                    break
        except Exception:
            finish()  # So that the caller knows what became of all that the iterable gave.
            raise
        finish()
        return taken - refused

    def inspect(self, process: str) -> dict[str, Any] | None:
        """The process with its "state", or None if it is not running."""
        kind, key = split_name(process)
        try:
            return self._boxes.call(Request("GET", f"/v1/processes/{escape(kind)}/{escape(key)}"))
        except TandemError as error:
            if error.status == 404:
                return None
            raise

    def status(self) -> dict[str, Any]:
        """One box's view. If that box is out of touch with the others, the next call asks another."""
        boxes = self._boxes
        status = boxes.call(Request("GET", "/v1/status"))
        if not status["in_touch"]:
            boxes.leave(boxes.current)
        return status

    def follow(self, process: str, after: int | None = None, era: int = 0) -> Stream[Record]:
        """The output after a record's number. Without one, it has all that is emitted once this has returned."""
        split_name(process)
        return self.follow_many({process: None if after is None else Position(after, era)})

    def follow_many(self, processes: Iterable[str] | Mapping[str, Position | None]) -> Stream[Record]:
        """The same for any number of processes, over one connection."""
        return Follower(self._boxes, processes if isinstance(processes, Mapping) else dict.fromkeys(processes))

    def consume(self, name: str, prefix: str | None = None, *, types: Sequence[str] = (),
                after: str | None = None) -> Consumer:
        """A consumer's records, after the given id or else its last acknowledgement. A prefix first creates it."""
        if prefix is not None:
            spec = {"prefix": prefix} | ({"types": types} if types else {})
            self._boxes.command(Request("PUT", f"/v1/consumers/{escape(name)}", to_json(spec)))
        elif types:
            raise TandemError("refused", "types: a consumer gets them when it is created, so give its prefix too")
        return Consumer(self._boxes, name, after)

    def consumers(self) -> list[dict[str, Any]]:
        """Each with its "name", "prefix", "types" and the number of "records" that it keeps."""
        return list(self._boxes.call(Request("GET", "/v1/consumers"))["consumers"])

    @overload
    def scan(self, prefix: str = "", fields: Sequence[str] = (), *, mail: Literal[False] = False,
             allow_waiting: bool = False) -> Iterator[State]:
        ...

    @overload
    def scan(self, prefix: str = "", fields: Sequence[str] = (), *, mail: bool,
             allow_waiting: bool = False) -> Iterator[State | Mail]:
        ...

    def scan(self, prefix: str = "", fields: Sequence[str] = (), *, mail: bool = False,
             allow_waiting: bool = False) -> Iterator[State | Mail]:
        """Every process under the prefix, in no order, all from one cut. The iterator raises if the scan breaks off.

        An input that a parked process has acknowledged is in no state yet. Without `allow_waiting`, a scan that meets
        one raises after its last state.
        """
        return scan(self._boxes, prefix, fields, mail, allow_waiting)

    def query(self, sql: str, *, enum_names: bool = False, allow_waiting: bool = False) -> list[dict[str, Any]]:
        """The rows that answer a question in SQL about all processes of one type, from one cut.

        With `enum_names`, enumerators come by name. `allow_waiting` is as for `scan`.
        """
        return query(self._boxes, sql, enum_names, allow_waiting)

    def close(self) -> None:
        """Ends every stream, and fails every call that is under way."""
        self._boxes.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_error: object) -> None:
        self.close()

    def _start(self) -> None:
        boxes = Boxes(*self._settings)
        self._parts = boxes, Sender(boxes, self._even_if_held)

    # A child that used its parent's would repeat the parent's numbers, on the parent's sockets.
    def _own_parts(self) -> tuple[Boxes, Sender]:
        boxes = self._parts[0]
        if boxes.pid != os.getpid():
            self._start()
            if boxes.closed.is_set():
                self._parts[0].close()
        return self._parts

    @property
    def _boxes(self) -> Boxes:
        return self._own_parts()[0]

    @property
    def _sender(self) -> Sender:
        return self._own_parts()[1]

    def _exchange(self, process: str, message: str, body: Any, key: str | None, wants_reply: bool) -> Any:
        sender = self._sender
        call = sender.begin(wants_reply)
        sender.add(call, 0, process, message, body, key)
        sender.wait(call)
        if call.failures:
            error = call.failures[0]  # Other threads may have been given the same object.
            raise TandemError(error.kind, str(error), error.status)
        return call.reply

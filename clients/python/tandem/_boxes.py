"""Talks to one box at a time, and leaves it when it fails or falls silent. Any thread may use it."""
import http.client
import json
import os
import random
import re
import ssl
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple, TypeVar
from urllib.parse import urlsplit

from ._connection import Connection, Endpoint, Watch
from ._errors import TandemError, error_of_status, error_of_stranger
from ._pulse import LONGEST_GRACE, Pings, Pulse

Result = TypeVar("Result")
Token = str | Callable[[], str]

_LONGEST_SILENCE = 12.0  # A box answers within 10 s even if the shard does not.
_SLOWEST_UPLOAD = 50_000  # Bytes a second. Giving up on a slow upload would only fill the link again.
_MOST_VERSIONS_TRIED = 8
_MOST_IDLE_CONNECTIONS = 8
_PIECE_BYTES = 1 << 20
_HISTORY = "Tandem-History"


class Timing(NamedTuple):
    heartbeat: float
    silence: float
    patience: float


class Request(NamedTuple):
    method: str
    path: str
    body: bytes = b""
    accept: str = "*/*"
    version: str | None = None  # For If-Match.


class _OtherVersion(Exception):
    """A command did nothing, because what it changes has this version and not the one that it named."""

    def __init__(self, version: str) -> None:
        self.version = version


def endpoints_of(urls: Sequence[str], ca: str | None) -> list[Endpoint]:
    if isinstance(urls, str) or not urls:
        raise TandemError("refused", "endpoints: expected a list of at least one")
    try:
        tls = ssl.create_default_context(cadata=ca or None) if any(url[:6] == "https:" for url in urls) else None
        return [_endpoint_of(url.rstrip("/"), tls) for url in urls]
    except ssl.SSLError as error:
        raise TandemError("refused", f"ca: {error}") from None
    except (TypeError, ValueError) as error:
        raise TandemError("refused", f"endpoints: {error}") from None


def _endpoint_of(url: str, tls: ssl.SSLContext | None) -> Endpoint:
    parts = urlsplit(url)
    if not re.fullmatch(r"https?://[-\w.:\[\]]+", url) or not parts.hostname:
        raise ValueError(f"expected http://HOST:PORT or https://HOST:PORT, got {url}")
    is_secure = parts.scheme == "https"
    return Endpoint(url, parts.hostname, parts.port or (443 if is_secure else 80), tls if is_secure else None)


def checked_token(token: object) -> str:
    if not isinstance(token, str) or not re.fullmatch("[!-~]+", token):
        raise TandemError("denied", "a token is one word of printable ASCII")
    return token


def pause_after(failures: int) -> float:
    """None at first, because another box will probably serve at once."""
    return 0 if failures < 2 else min(1, 0.01 * (1 << min(failures, 7))) * random.uniform(0.5, 1)


class Boxes:
    def __init__(self, endpoints: list[Endpoint], token: Token, timing: Timing) -> None:
        self.timing = timing
        self.pid = os.getpid()
        self.closed = threading.Event()
        self.pings = Pings(self._is_serving)
        self._token = token
        self._lock = threading.Lock()
        self._order = random.sample(endpoints, len(endpoints))  # From the box in use to the one that was left last.
        self._idle: dict[Endpoint, list[Connection]] = {endpoint: [] for endpoint in endpoints}
        # How much the client has seen. A cluster that lacks some of that turns the client away.
        self._history = 0

    @property
    def current(self) -> Endpoint:
        return self._order[0]

    def others_than(self, endpoint: Endpoint) -> list[Endpoint]:
        return [other for other in self._order if other != endpoint]

    def leave(self, endpoint: Endpoint, witness: Endpoint | None = None) -> None:
        with self._lock:
            first = witness if endpoint == self.current else None
            self._order = sorted(self._order, key=lambda box: (box == endpoint, box != first))

    def keepalive_ms(self) -> int:
        """How often a stream should speak when idle, to save pinging its box."""
        return max(1, round(1000 * min(self.timing.silence / 4, self.timing.heartbeat * 2 / 3, _LONGEST_SILENCE)))

    def check_process(self) -> None:
        if self.pid != os.getpid():
            raise TandemError("refused", "this call began before a fork, and belongs to the parent")

    def check_open(self) -> None:
        if self.closed.is_set():
            raise TandemError("unavailable", "the client is closed")

    def persist(self, attempt: Callable[[int], Result]) -> Result:
        """Tries box after box until patience runs out. `attempt` is told how many tries have failed."""
        deadline = time.monotonic() + self.timing.patience
        failures = 0
        while True:
            try:
                return attempt(failures)
            except TandemError as error:
                if error.kind != "unavailable" or self.closed.is_set() or time.monotonic() > deadline:
                    raise
            failures += 1
            self.closed.wait(pause_after(failures))

    def call(self, request: Request) -> dict[str, Any]:
        """For a request that is safe to repeat, and is answered with a JSON object."""
        def parse(text: bytes) -> dict[str, Any]:
            return dict(json.loads(text))

        return self.persist(lambda failures: Exchange(self, request, failures).whole(parse))

    def command(self, request: Request) -> None:
        """Names the version of what it changes, so that a try which is given up cannot undo a later command."""
        request = request._replace(version='"unknown"')

        def attempt(failures: int) -> None:
            nonlocal request
            for _ in range(_MOST_VERSIONS_TRIED):
                try:
                    Exchange(self, request, failures).whole(json.loads)
                    return
                except _OtherVersion as other:
                    request = request._replace(version=other.version)
            raise TandemError("unavailable", "other commands kept changing the same thing")

        self.persist(attempt)

    def close(self) -> None:
        self.closed.set()
        with self._lock:
            for connections in self._idle.values():
                while connections:
                    connections.pop().close()

    def headers(self, is_stream: bool) -> Mapping[str, str]:
        """A stream tells of the history only if its request has that header."""
        history = {_HISTORY: str(self._history)} if self._history or is_stream else {}
        return {"Authorization": f"Bearer {self._present_token()}"} | history

    def note_history(self, seen: str | None) -> None:
        if seen:
            with self._lock:
                self._history = max(self._history, int(seen))

    def connect(self, endpoint: Endpoint, watch: Watch) -> Connection:
        with self._lock:
            while self._idle[endpoint]:
                connection = self._idle[endpoint].pop()
                if connection.is_idle():
                    connection.watch = watch
                    return connection
                connection.close()
        return Connection(endpoint, watch)

    def release(self, endpoint: Endpoint, connection: Connection, is_reusable: bool) -> None:
        # In the child of a fork the lock may be held by a thread that is not there.
        if is_reusable and self.pid == os.getpid():
            with self._lock:
                if len(self._idle[endpoint]) < _MOST_IDLE_CONNECTIONS and not self.closed.is_set():
                    return self._idle[endpoint].append(connection)
        connection.close()

    def _present_token(self) -> str:
        if isinstance(self._token, str):
            return self._token
        try:
            token = self._token()
        except Exception as error:  # Its provider may be back in time.
            raise TandemError("unavailable", f"no token: {error!r}") from error
        return checked_token(token)

    def _is_serving(self, endpoint: Endpoint) -> bool:
        def watch(quiet: float) -> float:
            if quiet > 0:
                raise TimeoutError
            return LONGEST_GRACE

        is_reusable = False
        try:
            connection = self.connect(endpoint, watch)
            try:
                response = connection.request("GET", "/v1/ping", {}, b"")
                response.read()
                is_reusable = not response.will_close
                return response.status < 500
            finally:
                self.release(endpoint, connection, is_reusable)
        except (OSError, http.client.HTTPException):
            return False


class Exchange:
    """One try of one request at the box in use. It fails with a TandemError, and leaves the box if that may help."""

    def __init__(self, boxes: Boxes, request: Request, failures: int, timing: Timing | None = None) -> None:
        self._boxes = boxes
        self._request = request
        self._endpoint = endpoint = boxes.current
        self._connection: Connection | None = None
        self._response: http.client.HTTPResponse | None = None
        self._unfinished = bytearray()
        self.has_left = False  # Whether any of the request may have reached the box.
        self._timing = timing or boxes.timing
        self._pulse = Pulse(boxes.pings, endpoint, lambda: boxes.others_than(endpoint), *self._waits_after(failures))

    def forget_failures(self) -> None:
        """For a stream that has begun to flow."""
        self._pulse.heartbeat, self._pulse.silence = self._waits_after(0)

    def whole(self, parse: Callable[[bytes], Result]) -> Result:
        with self._guarded():
            response = self._start()
            result = parse(response.read())
            self.close(is_reusable=not response.will_close)
            return result

    def header(self, name: str) -> str | None:
        return self._response.getheader(name) if self._response else None

    def more(self, separator: bytes, parse: Callable[[bytes], Result]) -> Result:
        """Waits for more of a stream. `parse` gets what has been completed by a separator, which may be nothing."""
        with self._guarded():
            response = self._response or self._start(is_stream=True)
            piece = bytearray(response.read1(_PIECE_BYTES))
            if not piece:
                raise OSError("the box ended the stream")
            # Each read gives one chunk at most, and every keepalive is a chunk.
            while len(piece) < _PIECE_BYTES and self._connection and self._connection.has_more_of(response):
                if not (chunk := response.read1(_PIECE_BYTES)):
                    break
                piece += chunk
            searched = max(len(self._unfinished) - len(separator), 0)
            self._unfinished += piece
            found = self._unfinished.rfind(separator, searched)
            end = 0 if found < 0 else found + len(separator)
            whole = bytes(self._unfinished[:end])
            del self._unfinished[:end]
            return parse(whole)

    def close(self, is_reusable: bool = False) -> None:
        connection, self._connection = self._connection, None
        if connection:
            self._boxes.release(self._endpoint, connection, is_reusable)

    # A stream may be left with `break`, and never closed.
    def __del__(self) -> None:
        self.close()

    def _waits_after(self, failures: int) -> tuple[float, float]:
        """They double with each failure in a row, so that a slow cluster is not taken for a dead one for ever."""
        heartbeat, silence, _ = self._timing
        growth = 1 << min(max(failures - 1, 0), 8)
        silence = max(silence, min(silence * growth, _LONGEST_SILENCE)) + len(self._request.body) / _SLOWEST_UPLOAD
        return max(heartbeat, min(heartbeat * growth, 1)), silence

    def _start(self, is_stream: bool = False) -> http.client.HTTPResponse:
        # It must not refer to this object, so that one that is dropped closes its connection at once.
        boxes, pulse = self._boxes, self._pulse

        def watch(quiet: float) -> float:
            boxes.check_open()
            return pulse.watch(quiet)

        method, path, body, accept, version = self._request
        headers = {**boxes.headers(is_stream), "Accept": accept} | ({"If-Match": version} if version else {})
        self._connection = boxes.connect(self._endpoint, watch)
        self.has_left = True
        response = self._response = self._connection.request(method, path, headers, body)
        boxes.note_history(response.getheader(_HISTORY))
        if version and response.status == 412 and (present := response.getheader("ETag")):
            raise _OtherVersion(present)
        if response.status >= 300:
            if not response.getheader("Content-Type", "").startswith("application/problem+json"):
                raise error_of_stranger(response.status)
            raise error_of_status(response.status, json.loads(response.read())["detail"])
        return response

    @contextmanager
    def _guarded(self) -> Iterator[None]:
        self._boxes.check_process()
        try:
            self._boxes.check_open()
            yield
        except BaseException as error:
            self.close()
            if isinstance(error, RecursionError):  # Every box would give the same answer.
                raise TandemError("unknown", "the answer is nested deeper than Python's recursion limit") from None
            # An answer of the wrong shape, as from something that is no box, fails in the parsing.
            is_fault = isinstance(error, (OSError, http.client.HTTPException, ValueError, LookupError, TypeError))
            if not is_fault and not (isinstance(error, TandemError) and error.kind == "unavailable"):
                raise
            self._boxes.leave(self._endpoint, self._pulse.witness)
            raise TandemError("unavailable", f"{self._endpoint.url}: {error}") from None

"""HTTP to a cluster's boxes, as docs/promises.md tells a client to use it: one box at a time, and on to the next."""
import json
import ssl
from functools import cache
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

FIRST_TIMEOUT = 1.0
LONGEST_TIMEOUT = 8.0
QUICK_TRIES = 3  # Enough to pass two silent boxes. After that the cluster is slow, and haste would not help.
NETWORK_ERRORS = (OSError, HTTPException)


class Access:
    """What cluster.json holds."""

    def __init__(self, path: Path) -> None:
        cluster = json.loads(path.read_text())
        self.path = path
        self.endpoints = [urlsplit(endpoint) for endpoint in cluster["endpoints"]]
        self.token: str = cluster["token"]
        self._tls = ssl.create_default_context(cadata=cluster["ca"])

    def __reduce__(self) -> tuple[object, tuple[Path]]:
        """A TLS context cannot be pickled, so another process reads the file again."""
        return access_to, (self.path,)

    def connection_to(self, box: int) -> HTTPConnection:
        scheme, place, *_ = self.endpoints[box]
        return HTTPSConnection(place, context=self._tls) if scheme == "https" else HTTPConnection(place)


@cache
def access_to(path: Path) -> Access:
    return Access(path)


class Gateways:
    """One thread's connection. Requests raise NETWORK_ERRORS."""

    def __init__(self, access: Access, box: int) -> None:
        self._access = access
        self.box = box % len(access.endpoints)
        self._timeouts = 0
        self._connection: HTTPConnection | None = None

    def start(self, method: str, path: str, body: str | None = None, headers: dict[str, str] | None = None) -> None:
        if self._connection is None:
            self._connection = self._access.connection_to(self.box)
            self._connection.timeout = min(LONGEST_TIMEOUT, FIRST_TIMEOUT * (1 + self._timeouts // QUICK_TRIES))
        self._connection.request(method, path, body and body.encode(),
                                 {"Authorization": f"Bearer {self._access.token}", **(headers or {})})

    def response(self) -> HTTPResponse:
        assert self._connection
        return self._connection.getresponse()

    def call(self, method: str, path: str, body: str | None = None,
             headers: dict[str, str] | None = None) -> tuple[int, list[Any]]:
        """The status and each line of JSON. Status 0 means that there was no answer."""
        try:
            self.start(method, path, body, headers)
            response = self.response()
            return response.status, [json.loads(line) for line in response.read().splitlines()]
        except NETWORK_ERRORS as error:
            self._timeouts += isinstance(error, TimeoutError)
            return 0, []

    def succeeded(self) -> None:
        if self._timeouts >= QUICK_TRIES:
            self.close()  # A socket keeps the timeout that it was opened with.
        self._timeouts = 0

    def move_on(self) -> None:
        self.close()
        self.box = (self.box + 1) % len(self._access.endpoints)

    def close(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection = None

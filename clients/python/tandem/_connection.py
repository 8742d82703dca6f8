"""One HTTP connection to one box. A dead box sends no reset, so no step blocks: each waits through a `Watch`."""
import http.client
import io
import os
import select
import socket
import ssl
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple, TypeVar

Result = TypeVar("Result")

# Is told for how many seconds the box has been quiet. Raises OSError to give up, or says when to be asked again.
Watch = Callable[[float], float]


class Endpoint(NamedTuple):
    url: str
    host: str
    port: int
    tls: ssl.SSLContext | None


class _Reader(io.RawIOBase):
    def __init__(self, receive: Callable[[Any], int]) -> None:
        self._receive = receive
        self._received = 0

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        size = self._receive(buffer)
        self._received += size
        return size

    def tell(self) -> int:
        return self._received


class Connection:
    """To `http.client` this is a socket. Its failures are OSError and HTTPException."""

    def __init__(self, endpoint: Endpoint, watch: Watch) -> None:
        self.watch = watch
        self._socket = self._connect(endpoint)
        try:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if endpoint.tls:
                secured = endpoint.tls.wrap_socket(self._socket, server_hostname=endpoint.host,
                                                   do_handshake_on_connect=False)
                self._socket = secured
                self._patiently(secured.do_handshake, select.POLLIN)
        except BaseException:
            self.close()
            raise
        self._host = endpoint.url.partition("://")[2]

    def request(self, method: str, path: str, headers: Mapping[str, str], body: bytes) -> http.client.HTTPResponse:
        lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        head = f"{method} {path} HTTP/1.1\r\nHost: {self._host}\r\nContent-Length: {len(body)}\r\n{lines}\r\n"
        unsent = memoryview(head.encode() + body)
        try:
            while unsent:
                unsent = unsent[self._patiently(lambda: self._socket.send(unsent), select.POLLOUT):]
        except (BrokenPipeError, ConnectionResetError, ssl.SSLEOFError):
            pass  # A box that turns a request down by its head hangs up early, and its answer says why.
        like_a_socket: Any = self
        response = http.client.HTTPResponse(like_a_socket, method=method)
        response.begin()
        return response

    def makefile(self, _mode: str) -> io.BufferedReader:
        return io.BufferedReader(_Reader(self._receive), 65536)

    def is_idle(self) -> bool:
        """False once the box has closed it."""
        return not _is_ready(self._socket, select.POLLIN, 0)

    def has_more_of(self, response: http.client.HTTPResponse) -> bool:
        """Whether more of the response has arrived than the line end that follows the last chunk."""
        if response.isclosed():
            return False
        decrypted = self._socket.pending() if isinstance(self._socket, ssl.SSLSocket) else 0
        unread = decrypted + response.fp.raw.tell() - response.fp.tell()
        return unread > len(b"\r\n") or not self.is_idle()

    def close(self) -> None:
        """Says nothing to the box, so it is harmless in the child of a fork."""
        self._socket.close()

    def _receive(self, buffer: Any) -> int:
        return self._patiently(lambda: self._socket.recv_into(buffer), select.POLLIN)

    def _connect(self, endpoint: Endpoint) -> socket.socket:
        trouble = OSError(f"{endpoint.host} has no address")
        for family, kind, _, _, address in socket.getaddrinfo(endpoint.host, endpoint.port, type=socket.SOCK_STREAM):
            with socket.socket(family, kind) as attempt:
                attempt.setblocking(False)
                try:
                    try:
                        attempt.connect(address)
                    except BlockingIOError:
                        self._wait(attempt, select.POLLOUT)
                    if code := attempt.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                        raise OSError(code, os.strerror(code))
                    return attempt.dup()
                except OSError as error:
                    trouble = error
        raise trouble

    def _patiently(self, step: Callable[[], Result], event: int) -> Result:
        while True:
            try:
                return step()
            except BlockingIOError:
                self._wait(self._socket, event)
            except ssl.SSLWantReadError:
                self._wait(self._socket, select.POLLIN)
            except ssl.SSLWantWriteError:
                self._wait(self._socket, select.POLLOUT)

    # Only the time spent in poll counts, so that a program that was itself held up does not blame the box.
    def _wait(self, on: socket.socket, event: int) -> None:
        quiet = 0.0
        while not _is_ready(on, event, seconds := self.watch(quiet)):
            quiet += seconds


def _is_ready(on: socket.socket, event: int, seconds: float) -> bool:
    poll = select.poll()
    poll.register(on, event)
    return bool(poll.poll(seconds * 1000))

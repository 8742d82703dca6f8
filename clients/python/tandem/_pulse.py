"""Tells a dead box from a slow shard, long before a request's deadline could.

A box that has gone quiet is pinged, and counts as dead only if another box, pinged later, answers first. So a slow
network accuses nobody.
"""
import threading
import time
from collections.abc import Callable

from ._connection import Endpoint

LONGEST_GRACE = 2.0
_HALF_LIFE = 5.0
_STEP = 0.005
_LONGEST_STEP = 0.1  # So that a wait notices soon that its client was closed.
_FIRST_WITNESSES = 2  # One of these answers, unless a whole zone is lost.
_MOST_WITNESSES = 12


class Ping:
    is_answered = False
    is_over = False


class Pings:
    """Each ping has a thread for as long as it takes, and a box has one ping at a time."""

    def __init__(self, is_serving: Callable[[Endpoint], bool]) -> None:
        self._is_serving = is_serving
        self._lock = threading.Lock()
        self._latest: dict[Endpoint, Ping] = {}
        self._slowest = (0.0, 0.0)  # How long it took, and when.

    def ping(self, endpoint: Endpoint) -> Ping:
        with self._lock:
            ping = self._latest.get(endpoint)
            if ping is None or ping.is_over:
                ping = Ping()
                threading.Thread(target=self._run, args=(endpoint, ping), name="tandem-ping", daemon=True).start()
                self._latest[endpoint] = ping
            return ping

    def slowest(self) -> float:
        """Of those answered lately. An old one counts for ever less."""
        took, at = self._slowest
        return float(took * 0.5 ** ((time.monotonic() - at) / _HALF_LIFE))

    def _run(self, endpoint: Endpoint, ping: Ping) -> None:
        began = time.monotonic()
        try:
            if self._is_serving(endpoint):
                now = time.monotonic()
                self._slowest = (max(now - began, self.slowest()), now)
                ping.is_answered = True
        finally:
            ping.is_over = True


class Pulse:
    """Watches over one request."""

    def __init__(self, pings: Pings, endpoint: Endpoint, others: Callable[[], list[Endpoint]], heartbeat: float,
                 silence: float) -> None:
        self._pings = pings
        self._endpoint = endpoint
        self._others = others
        self.heartbeat = heartbeat
        self.silence = silence
        self.witness: Endpoint | None = None  # The box that answered in place of a dead one.
        self._pinged_at = heartbeat
        self._own: Ping | None = None
        self._witnesses: dict[Endpoint, Ping] = {}

    def watch(self, quiet: float) -> float:
        if quiet > self.silence + 4 * self._pings.slowest():
            raise TimeoutError(f"silent for {quiet:.1f} s")
        if quiet == 0 or (self._own and self._own.is_answered):
            self._hear(quiet)
        if self._own:
            self._judge(quiet - self._pinged_at)
        elif quiet < self._pinged_at:
            return min(max(self._pinged_at - quiet, _STEP), _LONGEST_STEP)
        else:
            self._own = self._pings.ping(self._endpoint)
        return _STEP

    def _hear(self, quiet: float) -> None:
        self._pinged_at = quiet + self.heartbeat
        self._own = None
        self._witnesses = {}

    def _judge(self, unanswered: float) -> None:
        # The grace can grow meanwhile, since a slow witness shows a slow link.
        grace = max(self.heartbeat * 2 / 3, min(1.5 * self._pings.slowest(), LONGEST_GRACE))
        if unanswered < grace:
            return
        others = self._others()
        # A zone that the cluster can lose has under half of the boxes.
        further = min(len(others) // 2, _MOST_WITNESSES) if unanswered >= 3 * grace else 0
        for other in others[:max(_FIRST_WITNESSES, further)]:
            if other not in self._witnesses:
                self._witnesses[other] = self._pings.ping(other)
        for other, ping in self._witnesses.items():
            if ping.is_answered:
                self.witness = other
                raise TimeoutError("silent, while other boxes answer")

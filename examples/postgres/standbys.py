"""Decides which position may be acknowledged. A failover loses the commits that the new primary had not received, so
the cluster must keep their records until every standby has them."""
import logging
import math
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from database import Progress

USUAL_WAIT = 600.0
MOST_AWAITED = 100_000
log = logging.getLogger("historian")


class Commit(NamedTuple):
    position: str
    written: int
    seen_at: float


class Standbys:
    def __init__(self, longest_wait: float | None, has_room: Callable[[], bool]) -> None:
        """With no longest wait, it waits beyond the usual one for as long as the cluster has room for the records."""
        self.least_wait = USUAL_WAIT if longest_wait is None else longest_wait
        self.can_wait_longer = has_room if longest_wait is None else lambda: False
        self.awaited: deque[Commit] = deque()
        # When there last were so many of a kind. One with no slot leaves no other trace.
        self.counted_at: dict[tuple[str, int], float] = {}
        self.is_overdue = False

    def safe_position(self, progress: Progress) -> str | None:
        """The latest one that has become safe since the last call."""
        now, awaited = time.monotonic(), self.awaited
        while awaited and awaited[-1].position > (progress.position or ""):  # A failover has lost that commit.
            awaited.pop()
        if progress.position and not (awaited and awaited[-1].position == progress.position):
            awaited.append(Commit(progress.position, progress.written, now))
        if len(awaited) > MOST_AWAITED:  # A later commit covers an earlier one.
            awaited = self.awaited = deque(list(awaited)[::2])

        is_late = bool(awaited) and now - min([awaited[0].seen_at, *self.counted_at.values()]) >= self.least_wait
        given_up_by = now - self.least_wait if is_late and not self.can_wait_longer() else -math.inf
        self.counted_at = {(kind, count): at for (kind, count), at in self.counted_at.items()
                           if at > given_up_by and count > progress.counts[kind]}
        is_one_away = bool(self.counted_at)
        self.counted_at.update(dict.fromkeys(progress.counts.items(), now))
        replicated = 0 if is_one_away else min(progress.standbys, default=progress.written)

        safe = None
        while awaited and (awaited[0].written <= replicated or awaited[0].seen_at <= given_up_by):
            safe = awaited.popleft()
        if not safe:
            return None
        if safe.written > replicated and not self.is_overdue:
            log.warning("a standby is not known to have the records of %g s ago, so a failover may lose them",
                        self.least_wait)
        self.is_overdue = safe.written > replicated
        return safe.position

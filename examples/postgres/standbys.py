"""Decides which position may be acknowledged. A failover loses the commits that the new primary had not received, so
the cluster must keep their records until every standby has them."""
import logging
import time
from collections import deque
from typing import NamedTuple

from database import Progress

log = logging.getLogger("historian")


class Commit(NamedTuple):
    position: str
    written: int
    seen_at: float


class Standbys:
    def __init__(self, longest_wait: float) -> None:
        self.longest_wait = longest_wait
        self.awaited: deque[Commit] = deque()
        self.counted_at: dict[int, float] = {}  # When there last were so many. One with no slot leaves no other trace.
        self.is_overdue = False

    def safe_position(self, progress: Progress) -> str | None:
        """The latest one that has become safe since the last call."""
        now, awaited = time.monotonic(), self.awaited
        while awaited and awaited[-1].position > (progress.position or ""):  # A failover has lost that commit.
            awaited.pop()
        if progress.position and not (awaited and awaited[-1].position == progress.position):
            awaited.append(Commit(progress.position, progress.written, now))

        present = progress.lasting
        self.counted_at[present] = now
        is_one_away = any(count > present and now - at < self.longest_wait for count, at in self.counted_at.items())
        replicated = 0 if is_one_away else min(progress.standbys, default=progress.written)

        safe = None
        while awaited and (awaited[0].written <= replicated or now - awaited[0].seen_at >= self.longest_wait):
            safe = awaited.popleft()
        if not safe:
            return None
        if safe.written > replicated and not self.is_overdue:
            log.warning("a standby is not known to have the records of %g s ago, so a failover may lose them",
                        self.longest_wait)
        self.is_overdue = safe.written > replicated
        return safe.position

"""Watches the standbys that follow other standbys, of which the primary knows nothing."""
import threading
import time
from collections import Counter
from contextlib import closing

import psycopg
from psycopg import errors

from database import Database, Progress, each_host_of

SECONDS_BETWEEN_LOOKS = 0.2
UNKNOWN: tuple[list[int], Counter[str]] = [0], Counter()
NONE: tuple[list[int], Counter[str]] = [], Counter()


class Cascades:
    """Asks each host of the connection string in a thread of its own, so that one which is down holds up no record."""

    def __init__(self, conninfo: str) -> None:
        hosts = each_host_of(conninfo)
        self.followers = dict.fromkeys(hosts if len(hosts) > 1 else [], UNKNOWN)
        for host in self.followers:
            threading.Thread(target=self._watch, args=(host,), daemon=True).start()

    def add_to(self, progress: Progress) -> Progress:
        """What a host said a moment ago errs on the safe side. If it is gone, the counts fall and so hold records."""
        followers = list(self.followers.values())
        return progress._replace(standbys=progress.standbys + [each for places, _ in followers for each in places],
                                 counts=sum((counts for _, counts in followers), progress.counts))

    def _watch(self, host: str) -> None:
        while True:
            try:
                with closing(Database(host, None, "")) as database:
                    while True:
                        self.followers[host] = database.followers_of_a_standby()
                        time.sleep(SECONDS_BETWEEN_LOOKS)
            except (errors.InsufficientPrivilege, psycopg.NotSupportedError):
                self.followers[host] = UNKNOWN
            except psycopg.Error:
                self.followers[host] = NONE
            time.sleep(1)

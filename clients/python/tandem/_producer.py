"""The names under which a client numbers its inputs. Each says when it expires, so the cluster can drop its numbers."""
import secrets
import time

_LIFETIME_SECONDS = 7 * 24 * 3600
# The cluster remembers an applied input for at least a day. Half of that is left for the clocks' errors.
SURELY_REMEMBERED_SECONDS = 12 * 3600


class Producer:
    def __init__(self, now: float | None = None) -> None:
        expiry = int(time.time() if now is None else now) + _LIFETIME_SECONDS
        self.name = f"tandem-until-{expiry}-{secrets.token_hex(12)}"
        self._successor: Producer | None = None

    def latest(self) -> "Producer":
        producer = self
        while producer._successor:
            producer = producer._successor
        return producer

    def renewed(self, now: float) -> "Producer":
        """For one that has expired. `now` is the cluster's time, since this machine's clock may be wrong."""
        self._successor = self._successor or Producer(now)
        return self.latest()

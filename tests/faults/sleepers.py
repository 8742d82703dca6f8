"""Processes with no output and no steady load, which can be packed. The sink counts every event of theirs."""
import time
from collections import Counter

from pressure import Pressure
from stage import Stage

PACKED_AFTER = 33  # Seconds without an event, and a little more.


class Sleepers:
    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._pressure = Pressure(stage)
        self._inputs: Counter[str] = Counter()
        self._alarm_events = 0
        self._last_ring = 0.0

    def wake(self, key: str) -> None:
        """Repeats its latest input, which must get its old reply and have no effect, and then sends the next."""
        latest = self._inputs[key]
        for seq in range(max(latest, 1), latest + 2):
            reply = self._pressure.call(f"sleeper/{key}", "Nudge", {}, seq)
            self._stage.expect(reply == {"events": seq}, f"sleeper/{key} answered its input {seq} with {reply}")
        self._inputs[key] += 1

    def set_alarm(self, seconds: int) -> None:
        """One sleeper will be woken by its timer, and another by a message from that one."""
        heir = f"sleeper/heir-{seconds}"
        self._pressure.call(heir, "Nudge", {})
        self._pressure.call(f"sleeper/alarm-{seconds}", "Doze", {"seconds": seconds, "heir": heir})
        self._alarm_events += 4  # The two inputs, the timer and the message.
        self._last_ring = max(self._last_ring, time.monotonic() + seconds)

    def audit(self) -> None:
        time.sleep(max(0, self._last_ring - time.monotonic()))
        self._pressure.audit(other_drops=self._inputs.total() + self._alarm_events)

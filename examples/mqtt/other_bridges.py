"""Finds the commands that wait in other bridges' consumers. A consumer that is newer than one of them lacks it."""
import logging

import tandem

PREFIX, TYPES = "device/", ["Switch"]
SILENCE = 2  # After so many seconds, the records that are still expected have been acknowledged.
log = logging.getLogger("bridge")


def unacknowledged_commands(cluster: tandem.Client, own: str) -> list[tandem.ConsumedRecord]:
    """Those of all bridges, or none if no other has any. It acknowledges nothing."""
    while True:
        try:
            backlogs = {each["name"]: each["records"] for each in cluster.consumers()
                        if (each["prefix"], each["types"]) == (PREFIX, TYPES) and each["records"]}
        except tandem.TandemError as error:
            if error.status != 403:
                raise
            log.warning("cannot see other bridges' commands, so this must be the only bridge: %s", error)
            return []
        try:
            # The own consumer is read too, since it may have earlier commands than another's.
            return [record for name, count in backlogs.items() if backlogs.keys() != {own}
                    for record in read_so_many(cluster, name, count)]
        except tandem.TandemError as error:
            if error.kind == "denied":
                raise
            log.info("reading the other bridges' commands again: %s", error)


def read_so_many(cluster: tandem.Client, name: str, count: int) -> list[tandem.ConsumedRecord]:
    records: list[tandem.ConsumedRecord] = []
    with cluster.consume(name) as consumer:
        consumer.open()
        while len(records) < count:
            if not (more := consumer.read(SILENCE)):
                raise tandem.TandemError("unavailable", f"{name} has fewer records than it had")
            records += more
    return records

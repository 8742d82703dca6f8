#!/usr/bin/python3
"""Writes every record of the processes under a prefix into PostgreSQL, exactly once. docs/bridges.md explains it.

Each transaction adds some records and stores the position after them, and the historian starts from that position.
So the database alone decides what has been written. The acknowledgement only lets the cluster free its copy.
"""
import argparse
import logging
import math
import time
from contextlib import closing
from http import HTTPStatus

import psycopg

import tandem
from cascades import Cascades
from database import Database
from standbys import Standbys

LARGEST_BATCH = 5000
QUOTA_PERCENT_FOR_STANDBYS = 75
log = logging.getLogger("historian")


class Historian:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.cluster = tandem.Client(options.cluster, patience=math.inf)
        self.standbys = Standbys(options.standby_wait, self.has_room)
        self.cascades = Cascades(options.database)
        self.batch = LARGEST_BATCH
        self.accepts_gap: bool = options.accept_gap
        self.has_consumer = False
        self.has_begun = False

    def run(self) -> None:
        while True:
            try:
                with closing(Database(self.options.database, self.options.schema, self.options.name)) as database:
                    database.prepare()
                    while True:
                        self.write_from(database, database.position())
                        self.stand_by(database)
            except psycopg.Error as error:
                if isinstance(error, psycopg.ProgrammingError) and not self.has_begun:
                    raise
                self.make_consumer()  # At a first start, the records must wait for the database too.
                log.warning("no database: %s", error)
                time.sleep(1)

    def make_consumer(self) -> None:
        """Fails if the consumer exists, and has another prefix than one that was asked for."""
        if self.has_consumer:
            return
        try:
            self.cluster.consume(self.options.name, self.options.prefix or "")
        except tandem.TandemError as error:
            if error.status != HTTPStatus.CONFLICT or self.options.prefix is not None:
                raise
        self.has_consumer = True

    def write_from(self, database: Database, position: str | None) -> None:
        """Returns when another historian or a failover has moved the stored position."""
        if not position:
            self.make_consumer()
        with self.cluster.consume(self.options.name, after=position) as consumer:
            start = consumer.open()  # This fails if the consumer is gone. Making it again would hide a loss.
            self.make_consumer()
            # With a position from the very start, even a database that goes back to being empty shows a gap.
            if not position and not database.write(position, [], start):
                return
            position = position or start
            self.acknowledge(database, consumer)
            log.info("writing from %s", position)
            self.has_begun = True
            records: list[tandem.ConsumedRecord] = []
            while True:
                try:
                    records = records or consumer.read(timeout=0.5)
                except tandem.TandemError as error:
                    if error.status != HTTPStatus.CONFLICT:
                        raise
                    return  # Another historian has acknowledged records that this stream lacked.
                if records:
                    if not (count := self.write(database, position, records)):
                        return
                    position, records = records[count - 1].id, records[count:]
                elif not self.standbys.awaited:
                    continue
                self.acknowledge(database, consumer)

    def write(self, database: Database, position: str, records: list[tandem.ConsumedRecord]) -> int:
        """Returns how many of the first records it has written, which is none if the stored position is another."""
        batch = records[:self.batch]
        has_gap = any(record.missed for record in batch)
        if has_gap and not self.accepts_gap:
            if database.position() != position:
                return 0
            raise SystemExit(f"historian: records after {position} are missing from the database, and Tandem no longer "
                             "has them. The database has lost commits, or another program reads this consumer. "
                             "Bring those commits back, or go on without them with --accept-gap")
        try:
            is_written = database.write(position, batch, batch[-1].id)
        except psycopg.errors.QueryCanceled:  # The batch may be too large for the database's timeout.
            self.batch = max(1, len(batch) // 4)
            raise
        for record in (each for each in batch if is_written and not each.type):
            log.warning("the cluster cannot write record %d of %r as JSON, so its row has no type and no body",
                        record.number, record.process)
        self.batch = min(LARGEST_BATCH, self.batch + 1)
        self.accepts_gap &= not (has_gap and is_written)
        return len(batch) if is_written else 0

    def acknowledge(self, database: Database, consumer: tandem.Consumer) -> None:
        try:
            if position := self.standbys.safe_position(self.cascades.add_to(database.progress())):
                consumer.ack(position)
        except tandem.TandemError as error:
            if error.status != HTTPStatus.CONFLICT:  # It is of another history, so the stream begins with a reset.
                raise

    def has_room(self) -> bool:
        with self.cluster.consume(self.options.name) as consumer:
            return bool(consumer.backlog()["quota_percent"] < QUOTA_PERCENT_FOR_STANDBYS)

    @staticmethod
    def stand_by(database: Database) -> None:
        log.info("the stored position has moved, so this historian waits until nobody else writes")
        position: str | None = ""
        while position != (position := database.position()):
            time.sleep(1)


def main() -> None:
    parser = argparse.ArgumentParser(description="Writes Tandem's records into PostgreSQL, each exactly once.")
    parser.add_argument("cluster", help="the path of cluster.json")
    parser.add_argument("database", help="a connection string, such as dbname=history")
    parser.add_argument("--prefix", help="only the processes whose names start so")
    parser.add_argument("--name", default="historian", help="the consumer's name")
    parser.add_argument("--schema", help="where the tables are, if not on the role's search path")
    parser.add_argument("--standby-wait", type=float, metavar="SECONDS",
                        help="how long Tandem keeps records that a standby of the database is not known to have; by "
                             "default for 600 s, and then until they fill three quarters of the quota")
    parser.add_argument("--accept-gap", action="store_true", help="go on, once, though the database has lost records")
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    Historian(parser.parse_args()).run()


if __name__ == "__main__":
    try:
        main()
    except (tandem.TandemError, psycopg.Error) as failure:
        raise SystemExit(f"historian: {failure}")
    except KeyboardInterrupt:
        pass

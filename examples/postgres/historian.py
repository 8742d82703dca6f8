#!/usr/bin/python3
"""Writes every record of the processes under a prefix into PostgreSQL, exactly once. docs/bridges.md explains it.

Each transaction adds some records and stores the position after them, and the historian starts from that position.
So the database alone decides what has been written. The acknowledgement only lets the cluster free its copy.
"""
import argparse
import json
import logging
import math
import time
from http import HTTPStatus
from typing import Any

import psycopg

import tandem

TABLES = """
    CREATE TABLE IF NOT EXISTS tandem_positions (consumer text PRIMARY KEY, id text);
    CREATE TABLE IF NOT EXISTS tandem_records (
        place bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
        consumer text NOT NULL,
        process text NOT NULL,
        number bigint NOT NULL,
        type text NOT NULL,
        reset boolean NOT NULL,  -- The cluster was restored just before this record, so numbers may come again.
        body json NOT NULL  -- Not jsonb, which refuses a string with a zero byte.
    )"""
# A machine that dies closes no connection. With these, each end gives the other up after 25 s, and not after two hours.
KEEPALIVES: dict[str, Any] = {"keepalives_idle": 10, "keepalives_interval": 5, "keepalives_count": 3,
                              "tcp_user_timeout": 25_000}
log = logging.getLogger("historian")


def take_over(database: psycopg.Connection[Any], consumer: str) -> str | None:
    """Returns the stored position, once no other historian of this name is connected or still committing."""
    for name, value in KEEPALIVES.items():
        database.execute("SELECT set_config(%s, %s, false)", ["tcp_" + name.removeprefix("tcp_"), str(value)])
    database.execute("SELECT pg_advisory_lock(hashtext('tandem_positions'), hashtext(%s))", [consumer])
    with database.transaction():
        database.execute("SELECT pg_advisory_xact_lock(hashtext('tandem_positions'))")
        database.execute(TABLES)
    # The cluster forgets what is acknowledged, so a commit must have reached the disk by then.
    database.execute("SELECT set_config('synchronous_commit', 'on', false) "
                     "WHERE current_setting('synchronous_commit') = 'off'")
    database.execute("INSERT INTO tandem_positions VALUES (%s, NULL) ON CONFLICT DO NOTHING", [consumer])
    [(position,)] = database.execute("SELECT id FROM tandem_positions WHERE consumer = %s", [consumer])
    return str(position) if position else None


def write(database: psycopg.Connection[Any], consumer: str, records: list[tandem.ConsumedRecord]) -> None:
    with database.transaction(), database.cursor() as cursor:
        with cursor.copy("COPY tandem_records (consumer, process, number, type, reset, body) FROM STDIN") as copy:
            for record in records:
                process = record.process.replace("\0", "\N{SYMBOL FOR NULL}")  # No text can hold a zero byte.
                copy.write_row((consumer, process, record.number, record.type, record.reset, json.dumps(record.body)))
        cursor.execute("UPDATE tandem_positions SET id = %s WHERE consumer = %s", [records[-1].id, consumer])


def make_consumer(cluster: tandem.Client, options: argparse.Namespace) -> None:
    """Fails if the consumer exists, and has another prefix than one that was asked for."""
    try:
        cluster.consume(options.name, options.prefix or "")
    except tandem.TandemError as error:
        if error.status != HTTPStatus.CONFLICT or options.prefix is not None:
            raise


def acknowledge_again(consumer: tandem.Consumer, position: str) -> None:
    """The last run may have died before it did so, and a full backlog would then bring no record to acknowledge."""
    try:
        consumer.ack(position)
    except tandem.TandemError as error:
        if error.status != HTTPStatus.CONFLICT:  # It is of another history, so the stream begins with a reset.
            raise


def run(cluster: tandem.Client, options: argparse.Namespace) -> None:
    with psycopg.connect(options.database, autocommit=True, client_encoding="utf8", connect_timeout=10,
                         **KEEPALIVES) as database:
        position = take_over(database, options.name)
        with cluster.consume(options.name, after=position) as consumer:
            if position:  # This fails if the consumer is gone. Making it again would hide that records were missed.
                acknowledge_again(consumer, position)
            make_consumer(cluster, options)
            log.info("writing from %s", position or "the start")
            while records := consumer.read():
                write(database, options.name, records)
                consumer.ack(records[-1].id)


def main() -> None:
    parser = argparse.ArgumentParser(description="Writes Tandem's records into PostgreSQL, each exactly once.")
    parser.add_argument("cluster", help="the path of cluster.json")
    parser.add_argument("database", help="a connection string, such as dbname=history")
    parser.add_argument("--prefix", help="only the processes whose names start so")
    parser.add_argument("--name", default="historian", help="the consumer's name")
    options = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")

    cluster = tandem.Client(options.cluster, patience=math.inf)
    has_consumer = False
    while True:
        try:
            run(cluster, options)
        except psycopg.OperationalError as error:
            if not has_consumer:  # At a first start, the records must wait for the database too.
                make_consumer(cluster, options)
                has_consumer = True
            log.warning("no database: %s", error)
            time.sleep(1)


if __name__ == "__main__":
    try:
        main()
    except (tandem.TandemError, psycopg.Error) as failure:
        raise SystemExit(f"historian: {failure}")
    except KeyboardInterrupt:
        pass

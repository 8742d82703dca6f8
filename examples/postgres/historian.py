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
log = logging.getLogger("historian")


def take_over(database: psycopg.Connection[Any], consumer: str) -> str | None:
    """Returns the stored position, once no other historian of this name is connected or still committing."""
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


def run(cluster: tandem.Client, options: argparse.Namespace) -> None:
    with psycopg.connect(options.database, autocommit=True, client_encoding="utf8") as database:
        position = take_over(database, options.name)
        # With a position, the consumer must exist already. Making it again would hide that records were missed.
        with cluster.consume(options.name, None if position else options.prefix, after=position) as consumer:
            log.info("writing from %s", position or "the start")
            while records := consumer.read():
                write(database, options.name, records)
                consumer.ack(records[-1].id)


def main() -> None:
    parser = argparse.ArgumentParser(description="Writes Tandem's records into PostgreSQL, each exactly once.")
    parser.add_argument("cluster", help="the path of cluster.json")
    parser.add_argument("database", help="a connection string, such as dbname=history")
    parser.add_argument("--prefix", default="", help="only the processes whose names start so")
    parser.add_argument("--name", default="historian", help="the consumer's name")
    options = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")

    cluster = tandem.Client(options.cluster, patience=math.inf)
    while True:
        try:
            run(cluster, options)
        except psycopg.OperationalError as error:
            log.warning("no database: %s", error)
            time.sleep(1)


if __name__ == "__main__":
    try:
        main()
    except (tandem.TandemError, psycopg.Error) as failure:
        raise SystemExit(f"historian: {failure}")
    except KeyboardInterrupt:
        pass

"""usage: drivers.py asyncpg|psycopg

A driver for the fault test. crates/verify/faults/src/recorder/drivers.rs says what it is asked. Each way of reading is a
generator, which prepares, yields to be sent the rows' ids, and yields their totals.
"""

import asyncio
import itertools
import logging
import sys

import asyncpg
import psycopg

READ_ALL = "SELECT total FROM check_tallies WHERE id = ANY ($1)"
READ_ONE = "SELECT total FROM check_tallies WHERE id = $1"
BUMP_ONE = "UPDATE check_tallies SET total = total + 1 WHERE id = $1"


class Asyncpg:
    errors = (asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError, OSError)
    wait = staticmethod(asyncio.new_event_loop().run_until_complete)

    def __init__(self):
        self.db = self.wait(asyncpg.connect())

    def close(self):
        self.db.terminate()

    def bump(self, ids):
        self.wait(self.db.executemany(BUMP_ONE, [(id_,) for id_ in ids]))

    def read_after_prepare(self):
        statement = self.wait(self.db.prepare(READ_ALL))
        ids = yield
        yield [row["total"] for row in self.wait(statement.fetch(ids))]

    def read_after_begin_and_prepare(self):
        self.wait(self.db.execute("BEGIN"))
        statement = self.wait(self.db.prepare(READ_ONE))
        ids = yield
        totals = [self.wait(statement.fetchval(id_)) for id_ in ids]
        self.wait(self.db.execute("COMMIT"))
        yield totals

    reads = (read_after_prepare, read_after_begin_and_prepare)


class Psycopg:
    """In autocommit mode, so that only a pipeline's Sync ends its transaction."""

    errors = psycopg.Error

    def __init__(self):
        self.db = psycopg.connect(autocommit=True, cursor_factory=psycopg.RawCursor)

    def close(self):
        self.db.close()

    def bump(self, ids):
        with self.db.pipeline():
            for id_ in ids:
                self.db.execute(BUMP_ONE, [id_])

    def read_in_one_flight(self):
        ids = yield
        with self.db.pipeline():
            cursors = [self.db.execute(READ_ONE, [id_]) for id_ in ids]
        yield [cursor.fetchone()[0] for cursor in cursors]

    def read_with_a_flush_for_each_row(self):
        with self.db.pipeline():
            self.db.execute(f"EXPLAIN {READ_ONE}", [0]).fetchall()
            ids = yield
            totals = [self.db.execute(READ_ONE, [id_]).fetchone()[0] for id_ in ids]
        yield totals

    reads = (read_in_one_flight, read_with_a_flush_for_each_row)


def serve(name):
    kind, driver = {"asyncpg": Asyncpg, "psycopg": Psycopg}[name], None
    reads = itertools.cycle(kind.reads)
    print(name, flush=True)
    for line in sys.stdin:
        verb, *ids = line.split()
        ids, totals = [int(id_) for id_ in ids], []
        try:
            if verb == "prepare":
                driver = driver or kind()
                reading = next(reads)(driver)
                next(reading)
            elif verb == "read":
                totals = reading.send(ids)
            else:
                driver.bump(ids)
            print("ok", *totals, flush=True)
        except kind.errors as error:
            print("error", getattr(error, "sqlstate", None) or "08006", repr(error), flush=True)
            if driver:
                driver.close()
            driver = None


# psycopg warns of every pipeline whose connection is lost, which here is routine.
logging.getLogger("psycopg").setLevel(logging.ERROR)
serve(sys.argv[1])

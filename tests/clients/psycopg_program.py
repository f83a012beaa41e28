"""psycopg 3: every type in both formats, pipelines, COPY, savepoints, errors and cancelling."""

import os
import threading
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from uuid import uuid4

import psycopg
from psycopg import errors
from psycopg.types.json import Json, Jsonb

SAMPLES = {
    "boolean": True,
    "smallint": -7,
    "integer": 2**31 - 1,
    "bigint": -(2**63),
    "numeric(12, 3)": Decimal("-12345.670"),
    "real": 0.5,
    "double precision": 1e-300,
    "text": "größe 'L'",
    "varchar(5)": "front",
    "char(3)": "row",
    "bytea": b"\x00\xff\\",
    "uuid": uuid4(),
    "date": date(2024, 2, 29),
    "time": time(19, 30, 0, 250),
    "timestamp": datetime(1999, 12, 31, 23, 59, 59),
    "timestamptz": datetime(2030, 6, 1, 12, tzinfo=timezone.utc),
    "interval": timedelta(days=3, microseconds=5),
    "json": Json({"b": [1, None], "a": "x"}),
    "jsonb": Jsonb({"seats": [1, 2.5]}),
    "integer[]": [[1, 2], [None, 4]],
    "text[]": ["a,b", "NULL", None],
}


def raises(error, action):
    try:
        action()
    except error as raised:
        return raised
    raise AssertionError(f"expected {error.__name__}")


def every_type_comes_back_as_it_went(db):
    columns = ", ".join(f"c{place} {type_}" for place, type_ in enumerate(SAMPLES))
    db.execute(f"CREATE TABLE samples ({columns})")
    for placeholder in "%t", "%b":
        db.execute(f"INSERT INTO samples VALUES ({', '.join([placeholder] * len(SAMPLES))})", list(SAMPLES.values()))
    expected = tuple(getattr(value, "obj", value) for value in SAMPLES.values())
    for binary in False, True:
        assert db.execute("SELECT * FROM samples", binary=binary).fetchall() == [expected] * 2


def a_pipeline_is_one_transaction(db):
    db.execute("CREATE TABLE seats (id int PRIMARY KEY, fan text)")

    def insert(ids):
        db.cursor().executemany("INSERT INTO seats VALUES (%s)", [(id_,) for id_ in ids])

    insert(range(100))
    clash = raises(errors.UniqueViolation, lambda: insert([100, 101, 5, 102]))
    assert clash.diag.constraint_name == "seats_pkey"
    assert db.execute("SELECT count(*) FROM seats").fetchone() == (100,)


def a_savepoint_undoes_only_its_part(db):
    with db.transaction():
        db.execute("UPDATE seats SET fan = 'Ada' WHERE id = 1")
        with db.transaction():
            db.execute("UPDATE seats SET fan = 'Bob' WHERE id = 2")
            raise psycopg.Rollback()
    assert db.execute("SELECT fan FROM seats WHERE id = ANY(%s) ORDER BY id", [[1, 2]]).fetchall() == [("Ada",), (None,)]


def copy_goes_in_and_out(db):
    rows = [(id_, f"tab\t{id_}") for id_ in range(1000, 21000)]
    with db.cursor().copy("COPY seats FROM STDIN") as copy:
        for row in rows:
            copy.write_row(row)
    with db.cursor().copy("COPY (SELECT * FROM seats WHERE id >= 1000 ORDER BY id) TO STDOUT") as copy:
        copy.set_types(["int4", "text"])
        assert list(copy.rows()) == rows


def a_statement_can_be_stopped(db):
    with db.cursor() as cursor:
        stopped = threading.Event()

        def keep_cancelling():
            while not stopped.wait(0.05):
                db.cancel()

        canceller = threading.Thread(target=keep_cancelling)
        canceller.start()
        raises(errors.QueryCanceled, lambda: cursor.execute("SELECT pg_sleep(600)"))
        stopped.set()
        canceller.join()


def a_statement_can_time_out(db):
    db.execute("SET statement_timeout = '50ms'")
    raises(errors.QueryCanceled, lambda: db.execute("SELECT pg_sleep(600)"))


def an_advisory_lock_ends_with_its_session(db):
    with connect() as other:
        other.execute("SELECT pg_advisory_lock(1)")
        assert db.execute("SELECT pg_try_advisory_lock(1)").fetchone() == (False,)
    db.execute("SELECT pg_advisory_lock(1)")


def connect():
    return psycopg.connect(os.environ["DATABASE_URL"], autocommit=True, options="-c search_path=psycopg")


connect().execute("DROP SCHEMA IF EXISTS psycopg CASCADE; CREATE SCHEMA psycopg").connection.close()
for story in (
    every_type_comes_back_as_it_went,
    a_pipeline_is_one_transaction,
    a_savepoint_undoes_only_its_part,
    copy_goes_in_and_out,
    a_statement_can_be_stopped,
    a_statement_can_time_out,
    an_advisory_lock_ends_with_its_session,
):
    with connect() as connection:
        story(connection)

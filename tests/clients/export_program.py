"""`ledgerline export`, read by DuckDB: every type keeps its value, and all tables are of one moment."""

import json
import os
import subprocess
import tempfile
import threading
from pathlib import Path

import duckdb
import psycopg

URL, LEDGERLINE, CLUSTER = (os.environ[name] for name in ("DATABASE_URL", "LEDGERLINE", "CLUSTER_DIR"))

# Each column's type, DuckDB's type for it, and some values. Both are asked for their text, which is the same unless a pair is given.
COLUMNS = [
    ("bool", "BOOLEAN", ["true", "false"]),
    ("int2", "SMALLINT", ["-32768", "32767"]),
    ("int4", "INTEGER", ["-2147483648", "2147483647"]),
    ("int8", "BIGINT", ["-9223372036854775808", "9223372036854775807"]),
    ("float4", "FLOAT", ["0.1", ("NaN", "nan")]),
    ("float8", "DOUBLE", ["0.1", ("-Infinity", "-inf")]),
    ("numeric(12, 2)", "DECIMAL(12,2)", ["-1234567890.12", ("5", "5.00"), ("0", "0.00")]),
    ("numeric(38, 10)", "DECIMAL(38,10)", ["9999999999999999999999999999.9999999999", "-0.0000000001"]),
    ("numeric", "VARCHAR", ["1.50", "NaN", "1" + "0" * 60]),
    ("text", "VARCHAR", ["", "naïve\t'☃'\n"]),
    ("char(3)", "VARCHAR", [("a", "a  ")]),
    ("bytea", "BLOB", [(r"\x00ff", r"\x00\xFF")]),
    ("date", "DATE", ["1969-12-31", "2027-03-05", "infinity", "-infinity"]),
    ("time", "TIME", ["23:59:59.999999"]),
    ("timestamp", "TIMESTAMP", ["1899-12-31 01:02:03.000004", "infinity", "-infinity"]),
    ("timestamptz", "TIMESTAMP WITH TIME ZONE", [("2027-03-05 14:30:00+01", "2027-03-05 13:30:00+00")]),
    ("uuid", "UUID", ["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"]),
    ("jsonb", "JSON", ['{"a": [1, null]}']),
    ("interval", "VARCHAR", ["1 mon 2 days 03:00:00"]),
    ("int4[]", "VARCHAR", ["{1,NULL}"]),
    ("mood", "VARCHAR", ["glad"]),
]


def export(to, *options):
    command = [LEDGERLINE, "export", "--dir", CLUSTER, "--database", "warehouse", "--to", to, *options]
    return subprocess.run(command, capture_output=True, text=True)


def transfer(over):
    with psycopg.connect(URL, dbname="warehouse", autocommit=True) as connection:
        number = 0
        while not over.is_set():
            number += 1
            try:
                with connection.transaction():
                    connection.execute("UPDATE wallets SET balance = balance - 1 WHERE id = %s", [number % 5000])
                    connection.execute("INSERT INTO payments VALUES (%s, 1)", [number])
            except psycopg.errors.SerializationFailure:
                pass


with psycopg.connect(URL, autocommit=True) as connection:
    connection.execute("CREATE DATABASE warehouse")
with psycopg.connect(URL, dbname="warehouse", autocommit=True) as connection, tempfile.TemporaryDirectory() as scratch:
    connection.execute("CREATE TYPE mood AS ENUM ('sad', 'glad')")
    connection.execute("CREATE TABLE kinds (gone int, id serial PRIMARY KEY, " + ", ".join(f"c{n} {it[0]}" for n, it in enumerate(COLUMNS)) + ")")
    for number, (_, _, values) in enumerate(COLUMNS):
        for value in values:
            connection.execute(f"INSERT INTO kinds (c{number}) VALUES (%s)", [value if isinstance(value, str) else value[0]])
    connection.execute("ALTER TABLE kinds DROP gone, ADD late int DEFAULT 7")
    connection.execute('CREATE TABLE "no/rows" (n int)')
    connection.execute("CREATE TABLE wallets AS SELECT n AS id, 100 AS balance FROM generate_series(0, 4999) n")
    connection.execute("CREATE UNIQUE INDEX ON wallets (id)")
    connection.execute("CREATE TABLE payments (id int PRIMARY KEY, amount int)")

    over = threading.Event()
    payer = threading.Thread(target=transfer, args=[over])
    payer.start()
    while connection.execute("SELECT count(*) < 10 FROM payments").fetchone()[0]:
        pass
    done = export(f"{scratch}/all")
    over.set()
    payer.join()
    assert done.returncode == 0, done.stderr

    duck = duckdb.connect()
    duck.sql("SET TimeZone = 'UTC'")
    table = lambda name: f"'{scratch}/all/public/{name}/*.parquet'"
    types = {name: kind for name, kind, *_ in duck.sql(f"DESCRIBE FROM {table('kinds')}").fetchall()}
    for number, (kind, duck_kind, values) in enumerate(COLUMNS):
        found = duck.sql(f"SELECT c{number}::text FROM {table('kinds')} WHERE c{number} IS NOT NULL ORDER BY id").fetchall()
        expected = [(value if isinstance(value, str) else value[1],) for value in values]
        assert (types[f"c{number}"], found) == (duck_kind, expected), (kind, types[f"c{number}"], found)
    assert "gone" not in types and duck.sql(f"SELECT DISTINCT late FROM {table('kinds')}").fetchall() == [(7,)]
    assert duck.sql(f"SELECT count(n) FROM {table('no+2Frows')}").fetchall() == [(0,)]
    total = f"SELECT (SELECT sum(balance) FROM {table('wallets')}) + (SELECT sum(amount) FROM {table('payments')})"
    assert duck.sql(total).fetchall() == [(500_000,)]
    assert json.loads(Path(scratch, "all/export.json").read_text())["rows"]["public/wallets"] == 5000

    assert "is not empty" in export(f"{scratch}/all").stderr
    assert "there is no table nothing" in export(f"{scratch}/some", "--table", "nothing").stderr
    connection.execute("INSERT INTO kinds (c6) VALUES ('NaN')")
    assert "cannot hold the NaN in kinds.c6" in export(f"{scratch}/some").stderr
    assert not list(Path(scratch, "some").rglob("*.*"))

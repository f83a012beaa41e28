"""S1: A statement whose text the gateway has lately planned gets its parameters' types only at its first Bind. After a migration in between, a binary parameter is silently stored as garbage.

There is no race. PQprepare without types returns while the column is a bigint. `ALTER COLUMN … TYPE float8` commits. PQexecPrepared sends the binary bigint 1250.
PostgreSQL stores 1250, and so does Ledgerline for a text that it has not seen. For one that it has, it stores 6.176e-321.

Promises: D50, D55, and sql.md ("a write stores what PostgreSQL could store").

Cause (read): `define` in crates/sql/session/src/session.rs defers the analysis (`is_deferred`) of a named statement too, keeps none of the types of the plan that it found,
and `planned` infers them at the first use, however much later that is.

Control: ON_POSTGRES=1. With CONTROL=1 the text has not been run before, and the test holds.
"""
from rig import *
import struct

with server(journals=1) as running:
    migration, cases = Session(running.url), []
    for turn in range(6):
        client, text = Session(running.url), f"UPDATE prices_{turn} SET cents = $1 WHERE id = 1".encode()
        migration.must(f"CREATE TABLE prices_{turn} (id int PRIMARY KEY, cents bigint); INSERT INTO prices_{turn} VALUES (1, 0)")
        libpq = client.connection.pgconn
        for _ in range(0 if os.environ.get("CONTROL") else 3):
            assert libpq.exec_params(text, [struct.pack("!q", 1)], None, [1]).status == 1
        assert libpq.prepare(b"price", text).status == 1
        migration.must(f"ALTER TABLE prices_{turn} ALTER cents TYPE float8")
        time.sleep(0.3)
        state = libpq.exec_prepared(b"price", [struct.pack("!q", 1250)], [1]).error_field(ord("C"))
        cases.append((f"turn {turn}, the error and the stored value", (state, migration(f"SELECT cents::text FROM prices_{turn}")), (None, "1250")))
    expect_all(*cases)

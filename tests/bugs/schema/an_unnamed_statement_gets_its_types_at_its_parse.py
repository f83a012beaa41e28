"""S1: An unnamed statement whose text the gateway has lately planned gets its parameters' types only at its Bind. After a migration in between, a binary parameter is silently stored as garbage.

PQprepare with an empty name and no types returns while the column is a bigint. `ALTER COLUMN … TYPE float8` commits. PQexecPrepared sends the binary bigint 1250, and 6.176e-321 is stored.

Control: ON_POSTGRES=1.
"""
from rig import *
import struct

with server(journals=1) as running:
    migration, cases = Session(running.url), []
    for turn in range(3):
        client, text = Session(running.url), f"UPDATE prices_{turn} SET cents = $1 WHERE id = 1".encode()
        migration.must(f"CREATE TABLE prices_{turn} (id int PRIMARY KEY, cents bigint); INSERT INTO prices_{turn} VALUES (1, 0)")
        libpq = client.connection.pgconn
        for _ in range(3):
            assert libpq.exec_params(text, [struct.pack("!q", 1)], None, [1]).status == 1
        assert libpq.prepare(b"", text).status == 1
        migration.must(f"ALTER TABLE prices_{turn} ALTER cents TYPE float8")
        state = libpq.exec_prepared(b"", [struct.pack("!q", 1250)], [1]).error_field(ord("C"))
        cases.append((f"turn {turn}, the error and the stored value", (state, migration(f"SELECT cents::text FROM prices_{turn}")), (None, "1250")))
    expect_all(*cases)

"""S1: A statement that was prepared before a migration, and first runs beside it, reads its binary parameter's bytes as the column's NEW type, and silently stores garbage.

A libpq client calls PQprepare without types (it sends no Describe) while the column is a bigint, and later PQexecPrepared with the binary bigint 1250.
That waits for `ALTER COLUMN … TYPE float8`. PostgreSQL keeps the statement's types and stores 1250. Ledgerline stores 6.176e-321, and reports success.
From bigint to numeric, 5 becomes 0.00000. From int to bigint, the commonest such migration, it fails with 22P03.

Promises: D50, D55, and sql.md ("a write stores what PostgreSQL could store").

Cause (read): in crates/sql/session/src/session/draft.rs, a draft from an EARLIER transaction that was never described or run is not final. `is_outdated` moves its basis
to the present transaction, the wait moves the catalog, `parse_again` infers other types, and `bind_again` reads the same bytes as those, whatever their format.

It showed in every run. It is new: 3c6d0995 holds.
Control: ON_POSTGRES=1. With CONTROL=1 the migration commits before the Bind, and the test holds.
"""
from rig import *
import struct

with server(journals=1) as running:
    cases = []
    for level in ["postgresql"] if os.environ.get("ON_POSTGRES") else ["snapshot", "postgresql"]:
        if not os.environ.get("ON_POSTGRES"):
            Session(running.url).must(f"ALTER DATABASE ledgerline SET ledgerline.read_committed = '{level}'")
        for old, new, form, cents in ("bigint", "float8", "!q", 1250), ("bigint", "numeric", "!q", 5), ("int", "bigint", "!i", 1250):
            migration, client = Session(running.urls[0]), Session(running.urls[1])
            migration.must(f"DROP TABLE IF EXISTS prices; CREATE TABLE prices (id int PRIMARY KEY, cents {old}); INSERT INTO prices VALUES (1, 0)")
            libpq = client.connection.pgconn
            assert libpq.prepare(b"price", f"UPDATE prices SET cents = $1 WHERE id = 1 -- {level} {old} {new}".encode()).status == 1
            migration.must("BEGIN", "UPDATE prices SET cents = 1", f"ALTER TABLE prices ALTER cents TYPE {new}", *["COMMIT"] * bool(os.environ.get("CONTROL")))
            answer = meanwhile(libpq.exec_prepared, b"price", [struct.pack(form, cents)], [1])
            time.sleep(1)
            assert os.environ.get("CONTROL") or not answer.done()
            migration.must("COMMIT")
            state = answer.result(30).error_field(ord("C"))
            cases.append((f"with read_committed = {level}, from {old} to {new}, the error and the stored value",
                          (state, migration("SELECT cents::text FROM prices")), (None, str(cents)), *[(b"40001", "1")] * (level == "snapshot")))
    expect_all(*cases)

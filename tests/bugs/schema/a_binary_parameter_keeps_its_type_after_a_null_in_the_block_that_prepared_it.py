"""S1: A statement that is prepared inside a transaction block, and first runs with a NULL or a text value after a migration, reads its later binary values as the column's NEW type, and stores garbage.

BEGIN, PQprepare without types while the column is a bigint, and then a batch of PQexecPrepared in binary format whose first value is NULL. `ALTER COLUMN … TYPE float8`
begins after the Parse. In PostgreSQL it waits for the block, and 1250 is stored. Here it commits at once, the block stores 6.176e-321, and COMMIT succeeds.

Promises: D50, D55, and the changelog ("A value in binary format keeps the type that it was bound as, and a named statement gets its types at its Parse").

Cause (read): `parse_again_for` in session/draft.rs notes `former_types` only if `origin.made_at != self.counts.rests`. Within a block `rests` stands still, although the
Parse was answered in an earlier request, before the migration began. A NULL is not `misread_as`, so the analysis with the new types becomes the successor.

It showed in every run, at both levels. It is new: 3c6d0995 holds.
Control: ON_POSTGRES=1. With CONTROL=1 the first value is a binary 7, and the test holds.
"""
from rig import *
import struct

with server(journals=1) as running:
    if not os.environ.get("ON_POSTGRES"):
        Session(running.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    cases = []
    for first, form in [(struct.pack("!q", 7), 1)] if os.environ.get("CONTROL") else [(None, 1), (b"7", 0)]:
        migration, client = Session(running.urls[0]), Session(running.urls[1])
        migration.must("DROP TABLE IF EXISTS prices; CREATE TABLE prices (id int PRIMARY KEY, cents bigint)")
        libpq = client.connection.pgconn
        assert libpq.exec_(b"BEGIN").status == 1 and libpq.prepare(b"price", b"INSERT INTO prices VALUES ($1, $2)").status == 1
        altered = migration.waiting("ALTER TABLE prices ALTER cents TYPE float8", 1)
        results = [libpq.exec_prepared(b"price", [b"1", first], [0, form]), libpq.exec_prepared(b"price", [b"2", struct.pack("!q", 1250)], [0, 1]), libpq.exec_(b"COMMIT")]
        assert altered.result(30) == -1
        state = next(filter(None, (it.error_field(ord("C")) for it in results)), None)
        cases.append((f"after {first!r}, the error and the stored value", (state, migration("SELECT cents::text FROM prices WHERE id = 2")), (None, "1250"), (b"40001", None)))
    expect_all(*cases)

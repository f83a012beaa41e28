"""S1: A prepared statement first ran in text format beside a migration, which changed its parameter's type unseen. A later binary bigint was stored as garbage.

Control: ON_POSTGRES=1.
"""
from rig import *
import struct

with server(journals=1) as running:
    if not os.environ.get("ON_POSTGRES"):
        Session(running.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    migration, client = Session(running.urls[0]), Session(running.urls[1])
    migration.must("CREATE TABLE prices (id int PRIMARY KEY, cents bigint); INSERT INTO prices VALUES (1, 0)")
    libpq = client.connection.pgconn
    assert libpq.prepare(b"price", b"UPDATE prices SET cents = $1 WHERE id = 1").status == 1
    migration.must("BEGIN", "UPDATE prices SET cents = 1", "ALTER TABLE prices ALTER cents TYPE float8")
    answer = meanwhile(libpq.exec_prepared, b"price", [b"7"])
    time.sleep(1)
    assert not answer.done()
    migration.must("COMMIT")
    assert answer.result(30).status == 1
    for cents in 1250, 1251:
        state = libpq.exec_prepared(b"price", [struct.pack("!q", cents)], [1]).error_field(ord("C"))
        expect((state, migration("SELECT cents::text FROM prices")), (None, str(cents)), what="the error and the stored value")

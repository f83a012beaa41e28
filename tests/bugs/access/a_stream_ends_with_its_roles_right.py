"""S3: a running replication stream went on sending every change after its role had lost REPLICATION, or had been dropped.

Observed at 776396c. The right was asked for only when the stream began.
"""
from rig import *
from _stream import Stream

with cluster() as c:
    admin = Session(c.url)
    admin.must("CREATE TABLE notes (note text PRIMARY KEY)", "CREATE PUBLICATION everything FOR ALL TABLES")
    for user, withdrawal in [("demoted", "ALTER ROLE demoted NOREPLICATION"), ("dropped", "DROP ROLE dropped")]:
        admin.must(f"CREATE USER {user} REPLICATION", f"SELECT pg_create_logical_replication_slot('{user}', 'pgoutput')")
        stream = Stream(c.url.replace("ledgerline@", f"{user}@"), user, options="(proto_version '1', publication_names 'everything')")

        def arrives(note):
            admin.must(f"INSERT INTO notes VALUES ('{note} {user}')")
            try:
                while note.encode() not in ((stream.next(30) or (0, b""))[1] or b""):
                    pass
                return True
            except ConnectionError as error:
                assert "role" in str(error), error
                return False

        admin.must(f"CREATE USER not_{user}", f"DROP USER not_{user}")
        assert arrives("harmless"), "the stream has ended too soon"
        admin.must(withdrawal)
        expect(arrives("classified"), False, what=f"a change was sent after {withdrawal}")

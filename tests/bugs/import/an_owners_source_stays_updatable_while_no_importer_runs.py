"""S4: If an import's user is not a superuser, and a source table's primary key is dropped while the importer is stopped, PostgreSQL rejects UPDATE and DELETE on that table until the importer runs again.

Only a superuser may create the event trigger that takes such a table out of the publication. The check warns of this.
A fix: follow such a source with a decoder that needs no publication.
"""
# Expected to fail until its bug is fixed.
from rig import Session, cluster, expect, postgres
from _import import Import

with postgres() as p, cluster() as c:
    Session(p.url).must("CREATE ROLE owner LOGIN REPLICATION IN ROLE pg_signal_backend", "ALTER DATABASE postgres OWNER TO owner")
    url = p.url.replace("postgres@", "owner@")
    application = Session(url)
    application.must("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)")
    with Import(url, c.url) as moving:
        assert moving.is_running(), moving.said()
    moving.process.wait()
    while application("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'ledgerline import'"):
        pass
    application.must("ALTER TABLE orders DROP CONSTRAINT orders_pkey")
    expect(application("UPDATE orders SET id = 2"), 1, what="an update in the source")

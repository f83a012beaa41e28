"""S2: an import fills materialized views without the source's order of dates and search configuration, so 3 April silently becomes 4 March.

Promises D78 and D375. This describes commit c96dcb13. 0.4.0 has the bug too. `Habits` takes only the time zone and the search path
from the source. `initdb` writes both of these settings into the server's configuration by its locale, and the importer warns only of
those that a database has. Seen every time. With CONTROL=1 the target's database is given the same settings first.
"""
from rig import *

SETTINGS = ["datestyle = 'ISO, DMY'", "default_text_search_config = 'simple'"]

with postgres() as p, cluster(gateways=1) as c:
    Session(p.url).must(*(f"ALTER SYSTEM SET {setting}" for setting in SETTINGS), "SELECT pg_reload_conf()")
    while (source := Session(p.url))("SHOW datestyle") != "ISO, DMY":
        time.sleep(0.05)
    if os.environ.get("CONTROL"):
        Session(c.url).must(*(f"ALTER DATABASE ledgerline SET {setting}" for setting in SETTINGS))
    source.must("CREATE TABLE raw (id int PRIMARY KEY, day text, band text)", "INSERT INTO raw VALUES (1, '03/04/2030', 'The Rolling Stones')",
                "CREATE MATERIALIZED VIEW shows AS SELECT day::date, to_tsvector(band)::text FROM raw")
    done = ledgerline("import", "--from", p.url, "--to", c.url)
    print(done.stdout + done.stderr)
    assert done.returncode == 0
    expect(Session(c.url).rows("TABLE shows"), source.rows("TABLE shows"), what="the view's rows")

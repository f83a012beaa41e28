"""S2: an import fills materialized views without the source's styles of output and its application's own settings.

Promises D78 and D375. This describes commit c96dcb13. A setting that the target refuses must be named.
"""
from rig import *

SETTINGS = "intervalstyle = iso_8601", "bytea_output = escape", "app.rate = 21", "datestyle = 'German, DMY'"

with postgres() as p, cluster(gateways=1) as c:
    Session(p.url).must(*(f"ALTER ROLE CURRENT_USER SET {setting}" for setting in SETTINGS))
    source = Session(p.url)
    source.must("CREATE TABLE raw (id int PRIMARY KEY, span interval, data bytea, day text)", "INSERT INTO raw VALUES (1, '1 day', 'ab', '03/04/2030')",
                """CREATE MATERIALIZED VIEW shown AS
                   SELECT span::text, data::text, current_setting('app.rate', true), to_char(day::date, 'MM') FROM raw""")
    done = ledgerline("import", "--from", p.url, "--to", c.url)
    assert done.returncode == 0, done.stdout + done.stderr
    expect(Session(c.url).rows("TABLE shown"), source.rows("TABLE shown"), what="the view's rows")
    expect("without the source's DateStyle" in done.stdout, True, what="whether the German style is named")

"""S2: an import changes the values of stored generated columns, and says that both sides have the same rows.

The target computes them anew, and `source::tables` in crates/operate/import/src/source.rs leaves them out of `Table::columns`, which `compare` reads too. They
differ if the locale does, or if the function was replaced since a row was written. `remarks` takes C and C.UTF-8 to be alike, so nothing
warns, although lower() and upper() differ between them.

A fix: compare all columns, and remark on a different LC_CTYPE.
"""
# Expected to fail until its bug is fixed.
from rig import *

with postgres() as p, cluster() as c:
    Session(p.url).must("CREATE DATABASE shop LOCALE 'C' TEMPLATE template0")
    url = p.url.rsplit("/", 1)[0] + "/shop"
    source = Session(url)
    source.must("CREATE FUNCTION with_tax(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 116 / 100'",
                """CREATE TABLE invoices (name text, login text GENERATED ALWAYS AS (lower(name)) STORED,
                                          net int, gross int GENERATED ALWAYS AS (with_tax(net)) STORED)""",
                "INSERT INTO invoices (name, net) VALUES ('ÉMILE', 100)",
                "CREATE OR REPLACE FUNCTION with_tax(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 119 / 100'")
    done = ledgerline("import", "--from", url, "--to", c.url)
    print(done.stdout, done.stderr)
    if done.returncode == 0:
        expect(Session(c.url).rows("TABLE invoices"), source.rows("TABLE invoices"), what="the invoices in the target")

"""S5: an import stands still after both sides have renamed a column, and later given its old name to a new one.

No release had this. It guards the fix of an_import_shows_no_values_of_a_column_under_anothers_name.py against going too far.
"""
from _import import Import
from _subscriber import eventually
from rig import *

ODD = '"a,b %2C#@: é"'

with postgres() as p, cluster() as c:
    source = Session(p.url)
    source.must(f"CREATE TABLE fees (id int PRIMARY KEY, {ODD} int)", "INSERT INTO fees VALUES (1, 10)")
    for change, row in (f"RENAME {ODD} TO old", "2, 20"), (f"ADD {ODD} int", "3, 30, 40"):
        with Import(p.url, c.url) as running:
            for side in Session(c.url), source:
                side.must("SET default_transaction_read_only = off", f"ALTER TABLE fees {change}")
            source.must(f"INSERT INTO fees VALUES ({row})")
            wanted = source.rows("TABLE fees ORDER BY id")
            expect(eventually(lambda: Session(c.url).rows("TABLE fees ORDER BY id"), wanted), wanted, what=f"the rows after {change}")

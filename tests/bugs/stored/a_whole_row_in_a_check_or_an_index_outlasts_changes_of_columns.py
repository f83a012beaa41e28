"""S1: A check or an index on the whole row is silently dropped, redirected or left stale when its table's columns change.

`CHECK (address IS NOT NULL)` on the table `address` says that no field is null. It is kept as text, and bound afresh to a record of
all columns. Nothing knows that it names the row:
- a column that is added or renamed to the table's name takes its place, since ddl/text.rs `settle_texts` watches only objects' names;
- ddl/drop.rs `drop_column` finds that it reads the dropped column, and removes it (it knows better only for a trigger's condition);
- after ADD COLUMN an old row's index entry is computed differently, so DELETE leaves it behind, to hold its key for good.
Fix: refuse a whole-row reference in stored expressions of a table, or store it as `address.*` and rebuild. A refusal passes.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    ask, cases = Session(s.url), []
    for table, change in [("address", "RENAME street TO address"), ("site", "ADD site text DEFAULT 'main'"), ("depot", "DROP street")]:
        if ask(f"CREATE TABLE {table} (id int PRIMARY KEY, city text, street text DEFAULT 'High Street', CHECK ({table} IS NOT NULL))") != "0A000":
            ask(f"ALTER TABLE {table} {change}")
            cases.append((f"no city, after {change}", ask(f"INSERT INTO {table} (id) VALUES (1)"), "23514"))

    ask.must("CREATE TABLE forms (id int PRIMARY KEY, owner text)", "INSERT INTO forms VALUES (1, 'ann')")
    if ask("CREATE UNIQUE INDEX ON forms (owner) WHERE forms IS NOT NULL") != "0A000" and ask("ALTER TABLE forms ADD signed date") != "0A000":
        ask.must("DELETE FROM forms")
        cases.append(("an insert into the empty table", ask("INSERT INTO forms VALUES (2, 'ann', '2020-01-01')"), 1))
    expect_all(*cases)

"""S1: a trigger or foreign key that the source dropped while the import followed comes back at the cut-over, and deletes or changes rows.

Foreign keys and triggers wait in ledgerline_import.statements, as they were when the import began. `ask_for_cut_over` in
crates/operate/import/src/steps.rs saves only the new outline for --accept-schema-changes, and `switch` runs the old statements.
The operator cannot "make the listed changes in the target", since the objects are not there yet. Both commands
end with 0 and "The import is finished."

A fix: have --accept-schema-changes replace the waiting statements with those of the source's present schema.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _import import Import

with postgres() as p, cluster() as c:
    source = Session(p.url)
    source.must("CREATE TABLE fans (id int PRIMARY KEY)",
                "CREATE TABLE invoices (id int PRIMARY KEY, fan int CONSTRAINT of_fan REFERENCES fans ON DELETE CASCADE)",
                "INSERT INTO fans VALUES (1)", "INSERT INTO invoices VALUES (10, 1)")
    with Import(p.url, c.url) as moving:
        change = "ALTER TABLE invoices DROP CONSTRAINT IF EXISTS of_fan"
        source.must(change)
        Session(c.url).must("SET default_transaction_read_only = off", change)
        if moving.cut_over("--accept-schema-changes"):
            target = Session(c.url)
            target.must("DELETE FROM fans")
            expect(target.rows("TABLE invoices"), [(10, 1)], what="invoices, which no longer go with their fan")

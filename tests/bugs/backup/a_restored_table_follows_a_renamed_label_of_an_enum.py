"""S2: `restore --table` gives rows another value of an enum than they had, if a label has since been renamed and its name used again.

Rows that nobody has touched then differ between the table and its copy, and putting them back marks unpaid orders as paid.
If the name is not used again, the restore fails with "invalid input value for enum", so the table cannot be restored alone at all.

Promises: D73, D342 (a table can be restored "if its columns' types still exist").
Cause: `write_field` in crates/operate/extract/src/restore.rs prints the backup's label, and the COPY reads that by the living type.
Seen 3 of 3. Control: with CONTROL=1 a label is only added.
"""
# Expected to fail until its bug is fixed.
from rig import *

is_control = bool(os.environ.get("CONTROL"))

with cluster(gateways=1) as c, scratch() as folder:
    a = Session(c.url)
    a.must("CREATE TYPE state AS ENUM ('new', 'paid')", "CREATE TABLE orders (id int PRIMARY KEY, state state)", "INSERT INTO orders VALUES (1, 'new'), (2, 'paid')")
    c.do("backup", "--to", folder / "backup").check_returncode()

    def restored(name):
        answer = c.do("restore", "--from", folder / "backup", "--table", "orders", "--as", name)
        print(answer.stderr, end="")
        return a.rows(f"TABLE {name} ORDER BY id") if answer.returncode == 0 else "refused"

    a.must(*["ALTER TYPE state RENAME VALUE 'paid' TO 'authorised'"] * (not is_control))
    renamed = restored("first")
    a.must(f"ALTER TYPE state ADD VALUE '{'settled' if is_control else 'paid'}'")
    untouched = a.rows("TABLE orders ORDER BY id")
    expect_all(("the copy once the name is used again", restored("second"), untouched, "refused"), ("the copy after the rename alone", renamed, untouched))

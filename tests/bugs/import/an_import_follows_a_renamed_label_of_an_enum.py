"""S4: an import stops for good if one batch of the source's changes has rows from before and after `ALTER TYPE … RENAME VALUE`.

It fails at the new label. Once the operator has made the same change in the target, it fails at the old one. The table is not
copied again, as one that was altered is.

Promises: D78, D377, D378.
Cause: `sets_aside_for` in crates/operate/import/src/steps/cut_over.rs goes by the table's fingerprint, which lacks the labels of its types.
Seen 3 of 3. It holds with CONTROL=1, which writes no row before the change.
"""
# Expected to fail until its bug is fixed.
from _import import Import
from rig import *

RENAME = "ALTER TYPE state RENAME VALUE 'new' TO 'placed'"

with postgres() as old, cluster() as new:
    source = Session(old.url)
    source.must("CREATE TYPE state AS ENUM ('new', 'paid')", "CREATE TABLE orders (id int PRIMARY KEY, state state)")
    with Import(old.url, new.url) as moving:
        before = "" if os.environ.get("CONTROL") else "INSERT INTO orders VALUES (1, 'new');"
        source.must(f"{before} {RENAME}; INSERT INTO orders VALUES (2, 'placed')")
        time.sleep(2)
    Session(new.url).must("SET default_transaction_read_only = off", RENAME)
    with Import(old.url, new.url) as moving:
        expect(moving.cut_over("--accept-schema-changes"), True, what="whether the cut-over succeeds")
    expect(Session(new.url).rows("TABLE orders ORDER BY id"), Session(old.url).rows("TABLE orders ORDER BY id"))

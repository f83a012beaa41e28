"""S2: a view that pg_dump has carried over gives other rows than the original, without any error.

A view is kept as text, and `respell` and `view_source` in crates/sql/executor/src/system/definitions.rs patch the names in it for pg_get_viewdef.
They replace every mention that is spelled like a source, so a WITH query that is named after its table becomes the table, and its filter is gone.
They freeze the columns of a table by wrapping it in a subquery, which makes an updatable view read-only and changes its whole row, and they
do not freeze those of a view at all.

A fix: print the definition from the bound query, with every name resolved and every `*` expanded.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _round_trip import case

ORDERS = ["CREATE TABLE orders (id int, deleted bool)", "INSERT INTO orders VALUES (1, false), (2, true)"]
with server() as s:
    expect_all(
        case(s, "with_query", [*ORDERS, "CREATE VIEW v AS WITH orders AS (SELECT * FROM orders WHERE NOT deleted) SELECT id FROM orders"], "TABLE v ORDER BY 1"),
        case(s, "column_added", [*ORDERS, "CREATE VIEW v AS SELECT id FROM orders", "ALTER TABLE orders ADD note text"], "INSERT INTO v VALUES (3)"),
        case(s, "source_widened", [*ORDERS, "CREATE VIEW ids AS SELECT id FROM orders", "CREATE VIEW v AS SELECT * FROM ids",
                                   "CREATE OR REPLACE VIEW ids AS SELECT id, deleted FROM orders"], "TABLE v ORDER BY 1"),
        case(s, "whole_row", [*ORDERS, "CREATE VIEW v AS SELECT id, to_jsonb(orders) FROM orders", "ALTER TABLE orders ADD note text"], "TABLE v ORDER BY 1"),
        case(s, "only_table", [*ORDERS, "CREATE VIEW v AS SELECT id FROM ONLY orders", "ALTER TABLE orders ADD note text"], "TABLE v ORDER BY 1"))

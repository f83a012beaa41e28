"""S2: `restore --table` and `export --table` of a partitioned table succeed with no rows."""
import json

from rig import Session, cluster, expect, scratch

with cluster() as c, scratch() as folder:
    session = Session(c.url)
    session.must("CREATE TABLE orders (id int PRIMARY KEY, fan text) PARTITION BY RANGE (id)",
                 "CREATE TABLE early PARTITION OF orders FOR VALUES FROM (0) TO (10)",
                 "CREATE TABLE rest (fan text, id int NOT NULL)", "ALTER TABLE orders ATTACH PARTITION rest DEFAULT",
                 "INSERT INTO orders VALUES (1, 'a'), (11, 'b'), (12, NULL)")
    c.do("backup", "--to", folder / "b").check_returncode()
    c.do("restore", "--from", folder / "b", "--table", "orders").check_returncode()
    expect(session.rows("SELECT * FROM orders_restored ORDER BY id"), [(1, "a"), (11, "b"), (12, None)], what="the restored rows")
    c.do("export", "--to", folder / "e", "--table", "orders").check_returncode()
    counts = json.loads((folder / "e" / "export.json").read_text())["rows"]
    expect(counts, {"public/early": 1, "public/rest": 2}, what="the exported rows")

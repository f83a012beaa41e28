"""S4: If a foreign key refers to a partitioned table, detaching or dropping even an empty partition reads the whole referring table, and checks each row's parent.
Under PostgreSQL's READ COMMITTED that stops all checkouts for as long. At the default level it took 21 s, or had not ended after 30.

Tickets refer to orders, which are partitioned by time, and the tickets have an index on that key. With 750,000 tickets, `DETACH PARTITION` of an empty partition stopped a sale
for 18 s, and with `CONCURRENTLY` until its time limit of 40 s. PostgreSQL took 26 ms. docs/sql/partitions.md says that this "takes one commit, however many rows there are", and leaves it out of its list of the statements that read whole
tables. docs/sql/bulk-loads.md recommends it for expiring rows during a sale.

Promises: D284 and D291.

Cause (read, and borne out by the control): `review_rows` in crates/sql/ddl/src/partition/conform.rs answers the loss of a partition with a `Task::Validate` of the whole
foreign key, inside the statement's transaction, which holds the tables' locks or requires them to stay unchanged.

Suggested fix: look only for children within the partition's bounds or with its keys, through their index, and depend only on those.

It showed in every run, and 0.4.1 has it too.
Control: ON_POSTGRES=1. With CONTROL=1 the tickets have no foreign key, and the test holds.
"""
# Slow set: takes long, judges a time.
from rig import *
from _sale_beside_a_change import expect_both_to_go_on

TICKETS = 300_000
CHECKOUT = "WITH made AS (INSERT INTO orders VALUES (%s) RETURNING id) INSERT INTO tickets SELECT id, id FROM made"

with server() as running:
    sql = Session(running.url)
    sql.must(
        "CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id)",
        "CREATE TABLE oldest PARTITION OF orders FOR VALUES FROM (-200) TO (-100)",
        "CREATE TABLE older PARTITION OF orders FOR VALUES FROM (-100) TO (0)",
        "CREATE TABLE latest PARTITION OF orders FOR VALUES FROM (0) TO (MAXVALUE)",
        f"INSERT INTO latest SELECT generate_series(1, {TICKETS})",
        f"CREATE TABLE tickets AS SELECT i AS id, i AS order_id FROM generate_series(1, {TICKETS}) i",
        "CREATE INDEX ON tickets (order_id)",
        "ANALYZE",
    )
    if not os.environ.get("CONTROL"):
        sql.must("ALTER TABLE tickets ADD FOREIGN KEY (order_id) REFERENCES orders")
    changes = [f"ALTER TABLE orders DETACH PARTITION {name}" for name in ("oldest", "older")]
    expect_both_to_go_on(running.url, changes, CHECKOUT, TICKETS + 1)

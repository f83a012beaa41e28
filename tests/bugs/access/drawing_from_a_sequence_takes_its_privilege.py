"""S3: a role that may insert into a table can call nextval on its sequence even after REVOKE ALL on that sequence, and so use up the table's ids.

docs/sql.md admits the rule. The REVOKE reports success, and has_sequence_privilege says no. It is mild, since the role may insert anyway.
crates/sql/executor/src/execute/sequence.rs, `authorize`. Fix: waive the right only for an identity column's own default, as PostgreSQL does.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    Session(s.url).must("CREATE TABLE orders (id smallint GENERATED ALWAYS AS IDENTITY, n int)", "CREATE USER shop",
                        "GRANT INSERT ON orders TO shop", "REVOKE ALL ON SEQUENCE orders_id_seq FROM shop, PUBLIC")
    expect(Session(s.url, user="shop")("SELECT max(nextval('orders_id_seq')) FROM generate_series(1, 30000)"), "42501")

"""S1: a plain DROP DATABASE destroys a database that other sessions are using, where PostgreSQL refuses with 55006.

docs/sql.md admits it ("always WITH (FORCE)"). Scripts and test runners rely on that refusal to keep them from a live database.
crates/sql/executor/src/ddl/database.rs, `drop_database`, asks nobody. Fix: without FORCE, ask the gateways for its sessions, as a connection limit does.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    admin = Session(s.urls[0])
    admin.must("CREATE DATABASE shop")
    shop = Session(s.urls[1], dbname="shop")
    shop.must("CREATE TABLE orders AS SELECT 1 AS id")
    expect((admin("DROP DATABASE shop"), shop("SELECT count(*) FROM orders")), ("55006", 1), what="the DROP, and then the orders")

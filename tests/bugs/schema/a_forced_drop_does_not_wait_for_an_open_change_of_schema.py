"""S5: `DROP DATABASE … WITH (FORCE)` waits for a transaction that has created a table in that database, where PostgreSQL ends its session."""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from rig import *

with server(gateways=1, journals=1, checkers=1) as running:
    Session(running.url).must("CREATE USER manager CREATEDB")
    manager = Session(running.url, user="manager")
    manager.must("CREATE DATABASE shop", "SET statement_timeout = '10s'")
    migration = Session(running.url, user="manager", dbname="shop")
    migration.must("BEGIN; CREATE TABLE notes ()")
    expect(manager("DROP DATABASE shop WITH (FORCE)"), -1, what="the forced drop")

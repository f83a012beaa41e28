"""S5: a MERGE of two tables of one name in different schemas, and a check that gives its own table a wrong schema, are run although PostgreSQL rejects them.

Observed at fe4cc4d.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE SCHEMA live", "CREATE SCHEMA old", "CREATE TABLE live.seats (n int)", "CREATE TABLE old.seats (n int)")
    expect_all(("the MERGE", one("MERGE INTO live.seats USING old.seats ON live.seats.n = old.seats.n WHEN MATCHED THEN DELETE"), "42712", "0A000"),
               ("the check", one("CREATE TABLE live.prices (n int CHECK (old.prices.n > 0))"), "42P01", "0A000"))

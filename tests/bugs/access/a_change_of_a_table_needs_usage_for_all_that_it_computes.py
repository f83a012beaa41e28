"""S3: a lone `VALIDATE CONSTRAINT` computes a check that reaches a schema on which its role has lost USAGE.

Seen on 782cca0b, which asked only for the tasks that are done before the statement commits. The other cases guard the rule that a rewrite asks for just what it computes.
"""
from rig import *
from _roles import *

FUNCTION = "CREATE FUNCTION {} RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT {}$$".format
CHECK, INDEX = "ALTER TABLE {} ADD CONSTRAINT named CHECK (own(name) <> '')", "CREATE INDEX ON {} (own(name))"
CASES = [
    (CHECK + " NOT VALID", "VALIDATE CONSTRAINT named", "42501"),
    (CHECK + " NOT VALID", "VALIDATE CONSTRAINT named, ADD seat serial", "42501"),
    (CHECK, "VALIDATE CONSTRAINT named", -1),
    (CHECK, "ALTER name TYPE text USING 'Bob'", "42501"),
    (CHECK, "ALTER name TYPE varchar(9)", "42501"),
    (CHECK, "ADD seat serial, ADD CHECK (own(name) <> 'x')", "42501"),
    (CHECK, "ADD tidy text GENERATED ALWAYS AS (own(name)) STORED", "42501"),
    (CHECK, "ALTER age TYPE bigint USING age + 1", -1),
    ("ALTER TABLE {} ADD tidy text GENERATED ALWAYS AS (own(name)) STORED", "ADD seat serial", -1),
    ("ALTER TABLE {} ADD nick tidy DEFAULT 'A'", "ADD seat serial", -1),
    ("ALTER TABLE {} ADD nick tidy DEFAULT 'A'", "ALTER nick TYPE tidy USING 'B'", "42501"),
    (INDEX, "ADD seat serial", "42501"),
    (INDEX, "ALTER name TYPE text USING 'Bob', DROP CONSTRAINT {}_pkey", "42501"),
    (INDEX, "DROP CONSTRAINT {}_pkey", -1),
    (INDEX, "DROP CONSTRAINT {}_pkey, ADD PRIMARY KEY (age)", -1),
]

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve", "GRANT CREATE ON SCHEMA public TO eve", "CREATE SCHEMA tools", "GRANT USAGE ON SCHEMA tools TO eve", FUNCTION("tools.tidy(text)", "lower($1)"))
    eve = log_in(s.url, "eve")
    eve.must(FUNCTION("own(text)", "tools.tidy($1)"), "CREATE DOMAIN tidy AS text CHECK (own(VALUE) <> '')")
    for number, (setup, _, _) in enumerate(CASES):
        eve.must(f"CREATE TABLE t{number} (id int PRIMARY KEY, name text, age int)", f"INSERT INTO t{number} VALUES (1, 'Ann', 30)", setup.format(f"t{number}"))
    admin.must("REVOKE USAGE ON SCHEMA tools FROM eve")
    eve = log_in(s.url, "eve")
    expect_all(*((f"{setup}; {change}", eve(f"ALTER TABLE t{number} {change.format(f't{number}')}"), wanted) for number, (setup, change, wanted) in enumerate(CASES)))

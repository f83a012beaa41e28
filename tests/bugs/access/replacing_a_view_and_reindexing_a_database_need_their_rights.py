"""S3: a view can be replaced without CREATE on its schema, and REINDEX DATABASE is open to any role. PostgreSQL allows neither.

Seen on 18dfe327.
"""
from rig import *
from _roles import *

with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER ann", "CREATE SCHEMA s", "GRANT ALL ON SCHEMA s TO ann", "CREATE DATABASE hers OWNER ann")
    ann, database = log_in(s.url, "ann"), admin("SELECT current_database()")
    ann.must("CREATE VIEW s.v AS SELECT 1 AS n", "CREATE TEMP VIEW brief AS SELECT 1 AS n", "CREATE OR REPLACE VIEW s.v AS SELECT 2 AS n")
    admin.must("REVOKE CREATE ON SCHEMA s FROM ann")
    expect_all(*((text, ann(text), "42501") for text in ("CREATE OR REPLACE VIEW s.v AS SELECT 3 AS n", f"REINDEX DATABASE {database}", f"REINDEX SYSTEM {database}")),
               ("a temporary view", ann("CREATE OR REPLACE TEMP VIEW brief AS SELECT 2 AS n"), -1),
               ("her own database", log_in(s.url, "ann", dbname="hers")("REINDEX DATABASE hers"), -1))

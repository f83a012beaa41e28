"""S5: `ON CONFLICT … WHERE stage <> 8 AND stage <> 9` gets 42P10 for an index with `NOT IN (8, 9)`.

Promise: D50. Lead L27.
"""
from rig import Session, expect_all, server

UPSERTS = {"stage <> 8 AND stage <> 9": 0, "stage < 8": 0, "stage NOT IN (9, 8, 7)": 0, "stage <> 8": "42P10", "stage <= 8": "42P10", "stage <> 8 OR stage <> 9": "42P10"}
COUNTS = {"stage <> 8 AND stage <> 9": 1, "stage <> 8": 2, "stage <= 8": 2, "stage > 8": 1, "stage NOT IN (7, 8)": 2, "stage <> ALL ('{}')": 4}

with server() as s:
    session = Session(s.url)
    session.must("CREATE TABLE jobs (id int, stage int)", "CREATE UNIQUE INDEX ON jobs (id) WHERE stage NOT IN (8, 9)",
                 "CREATE INDEX ON jobs (id) WHERE stage NOT IN (8, NULL)", "INSERT INTO jobs VALUES (1, 1), (1, 8), (1, 9), (1, NULL)")
    expect_all(*((test, session(f"INSERT INTO jobs VALUES (1, 2) ON CONFLICT (id) WHERE {test} DO NOTHING"), wanted) for test, wanted in UPSERTS.items()),
               *((f"rows with {test}", session(f"SELECT count(*) FROM jobs WHERE id = 1 AND {test}"), wanted) for test, wanted in COUNTS.items()))

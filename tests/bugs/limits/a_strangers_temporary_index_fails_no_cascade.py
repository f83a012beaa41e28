"""S5: `DROP TYPE … CASCADE` rewrites a temporary table that loses its key, and failed with 23505 if a stranger's rows clashed in a stale index.

The rewrite leaves that index to her session, where it must give no wrong answer. `ON CONFLICT` that names it must tell why it fails.
"""
from rig import *
from _roles import *


def fee(body):
    return f"CREATE OR REPLACE FUNCTION fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {body}'"


UPSERT = "INSERT INTO bait VALUES (5) ON CONFLICT (fee(n)) DO NOTHING"

with cluster() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve")
    for body, rows, rebuilt in [("$1 / 2", [(8,), (9,)], "23505"), ("$1", [(4,)], -1)]:
        admin.must("CREATE TYPE mood AS ENUM ('calm')", fee("$1"))
        eve = log_in(s.url, "eve")
        eve.must(
            "CREATE TEMP TABLE bait (n int, k int UNIQUE, m mood, PRIMARY KEY (n, m))",
            "INSERT INTO bait SELECT n, n, 'calm' FROM generate_series(1, 1000) n",
            "CREATE UNIQUE INDEX ON bait (fee(n))",
        )
        admin.must(fee(body))
        expect(admin("DROP TYPE mood CASCADE"), -1, what=f"the cascade under {body}")
        expect(eve.rows("SELECT n FROM bait WHERE fee(n) = 4 ORDER BY n"), rows, what="her rows by the function")
        expect(eve.rows("SELECT n FROM bait WHERE k = 4"), [(4,)], what="her row by a plain index")
        expect([eve("INSERT INTO bait VALUES (5)"), eve(UPSERT)], ["55000", "55000"], what="duplicates")
        expect(eve("REINDEX TABLE bait"), rebuilt, what="the rebuild")
    expect(eve(UPSERT), 0, what="a duplicate after the rebuild")

    eve.must("ALTER TABLE bait ALTER k TYPE text")
    expect(eve("INSERT INTO bait VALUES (5)"), "23505", what="a duplicate after a rewrite of her own")

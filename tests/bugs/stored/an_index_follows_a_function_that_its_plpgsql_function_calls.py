"""S2: If an index is made on a PL/pgSQL function while another transaction replaces a function that this one calls, both commit, and the index disagrees with its table for good.

One migration replaces `tidy`, which the immutable `mail_key` calls. Before it commits, another session makes a unique index on `mail_key(mail)`.
Neither gets an error. From then on a search through the index finds none of the old rows, and the index lets in an exact duplicate of one.
Made one after the other, or with `mail_key` in SQL, the index is rebuilt or the later commit fails.

Promises: D119 (an index is rebuilt when its function is replaced), D149, D31, D561, and docs/sql/schema.md, "Two changes at once".

Cause (read, and borne out by the control): `note_calls` in crates/sql/executor/src/catalog_change/difference.rs learns what a body names from
`introspection::mentions`, which parses the body as SQL and gives nothing if that fails. It always fails for PL/pgSQL, which may stand in an index since 0.5.
So the new index relies on no name in the body, and the replacement, whose catalog lacks the index, refills nothing.

Suggested fix: take the names from the expressions of the parsed PL/pgSQL block, and look for them along the function's own `search_path` if it sets one.

It showed in every run, at both levels. 0.4.1 refuses such an index with 0A000.
Control: with CONTROL=1 `mail_key` is written in SQL, and the test holds. PostgreSQL never rebuilds an index for a new function, so it is no control here.
"""
# Expected to fail until its bug is fixed.
from concurrent.futures import wait

from rig import *

BODY = "LANGUAGE sql AS 'SELECT tidy(mail)'" if os.environ.get("CONTROL") else "LANGUAGE plpgsql AS 'BEGIN RETURN tidy(mail); END'"

with cluster(journals=1) as running:
    migration, builder = Session(running.urls[0]), Session(running.urls[1])
    builder.must(
        "CREATE FUNCTION tidy(mail text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT btrim(mail)'",
        f"CREATE FUNCTION mail_key(mail text) RETURNS text IMMUTABLE {BODY}",
        "CREATE TABLE fans (id int PRIMARY KEY, mail text)",
        "INSERT INTO fans SELECT id, 'Fan' || id || '@example.com' FROM generate_series(1, 300) id",
    )
    migration.must("BEGIN", "CREATE OR REPLACE FUNCTION tidy(mail text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(btrim(mail))'")
    create = "CREATE UNIQUE INDEX one_each ON fans (mail_key(mail))"
    build = meanwhile(builder, create)
    # Either side may wait for the other, or fail with 40001.
    wait([build], timeout=3)
    assert migration("COMMIT") in (-1, "40001"), migration.complaint
    if build.result(60) == "40001":
        builder.must(create)
    assert builder("SELECT indisvalid FROM pg_index WHERE indexrelid = 'one_each'::regclass") is True, builder.complaint
    sought = "mail_key('Fan7@example.com')"
    assert builder.rows(f"SELECT id FROM fans WHERE mail_key(mail) || '' = {sought}") == [(7,)]
    expect_all(
        ("the fan, looked up through the index", builder.rows(f"SELECT id FROM fans WHERE mail_key(mail) = {sought}"), [(7,)]),
        ("a second row with the very same address", builder("INSERT INTO fans VALUES (1000, 'Fan7@example.com')"), "23505"),
    )

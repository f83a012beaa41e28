"""S2: If an index is made on a function that names a text search configuration while another transaction changes that configuration, both commit, and searches miss the old rows for good.

The index is on `words_of(title)`, whose body in SQL is `to_tsvector('titles', title)`. A migration changes the mapping of `titles`, and has yet to commit when the index is made.
Neither gets an error. A search through the index then finds nothing, where a scan finds two rows. With `to_tsvector` in the index itself, the later commit gets 40001.

Promises: D266 (changing a mapping rebuilds the indexes that use it), D149, D98, and docs/sql/schema.md, "Two changes at once".

Cause (read, and borne out by the control): `note_calls` in crates/sql/executor/src/catalog_change/difference.rs takes only the names of functions and types from a body in quotes.
A configuration is named by a string, so the new index does not mention its `configuration_key`. The migration's catalog lacks the index, so it refills nothing.

Suggested fix: derive what an index relies on from its bound expression, with the bodies inlined, and not from their text.

It showed in every run, at both levels. 0.4.1 has it too.
Control: with CONTROL=1 the index names the configuration itself, and the test holds. PostgreSQL never rebuilds an index for such a change, so it is no control here.
"""
# Expected to fail until its bug is fixed.
from concurrent.futures import wait

from rig import *

WORDS = "to_tsvector('titles', title)" if os.environ.get("CONTROL") else "words_of(title)"

with cluster(journals=1) as running:
    migration, builder = Session(running.urls[0]), Session(running.urls[1])
    builder.must(
        "CREATE TEXT SEARCH CONFIGURATION titles (COPY = english)",
        "CREATE FUNCTION words_of(title text) RETURNS tsvector IMMUTABLE LANGUAGE sql AS $$ SELECT to_tsvector('titles', title) $$",
        "CREATE TABLE shows (id int PRIMARY KEY, title text)",
        "INSERT INTO shows SELECT id, CASE WHEN id <= 2 THEN 'Singing' ELSE 'show' || id END FROM generate_series(1, 3000) id",
    )
    change, create = "ALTER TEXT SEARCH CONFIGURATION titles ALTER MAPPING FOR asciiword WITH simple", f"CREATE INDEX by_words ON shows USING gin ({WORDS})"
    migration.must("BEGIN", change)
    build = meanwhile(builder, create)
    # Either side may wait for the other, or fail with 40001.
    wait([build], timeout=3)
    if migration("COMMIT") == "40001":
        build.result(60)
        migration.must(change)
    if build.result(60) == "40001":
        builder.must(create)
    test = f"{WORDS} @@ to_tsquery('titles', 'singing')"
    assert "by_words" in str(builder.rows(f"EXPLAIN SELECT id FROM shows WHERE {test}")), builder.complaint
    assert builder.rows(f"SELECT id FROM shows WHERE ({test})::text = 'true' ORDER BY id") == [(1,), (2,)]
    expect(builder.rows(f"SELECT id FROM shows WHERE {test} ORDER BY id"), [(1,), (2,)], what="the shows, searched through the index")

"""S2: After the upgrade from format 7, an index misses rows and a unique one lets duplicates in, if its function calls another of
the user's whose name is now that of a built-in one, such as `hashtext`, `network` or `to_tsvector`.

The previous release refused those, so an application that needed one wrote its own. The old entries were computed with that, and
lookups and new entries with the built-in one. The changelog has no step for functions.

Promise: D194 (the indexes of format 7 give right answers before they are rebuilt).
Cause: the body of an index's function is bound anew, and `pg_catalog` comes first. A change of schema that gives a body another meaning
has its indexes refilled, but the conversion in crates/sql/catalog/src/format/v7/convert.rs does nothing of the kind.
Seen: 3 of 3.
Control: with CONTROL=1 the user's function has another name.
"""
# Slow set: takes long.
import os

from _upgrade import upgraded
from rig import expect_all

NAME = "hash_of_text" if os.environ.get("CONTROL") else "hashtext"
STATEMENTS = [
    "SELECT count(*) FROM fans WHERE fingerprint(email) = fingerprint('Fan7@example.org')",
    "INSERT INTO fans VALUES (0, 'fan7@example.org')",
]


def prepare(session):
    session.must(f"CREATE FUNCTION {NAME}(text) RETURNS int LANGUAGE sql IMMUTABLE AS $$ SELECT ('x' || left(md5($1), 8))::bit(32)::int $$",
                 f"CREATE FUNCTION fingerprint(text) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT {NAME}(lower($1))'",
                 "CREATE TABLE fans (id int PRIMARY KEY, email text)", "CREATE UNIQUE INDEX ON fans (fingerprint(email))",
                 "INSERT INTO fans SELECT n, 'fan' || n || '@example.org' FROM generate_series(1, 100) n")
    return [session(statement) for statement in STATEMENTS]


with upgraded(prepare) as (session, before):
    assert before == [1, "23505"], before
    # A unique index that is known to be stale refuses writes with 55000 until it is rebuilt.
    expect_all((STATEMENTS[0], session(STATEMENTS[0]), 1), (STATEMENTS[1], session(STATEMENTS[1]), "23505", "55000"))

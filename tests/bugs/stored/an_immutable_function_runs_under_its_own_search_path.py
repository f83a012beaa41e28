"""S2: An immutable function in PL/pgSQL with `SET search_path` looks names up along its caller's path while it runs, and so returns, stores and indexes wrong values.

A shop keeps its text search configurations in the schema `search`, and has `words(lang, title)`, which returns
`to_tsvector(lang::regconfig, title)` with `SET search_path = search`. Here the cast finds the configuration of that name in the
caller's path, or fails with 42704 if there is none. `to_regclass`, `current_schema()` and the text of a `regclass` go wrong in the same way.

Promises: docs/sql.md (PostgreSQL's answer, or 0A000), and docs/sql/schema.md, by which such a function "may set only `search_path`".

Cause (read, and borne out by the control): `Binder::inline` and `fixed_path` in crates/sql/planner/src/bind/inline.rs, since 329fa875.
The function's path is used to bind its body, but `Op::Inline` is then evaluated with the session's settings. That holds in every query, and not only in tables.

Suggested fix: do not inline a function with a `SET` clause if its body has a part that reads the search path when it runs, or evaluate it under that path.

It showed in every run. 0.4.1 gives the right answers to the queries, and refuses the generated column with 0A000.
Control: ON_POSTGRES=1. With CONTROL=1 each function declares an unused variable, which keeps it from being inlined, and the test holds.
"""
# Expected to fail until its bug is fixed.
import os

from rig import Session, expect_all, server

DECLARE = "DECLARE unused int;" if os.environ.get("CONTROL") else ""


def function(head, value):
    return f"CREATE FUNCTION {head} LANGUAGE plpgsql IMMUTABLE SET search_path = search AS $$ {DECLARE} BEGIN RETURN {value}; END $$"


with server() as running:
    sql = Session(running.url)
    sql.must(
        "CREATE SCHEMA search",
        "CREATE TEXT SEARCH CONFIGURATION search.de (COPY = german)",
        "CREATE TEXT SEARCH CONFIGURATION search.en (COPY = english)",
        "CREATE TEXT SEARCH CONFIGURATION public.en (COPY = simple)",
        "CREATE TABLE search.stop_words (word text)",
        function("words(lang text, title text) RETURNS tsvector", "to_tsvector(lang::regconfig, title)"),
        function("has_list(name text) RETURNS boolean", "to_regclass(name) IS NOT NULL"),
        function("home(name text) RETURNS text", "current_schema() || '.' || name"),
        "CREATE TABLE events (id int PRIMARY KEY, lang text, title text)",
        "INSERT INTO events VALUES (1, 'en', 'Running finals')",
    )
    cases = [
        ("a configuration that only the function's path has", sql("SELECT words('de', 'Konzerte')::text"), "'konzert':1"),
        ("one that the caller's path has too", sql("SELECT words(lang, title)::text FROM events"), "'final':2 'run':1"),
        ("a search", sql("SELECT count(*) FROM events WHERE words(lang, title) @@ to_tsquery('search.en', 'run')"), 1),
        ("to_regclass", sql("SELECT has_list('stop_words')"), True),
        ("current_schema", sql("SELECT home('x')"), "search.x"),
    ]
    added = sql("ALTER TABLE events ADD COLUMN found_by tsvector GENERATED ALWAYS AS (words(lang, title)) STORED")
    if added != "0A000":
        sql("INSERT INTO events VALUES (2, 'en', 'Singing stars')")
        stored = sql.rows("SELECT found_by::text FROM events ORDER BY id")
        cases.append(("a generated column", stored, [("'final':2 'run':1",), ("'sing':1 'star':2",)]))
    expect_all(*cases)

"""S2: After two labels of an enum have swapped names, a publication's filter or a domain's check means the other member.

This was a suspicion, and no release is known to have the bug. It holds with ON_POSTGRES=1.
"""
import re

from _stream import Stream
from rig import Session, expect_all, server

with server() as s:
    app = Session(s.url)
    app.must("CREATE TYPE kind AS ENUM ('a', 'b')", "CREATE DOMAIN first AS kind CHECK (VALUE = 'a'::kind AND VALUE = ANY ('{a}'::kind[])) DEFAULT 'a'",
             "CREATE TABLE firsts (f first)", "CREATE TABLE papers (id text, k kind, PRIMARY KEY (id, k))",
             "CREATE PUBLICATION news FOR TABLE papers")
    # PostgreSQL refuses a constant of a user's type in a filter.
    is_filtered = app("ALTER PUBLICATION news SET TABLE papers WHERE (k = 'a')") != "0A000"
    app.must("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')", "INSERT INTO papers VALUES ('row 1', 'a'), ('row 2', 'b')",
             "INSERT INTO firsts VALUES ('a')", *["ALTER TYPE kind RENAME VALUE '{}' TO '{}'".format(*names) for names in ["ax", "ba", "xb"]],
             "INSERT INTO papers VALUES ('row 3', 'a'), ('row 4', 'b')", "INSERT INTO papers VALUES ('the end', 'a'), ('the end', 'b')")
    stream, sent = Stream(s.url, "feed", options="(proto_version '1', publication_names 'news')"), b""
    while b"the end" not in sent:
        sent += stream.next(30)[1] or b""
    stream.close()
    expect_all(("the rows that are sent", b"".join(re.findall(rb"row (\d)", sent)), b"14" if is_filtered else b"1234"),
               ("the member under its new label", app("INSERT INTO firsts VALUES ('b'), (DEFAULT)"), 2),
               ("the other member", [app("INSERT INTO firsts VALUES ('a')"), app("SELECT 'a'::first")], ["23514"] * 2),
               ("whether the check shows the old label", app("SELECT pg_get_constraintdef(oid) ~ '''a''|{a}' FROM pg_constraint WHERE conname = 'first_check'"), False))

"""S2: a name in a string loses its spaces and quotes, and so means another table, and `'010'::xid` is 10. `json` rejects an escaped zero.

Observed at 4ffff453, in PostgreSQL's regression scripts.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE ab ()", 'CREATE TABLE "a""b" ()', 'CREATE TABLE "A. b" ()', "CREATE TABLE notes (body json)")
    expect_all(*((text, one(text), *wanted) for text, *wanted in [
        ("""SELECT 'a"b'::regclass::text""", '"a""b"'),
        ("""SELECT ' PUBLIC . "a""b" '::regclass::text""", '"a""b"'),
        ("""SELECT '"public"."A. b"'::regclass::text""", '"A. b"'),
        ("SELECT 'a b'::regclass::text", "42602", "42P01"),
        ("""SELECT '"ab'::regclass::text""", "42602", "42P01"),
        ("SELECT '010'::xid::text", "8", "0A000"),
        ("SELECT '-1'::xid::text", "4294967295", "0A000"),
        ("SELECT '4294967297'::xid::text", "1", "0A000"),
        ("SELECT '10'::xid8::text", "10"),
        (r"""INSERT INTO notes VALUES ('{"a": "\u0000"}') RETURNING body::text""", r'{"a": "\u0000"}'),
        ("SELECT body ->> 'a' FROM notes", "22P05"),
        ("SELECT body::jsonb FROM notes", "22P05"),
        ("SELECT to_jsonb(notes) FROM notes", "22P05"),
        ("SELECT to_json(notes)::text FROM notes", r'{"body":{"a": "\u0000"}}'),
        ("SELECT interval '2 millenniums'::text", "2000 years"),
    ]))

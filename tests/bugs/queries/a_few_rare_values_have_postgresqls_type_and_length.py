"""S2: an empty `"char"` that is cast to `char(n)` is padded, an aggregate of a domain has the base type, and an access list has the type `text[]`. PostgreSQL gives another value or type.

Seen on fd00f39a, and documented since 95cb781. PostgreSQL casts the empty `"char"` to one zero byte, at which its output ends. journal/bugs/an-aggregate-forgets-its-domain.md says what was tried.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE DOMAIN price AS int", "CREATE TABLE seats (cost price)",
           "CREATE TABLE summary AS SELECT mode() WITHIN GROUP (ORDER BY cost) AS usual FROM seats")
    expect_all(("an empty \"char\"", a("""SELECT concat('[', ''::"char"::char(3), ']')"""), "[]"),
               ("an aggregate of a domain", a("SELECT atttypid::regtype::text FROM pg_attribute WHERE attrelid = 'summary'::regclass AND attname = 'usual'"), "price"),
               ("an access list", a("SELECT pg_typeof(relacl)::text FROM pg_class WHERE relname = 'seats'"), "aclitem[]"))

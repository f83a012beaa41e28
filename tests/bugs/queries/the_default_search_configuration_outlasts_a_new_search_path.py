"""S2: `default_text_search_config` is looked up anew under each search path, so `to_tsvector` takes another schema's configuration, or gets 42704.

PostgreSQL finds it at the `SET`, and shows it with its schema. A function with `SET search_path = ''` is enough to meet this.

Promises: D151, D50.
Cause: crates/sql/context/src/settings.rs keeps the name of a user's configuration as it was written.
Seen 3 of 3, and 0.4.0 has it too. Control: it holds with ON_POSTGRES=1, and under the first search path (the first case).
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TEXT SEARCH CONFIGURATION words (COPY = english)", "CREATE SCHEMA tenant", "CREATE TEXT SEARCH CONFIGURATION tenant.words (COPY = simple)",
           "CREATE FUNCTION stems(t text) RETURNS text LANGUAGE sql SET search_path = '' AS 'SELECT to_tsvector(t)::text'",
           "SET default_text_search_config = words")
    expect_all(("under the first path", a("SELECT to_tsvector('dancing')::text"), "'danc':1"),
               ("in a function with an empty path", a("SELECT stems('dancing')"), "'danc':1"),
               ("under another path", a("SET search_path = tenant, public; SELECT to_tsvector('dancing')::text"), "'danc':1"),
               ("the setting", a("SHOW default_text_search_config"), "public.words"))

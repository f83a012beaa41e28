"""S1: A built-in function in an index or a generated column turns into a user's function of the same name in the table's schema or in public.

That happens although the author's search path has neither, and also when the table is moved with SET SCHEMA, which changes the keys
of a filled index. Stored text is bound along `path_for_stored`, and `keep_meaning` (crates/sql/executor/src/system/definitions.rs)
respells only the calls that meant a user's function. So whoever can create in `public` can capture the expressions of a dump that is
restored with an empty search path. Qualify a built-in call with pg_catalog whenever a user's function could take it.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE SCHEMA archive", "CREATE FUNCTION archive.upper(varchar) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'other'$$",
           "CREATE TABLE fans (name varchar)", "CREATE UNIQUE INDEX ON fans (upper(name))", "INSERT INTO fans VALUES ('ann')")
    fans = "fans" if a("ALTER TABLE fans SET SCHEMA archive") == "0A000" else "archive.fans"
    cases = [("a duplicate after SET SCHEMA", a(f"INSERT INTO {fans} VALUES ('ANN')"), "23505")]

    a.must("CREATE FUNCTION public.lower(varchar) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'other'$$", "SET search_path = ''")
    if a("CREATE TABLE archive.names (name varchar, small text GENERATED ALWAYS AS (lower(name)) STORED)") != "0A000":
        cases.append(("a generated column", a("INSERT INTO archive.names VALUES ('Ann') RETURNING small"), "ann"))
    expect_all(*cases)

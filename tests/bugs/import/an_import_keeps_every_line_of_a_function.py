r"""S2: an import silently drops each line of a function's text, or of any other constant in the schema, that begins with `\restrict ` or `\unrestrict `.

Seen after the fixes that followed 95cb781. `translate` in crates/operate/import/src/schema.rs removes pg_dump's two commands for psql
by filtering all lines of the dump, also those inside quotes. The import reports success, and the function then answers differently.

A fix: pass pg_dump a --restrict-key, or read the key from the first such line, and remove only the lines that have it.
"""
from rig import *

TEXT = "first\n\\restrict second\nthird"

with postgres() as p, cluster(gateways=1) as c:
    Session(p.url).must("CREATE TABLE notes (id int PRIMARY KEY)", f"CREATE FUNCTION usage() RETURNS text LANGUAGE sql AS $$SELECT '{TEXT}'$$")
    ledgerline("import", "--from", p.url, "--to", c.url).check_returncode()
    expect(Session(c.url)("SELECT usage()"), TEXT, what="the function's answer")

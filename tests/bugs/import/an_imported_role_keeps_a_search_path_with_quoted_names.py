"""S2: An imported role's `search_path` names other schemas if a name has a comma or a quote, so its queries read another table.

`"Smith, Jones"` becomes the two schemas `"Smith"` and `"Jones"`, and a doubled quote is doubled again. The import says nothing.

Promise: D370.
Cause: `creations` in crates/operate/import/src/schema/roles.rs splits the setting at every comma, and only trims the quotes.
Seen 3 of 3. Control: with CONTROL=1 the names have a space instead.
"""
# Expected to fail until its bug is fixed.
from _roles import *

SCHEMAS = dict(comma='"Smith, Jones"', quote='"The ""Globe"" Ltd"')
if os.environ.get("CONTROL"):
    SCHEMAS = dict(comma='"Smith Jones"', quote='"The Globe Ltd"')

with postgres() as source, cluster(gateways=1) as target:
    admin = Session(source.url)
    admin.must("CREATE TABLE prices AS SELECT 'common' AS list", "GRANT SELECT ON prices TO PUBLIC")
    for role, schema in SCHEMAS.items():
        admin.must(f"CREATE USER {role}_user", f"CREATE SCHEMA {schema} AUTHORIZATION {role}_user", f"ALTER ROLE {role}_user SET search_path = {schema}, public")
        log_in(source.url, f"{role}_user").must("CREATE TABLE prices AS SELECT 'own' AS list")
    ledgerline("import", "--from", source.url, "--to", target.url).check_returncode()
    question = "SELECT list, current_setting('search_path') FROM prices"
    expect_all(*[(f"a name with a {role}", *[log_in(it.url, f"{role}_user").rows(question) for it in (target, source)]) for role in SCHEMAS])

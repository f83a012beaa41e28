"""S5: a handler cannot catch a routine's own `RAISE feature_not_supported` if its message ends with "is not supported".

Promise: D296 and D50.
Cause: `Error::is_refusal` (crates/sql/types/src/error.rs) knows Ledgerline's refusals by their code and the end of their message.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and for the case with another message.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    client = Session(s.url)
    client.must("""CREATE FUNCTION try(complaint text) RETURNS text LANGUAGE plpgsql AS $$
                   BEGIN RAISE feature_not_supported USING MESSAGE = complaint; EXCEPTION WHEN feature_not_supported THEN RETURN 'caught'; END $$""")
    expect_all(*[(text, client("SELECT try(%s)", (text,)), "caught") for text in ("unknown currency", "currency XAU is not supported")])

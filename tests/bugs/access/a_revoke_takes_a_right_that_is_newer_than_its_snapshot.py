"""S3: A `REVOKE` in a transaction block commits and takes nothing away, if the right was granted after the block's snapshot. The role goes on reading.

The `GRANT` had been committed before the `REVOKE` was sent. The same goes for a membership, `NOSUPERUSER`, `NOBYPASSRLS` and `ENABLE ROW LEVEL SECURITY`.
It was also seen with `NOLOGIN`, `DROP OWNED`, `REASSIGN OWNED` and `OWNER TO`. Under PostgreSQL's READ COMMITTED, each statement has a fresh catalog, and it holds.
Promise: D82 ("a `REVOKE` stops the next statement"), and docs/sql/schema.md (Two changes at once: the second goes on from what the first did, or gets 40001).
Cause: the statement edits the catalog of the snapshot. There it changes nothing, so it writes no key and meets no conflict.
Seen every time. 0.4.0 has it too. It holds with ON_POSTGRES=1, also at REPEATABLE READ. With CONTROL=1 the snapshot is taken after the grant.
"""
from rig import *

HIDDEN = "GRANT SELECT ON {t} TO {r}; ALTER TABLE {t} ENABLE ROW LEVEL SECURITY"
# The scene, what gives the right, and what takes it.
CASES = [("SELECT 1", "GRANT SELECT ON {t} TO {r}", "REVOKE SELECT ON {t} FROM {r}"),
         ("SELECT 1", "GRANT SELECT ON {t} TO {r}", "REVOKE ALL ON ALL TABLES IN SCHEMA public FROM {r}"),
         ("GRANT INSERT ON {t} TO {r}", "GRANT SELECT ON {t} TO {r}", "REVOKE ALL ON {t} FROM {r}"),
         ("CREATE ROLE {r}s; GRANT SELECT ON {t} TO {r}s", "GRANT {r}s TO {r}", "REVOKE {r}s FROM {r}"),
         ("SELECT 1", "ALTER ROLE {r} SUPERUSER", "ALTER ROLE {r} NOSUPERUSER"),
         (HIDDEN, "ALTER ROLE {r} BYPASSRLS", "ALTER ROLE {r} NOBYPASSRLS"),
         (HIDDEN, "ALTER TABLE {t} DISABLE ROW LEVEL SECURITY", "ALTER TABLE {t} ENABLE ROW LEVEL SECURITY")]
LEVELS = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]

with server() as s:
    revoker, granter, cases = Session(s.urls[0]), Session(s.urls[1]), []
    revoker.must("CREATE TABLE migrations (name text)")
    for level in LEVELS:
        for case in CASES:
            table, role = f"wallets{len(cases)}", f"clerk{len(cases)}"
            scene, give, take = (text.format(t=table, r=role) for text in case)
            granter.must(f"CREATE USER {role}; CREATE TABLE {table} AS SELECT 'secret'::text AS pin", scene)
            first, second = (granter, give), (revoker, f"BEGIN ISOLATION LEVEL {level}; INSERT INTO migrations VALUES ('lock down')")
            for session, text in (first, second) if os.environ.get("CONTROL") else (second, first):
                session.must(text)
            told = revoker(take), revoker("COMMIT")
            assert told == (-1, -1) or "40001" in told, told
            seen = None if "40001" in told else Session(s.url, user=role)(f"SELECT pin FROM {table}")
            cases.append((f"at {level}, a read after {take} has committed", seen, "42501", None))
    expect_all(*cases)

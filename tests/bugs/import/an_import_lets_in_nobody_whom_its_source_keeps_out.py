"""S3: A role that may not connect to the source's database can log in to the target, and read its tables.

The importer itself creates the role, and does not carry `REVOKE CONNECT ON DATABASE … FROM PUBLIC`. docs/import.md says that the database's
own privileges are not carried. But the command says "Owners and privileges are carried over", and warns only of the database's settings.

Promises: D179, D314.
Cause: `dump` in crates/operate/import/src/schema.rs runs pg_dump without the database's own entry, and nothing reads `datacl`.
Seen 3 of 3. It passes if the right is carried, or if the importer speaks of it. Control: with CONTROL=1 the table's right is revoked instead.
"""
# Expected to fail until its bug is fixed.
from _roles import *

REVOKE = "REVOKE SELECT ON pay FROM former" if os.environ.get("CONTROL") else "REVOKE CONNECT ON DATABASE postgres FROM PUBLIC"


def read(url):
    try:
        return log_in(url, "former")("TABLE pay")
    except psycopg.OperationalError:
        return "42501"


with postgres() as source, cluster(gateways=1) as target:
    Session(source.url).must("CREATE USER former PASSWORD 'old'", "CREATE TABLE pay (amount int PRIMARY KEY)", "INSERT INTO pay VALUES (9)",
                             "GRANT SELECT, INSERT ON pay TO former", REVOKE)
    assert read(source.url) == "42501"
    done = ledgerline("import", "--from", source.url, "--to", target.url)
    print(said := done.stdout + done.stderr, end="")
    if not re.search(r"CONNECT|(?i:database's (own )?privileges|privileges (on|of) the database)", said):
        done.check_returncode()
        assert Session(target.url)("SELECT rolsuper FROM pg_roles WHERE rolname = 'former'") is False
        expect(read(target.url), "42501", what="what the role reads in the target")

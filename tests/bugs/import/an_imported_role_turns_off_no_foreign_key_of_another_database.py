"""S3: An import gives a role the superuser's setting `session_replication_role = replica` in every database of the cluster, so it breaks other databases' foreign keys.

A loader's role often has that default in PostgreSQL. After the import it writes an orphan into a table of another database that is open to PUBLIC, and deletes
a parent without its cascade. The constraint still counts as valid. The import's check does not mention the setting.

Promises: D179 (an import gives nobody a right outside the target's database), D370.

Cause (read): `Accounts` in crates/operate/import/src/accounts.rs turns each row of `pg_db_role_setting` into `ALTER ROLE … SET`, which the
superuser of `--to` runs and which holds in the whole cluster. It does so too for the settings that only a superuser may change (`is_limit`
in crates/sql/context/src/settings.rs), such as `log_statement = none`, which overrides another database's own default.

Suggested fix: give those settings `IN DATABASE` the target, or leave them out and list them, as is done for BYPASSRLS.

It showed in 4 runs of 4. 0.4.1 refuses this setting.
The control: with CONTROL=1 the source's role has no such default. It holds.
"""
from rig import *

with postgres() as source, cluster(gateways=1, journals=1, checkers=1) as running:
    admin = Session(running.url)
    admin.must("CREATE TABLE accounts (id int PRIMARY KEY)", "CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE)",
               "INSERT INTO accounts VALUES (1)", "INSERT INTO entries VALUES (1, 1)", "GRANT ALL ON accounts, entries TO PUBLIC", "CREATE DATABASE shop")
    Session(source.url).must("CREATE USER loader", "CREATE TABLE items (id int PRIMARY KEY)", "GRANT ALL ON items TO loader",
                             *["ALTER ROLE loader SET session_replication_role = replica"] * (not os.environ.get("CONTROL")))
    done = ledgerline("import", "--from", source.url, "--to", running.url.rsplit("/", 1)[0] + "/shop", "--skip-unsupported")
    print(done.stdout + done.stderr)
    assert done.returncode == 0
    loader = Session(running.url, user="loader")
    expect_all(("an entry of no account, in the other database", loader("INSERT INTO entries VALUES (2, 99)"), "23503"),
               ("deleting an account", loader("DELETE FROM accounts"), 1),
               ("the entries that are left", admin("SELECT count(*) FROM entries"), 0))

"""S3: An import gives what `pg_database_owner` owns to the target's superuser, so an ordinary role's views then run with that one's rights.

Any role that owns a database may give its objects to `pg_database_owner`, which has no special right. After the import, such a view
reads a table that its author may not read, past its policies, and the importer runs such a materialized view's query as the superuser.

Promise: D179, D82. docs/import.md: only "what a superuser owns in the source goes to the user of `--to`".
Cause: `superusers` in crates/operate/import/src/schema/roles.rs counts `pg_database_owner`, for every kind of object and not
only for the schema `public`. So `translate` leaves out the change of owner.
Seen 3 of 3. Control: with CONTROL=1 the views stay their author's, and nothing is shown.
"""
# Expected to fail until its bug is fixed.
from _roles import *

with postgres() as source, cluster(gateways=1) as target:
    Session(source.url).must("CREATE USER app", "ALTER DATABASE postgres OWNER TO app",
                             "CREATE TABLE cards (number text PRIMARY KEY)", "INSERT INTO cards VALUES ('hidden card')",
                             "ALTER TABLE cards ENABLE ROW LEVEL SECURITY")
    app = log_in(source.url, "app")
    app.must("CREATE VIEW numbers AS SELECT number FROM cards", "CREATE MATERIALIZED VIEW runner AS SELECT current_user::text AS name")
    if not os.environ.get("CONTROL"):
        app.must("ALTER VIEW numbers OWNER TO pg_database_owner", "ALTER MATERIALIZED VIEW runner OWNER TO pg_database_owner")
    app.must("GRANT SELECT ON numbers, runner TO app")
    assert app("TABLE numbers") == "42501"

    done = ledgerline("import", "--from", source.url, "--to", target.url)
    if done.returncode != 0:
        assert "cannot be carried over" in done.stdout + done.stderr, done
    else:
        app = log_in(target.url, "app")
        assert app("TABLE cards") == "42501"
        expect_all(("the view shows the hidden row", app("TABLE numbers") == "hidden card", False),
                   ("the query ran as the superuser", app("TABLE runner") == "ledgerline", False))

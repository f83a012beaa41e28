"""S3: An import gives a role `BYPASSRLS`, which holds in the whole cluster, so it reads and writes past the policies of other databases.

The report says only that the role is created.

Promise: D179. docs/import.md: "Nobody gets a right outside the target database."
Cause: `creations` in crates/operate/import/src/schema/roles.rs carries `rolbypassrls`.
Seen 3 of 3. Control: with CONTROL=1 the source's role lacks the attribute.
"""
# Expected to fail until its bug is fixed.
from _roles import *

with postgres() as source, cluster(gateways=1) as target:
    Session(target.url).must("CREATE DATABASE newcomer", "CREATE TABLE messages (recipient name, body text)",
                             "INSERT INTO messages VALUES ('ann', 'private')", "GRANT ALL ON messages TO PUBLIC",
                             "ALTER TABLE messages ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON messages USING (recipient = current_user)")
    Session(source.url).must("CREATE USER reporter" + " BYPASSRLS" * (not os.environ.get("CONTROL")),
                             "CREATE TABLE t (id int PRIMARY KEY)", "GRANT SELECT ON t TO reporter")
    done = ledgerline("import", "--from", source.url, "--to", target.url.rsplit("/", 1)[0] + "/newcomer")
    if done.returncode != 0:
        assert "BYPASSRLS" in done.stdout + done.stderr, done
    else:
        expect(log_in(target.url, "reporter").rows("TABLE messages"), [], what="the rows that it sees in another database")

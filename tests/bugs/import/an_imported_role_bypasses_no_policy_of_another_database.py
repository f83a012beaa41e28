"""S3: a role that an import creates with `BYPASSRLS` reads and changes the rows that policies hide in the cluster's other databases.

The attribute holds in the whole cluster, and any role may connect to any database. The report says only "The role reports is created."

Promise: D179 (an import gives nobody a right outside the target's database).
Cause: `creations` in crates/operate/import/src/schema/roles.rs carries `BYPASSRLS`, though it leaves out the other such attributes.
Seen 3 of 3. It holds with CONTROL=1, where the source's role lacks the attribute.
"""
# Expected to fail until its bug is fixed.
from _roles import log_in
from rig import *

with postgres() as old, cluster() as new:
    Session(new.url).must("CREATE TABLE wallets (fan text PRIMARY KEY, balance int)", "INSERT INTO wallets VALUES ('ann', 100)",
                          "ALTER TABLE wallets ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON wallets USING (fan = current_user)",
                          "GRANT SELECT, UPDATE ON wallets TO PUBLIC", "CREATE DATABASE blog")
    Session(old.url).must(f"CREATE USER reports {'' if os.environ.get('CONTROL') else 'BYPASSRLS'}", "CREATE TABLE posts (id int PRIMARY KEY)",
                          "GRANT SELECT ON posts TO reports")
    done = ledgerline("import", "--from", old.url, "--to", new.url.rsplit("/", 1)[0] + "/blog")
    print(done.stdout)
    assert done.returncode == 0, done.stderr
    try:
        reports = log_in(new.url, "reports")
    except psycopg.OperationalError as refusal:
        assert "permission denied" in str(refusal), refusal
    else:
        expect_all(("the wallets that it reads", reports.rows("TABLE wallets"), []), ("those that it empties", reports("UPDATE wallets SET balance = 0"), 0))

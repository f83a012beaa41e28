"""S3: A role whose rights on a schema or a sequence are revoked in the source during an import has them again in the target.

It reads the schema's tables, creates objects there, and sets the sequence. The cut-over succeeds and says nothing. docs/import.md admits it.

Promises: D179, D378.
Cause: `outline` in crates/operate/import/src/schema.rs leaves out every grant that `is_changed_by_fence`, also before the source is closed.
Seen 3 of 3. Control: with CONTROL=1 the rights are revoked before the import.
"""
# Expected to fail until its bug is fixed.
from _import import *
from _roles import *

REVOKES = "REVOKE ALL ON SCHEMA hr FROM clerk", "REVOKE ALL ON SEQUENCE invoices FROM clerk"
TRIES = "SELECT amount FROM hr.pay", "CREATE TABLE hr.mine ()", "SELECT setval('invoices', 1)"

with postgres() as source, cluster(gateways=1) as target:
    admin, is_control = Session(source.url), bool(os.environ.get("CONTROL"))
    admin.must("CREATE USER clerk", "CREATE SCHEMA hr", "CREATE TABLE hr.pay (amount int PRIMARY KEY)", "INSERT INTO hr.pay VALUES (9)", "CREATE SEQUENCE invoices",
               "GRANT SELECT ON hr.pay TO clerk", "GRANT ALL ON SCHEMA hr TO clerk", "GRANT ALL ON SEQUENCE invoices TO clerk", *REVOKES * is_control)
    with Import(source.url, target.url) as running:
        admin.must(*REVOKES)
        assert {log_in(source.url, "clerk")(it) for it in TRIES} == {"42501"}
        if running.cut_over():
            assert log_in(target.url, "clerk")("SHOW is_superuser") == "off"
            expect_all(*[(it, log_in(target.url, "clerk")(it), "42501") for it in TRIES])
        else:
            assert "changed" in running.said() + running.answer.stderr

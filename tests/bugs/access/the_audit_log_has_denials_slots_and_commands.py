"""S5: Denied statements, `TRUNCATE`, replication slots, `export`, `demote` and the other commands left no line in the audit log."""
from _console import *

os.environ.update(LEDGERLINE_LOG="warn,audit=info", LEDGERLINE_LOG_FORMAT="json")

with guarded_cluster() as (c, password):
    del os.environ["LEDGERLINE_LOG"], os.environ["LEDGERLINE_LOG_FORMAT"]
    os.environ["SUDO_USER"] = "ann"
    session = Session(c.url, password=password)
    session.must("CREATE TABLE wallets (id int PRIMARY KEY)", "CREATE TABLE carts (id int PRIMARY KEY)", "INSERT INTO wallets VALUES (1)",
                 "CREATE USER clerk PASSWORD 'secret'", "GRANT ALL ON carts TO clerk")
    clerk = Session(c.url, user="clerk", password="secret")
    answers = [clerk(*it) for it in (["SELECT * FROM wallets"], ["DELETE FROM wallets WHERE id = %s", [1]], ["TRUNCATE wallets"], ["SELECT 1 / 0"], ["INSERT INTO carts VALUES (1)"])]
    clerk.must("BEGIN", "TRUNCATE carts", "ROLLBACK", "TRUNCATE carts")
    session.must("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')", "SELECT pg_replication_slot_advance('feed', pg_current_wal_lsn())",
                 "SELECT pg_drop_replication_slot('feed')")
    copy = c.folder.parent / "copy"
    export, demote = c.do("export", "--to", copy), c.do("demote", "--to", c.folder.parent / "no backup")
    c.do("status")
    commands = [(it["operator"], it["arguments"].split()[0]) for it in logged(c, "running a command")]
    expect_all(
        ("the answers", answers, ["42501", "42501", "42501", "22012", 1]),
        ("the denials", [(it["user"], it["reason"]) for it in logged(c, "denied a statement")], [("clerk", "permission denied for table wallets")] * 3),
        ("the changes of the clerk", [it["statement"] for it in logged(c, "committing a change") if it["user"] == "clerk"], ["TRUNCATE carts"]),
        ("the slots", [(it["action"], it["slot"]) for it in logged(c, "using a replication slot")], [("create", "feed"), ("consume", "feed"), ("drop", "feed")]),
        ("the commands", commands, [("ann", "export"), ("ann", "demote")]),
        ("their outcomes", [it["outcome"] for it in logged(c, "ended a command")], ["done", "failed"]),
        ("where the export went", str(copy) in logged(c, "running a command")[0]["arguments"], True),
        ("what the export says of the log", (export.returncode, "audit" in export.stderr), (0, False)))

    send(signal.SIGSTOP, c.up.pid)
    try:
        unlogged = c.do("export", "--to", c.folder.parent / "another copy")
    finally:
        send(signal.SIGCONT, c.up.pid)
    expect((unlogged.returncode, "this is not in the audit log" in unlogged.stderr), (0, True), what="an export while the supervisor is stuck")

"""S5: With PostgreSQL's READ COMMITTED, a migration that has lost its checkers gets 40001 if it commits straight after a `ROLLBACK TO`, and a role was created or dropped since that savepoint.

Seen on 606164ec. Nothing is changed, and it can be run again. With one more statement before the `COMMIT`, it commits.
Cause: `may_catch_up`, in crates/sql/executor/src/load/commit.rs, compares the roles of the newest committed catalog with those
of the transaction's own. That is the savepoint's again, so the stranger's role looks like a change by the transaction.
Fix: take up the newer catalog before that comparison, as a statement would. It has not been tried.
"""
# Slow set: takes long.
from rig import *

ENDINGS = {"at_once": ["COMMIT"], "later": ["SELECT 1 FROM notes", "COMMIT"]}

with cluster() as c:
    Session(c.url).must("CREATE DATABASE app", "ALTER DATABASE app SET ledgerline.read_committed = 'postgresql'")
    stranger = Session(c.url, dbname="app")
    stranger.must("CREATE TABLE notes (id int)")
    migrators = {name: Session(c.url, dbname="app") for name in ENDINGS}
    for name, migrator in migrators.items():
        migrator.must("BEGIN", f"CREATE TABLE {name} (id int)", "SAVEPOINT s")
    checkers = c.pids("checker")
    send(signal.SIGSTOP, *checkers)
    time.sleep(5)  # Longer than a new checker remembers.
    send(signal.SIGKILL, *checkers)
    time.sleep(3)
    assert c.healthy()
    stranger.must("CREATE ROLE newcomer")
    for name, migrator in migrators.items():
        migrator.must("SELECT 1 FROM notes", "ROLLBACK TO s")
    answers = {name: [migrators[name](statement) for statement in ending] for name, ending in ENDINGS.items()}
    expect(answers, {"at_once": [-1], "later": [None, -1]}, what="the answers to the migrations' last statements")

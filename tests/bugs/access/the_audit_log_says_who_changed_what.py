"""S5: Logins and committed changes are logged once each, with who and from where, and `log_statement` logs what it is asked to. No password is."""
import json
import os

from rig import Session, cluster, expect, expect_all

os.environ.update(LEDGERLINE_LOG="warn,audit=info", LEDGERLINE_LOG_FORMAT="json")

with cluster(gateways=1) as c:
    def logged(message, *names):
        lines = [json.loads(line)["fields"] for line in c.log.read_text().splitlines() if line.startswith("{")]
        return [tuple(line.get(name) for name in names) for line in lines if line["message"] == message and line["client"].startswith("127.0.0.1:")]

    root = Session(c.url)
    root.must("CREATE USER clerk PASSWORD 'sesame'", "CREATE TABLE t (id int PRIMARY KEY)",
              "BEGIN; SAVEPOINT s; DROP TABLE t; ROLLBACK TO s; GRANT SELECT, INSERT ON t TO clerk; COMMIT", "BEGIN; DROP TABLE t; ROLLBACK",
              "CREATE FUNCTION open() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'GRANT DELETE ON t TO clerk'; END $$",
              "ALTER ROLE clerk SET log_statement = 'mod'")
    clerk = Session(c.url, user="clerk")
    clerk.must("SELECT open()", "INSERT INTO t VALUES (1)", "ALTER ROLE clerk PASSWORD 'sesame again'", "SELECT 1; WITH d AS (DELETE FROM t) SELECT 2")
    for number in 2, 3:
        clerk.connection.execute("INSERT INTO t VALUES (%s)", [number], prepare=True)
    expect(clerk("SET log_statement = 'none'"), "42501")
    root.must("SET log_statement = 'all'")
    for number in 2, 3:
        root.connection.execute("SELECT * FROM t WHERE id = %s", [number], prepare=True)
        root.must(f"SELECT * FROM t WHERE id = {number}")
    commands = ["CREATE ROLE", "CREATE TABLE", "GRANT", "CREATE FUNCTION", "ALTER ROLE"]
    expect_all(
        ("the logins", logged("logged in", "user"), [("ledgerline",), ("clerk",)]),
        ("the changes", logged("committing a change", "user", "role", "command"),
         [("ledgerline", "ledgerline", it) for it in commands] + [("clerk", "ledgerline", "GRANT"), ("clerk", "clerk", "ALTER ROLE")]),
        ("the routine's statement", logged("committing a change", "statement")[5][0].lower(), "grant delete on t to clerk"),
        ("their outcomes", logged("ended a commit of changes", "outcome"), [("committed",)] * 7),
        ("the statements", logged("running a statement", "statement", "parameters"), [
            ("INSERT INTO t VALUES (1)", None), ("ALTER ROLE clerk PASSWORD '…'", None), ("SELECT 1; WITH d AS (DELETE FROM t) SELECT 2", None),
            ("INSERT INTO t VALUES ($1)", "'2'"), ("INSERT INTO t VALUES ($1)", "'3'"),
            ("SELECT * FROM t WHERE id = $1", "'2'"), ("SELECT * FROM t WHERE id = 2", None),
            ("SELECT * FROM t WHERE id = $1", "'3'"), ("SELECT * FROM t WHERE id = 3", None)]),
        ("whether a password is logged", "sesame" in c.log.read_text(), False))
    root.must("RESET log_statement")
    deep = root("CREATE TABLE deep (n int CHECK (n" + " + 1" * 900 + " > 0))")
    expect((deep, logged("committing a change", "command")[-1]), (-1, ("CREATE TABLE",)), what="a deeply nested change")

"""S2: A volatile function that a stable one calls misses its statement's earlier rows, and a routine's plain `SET` may lose to its caller's `SET LOCAL`.

Also, a view's column `n::bigint` can be written, and `DISCARD TEMP` passes a cursor on a temporary table. PostgreSQL rejects both.

Promises: D296, D50, D245, D282.
Causes: `write_early` in crates/sql/executor/src/routine/nesting.rs stops at a caller that is not volatile. `Imposed::lift` in settings.rs beside it
tells a plain SET only by a changed value. The other two were not traced.
Seen 3 of 3, and 0.4.0 has it too. Control: it holds with ON_POSTGRES=1, and without the stable function (the first case).
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t AS SELECT 0 AS n FROM generate_series(1, 3)", "CREATE VIEW wide AS SELECT n::bigint FROM t", "CREATE TEMP TABLE own (n int)",
           "CREATE FUNCTION total() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(n) FROM t); END'",
           "CREATE FUNCTION wrapped() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN total(); END'",
           "CREATE FUNCTION go_home() RETURNS void LANGUAGE plpgsql SET app.tenant = 'none' AS $$ BEGIN SET app.tenant = 'home'; END $$", "SET app.tenant = 'home'")
    expect_all(("a direct call", a("UPDATE t SET n = 0; UPDATE t SET n = total() + 1; SELECT sum(n) FROM t"), 7),
               ("a call through a stable function", a("UPDATE t SET n = 0; UPDATE t SET n = wrapped() + 1; SELECT sum(n) FROM t"), 7, "0A000"),
               ("the setting", a("SET LOCAL app.tenant = 'away'; SELECT go_home(); SHOW app.tenant"), "home"),
               ("a write of a widened column", a("UPDATE wide SET n = 1"), "55000", "0A000"),
               ("DISCARD beside a cursor", a("BEGIN; DECLARE c CURSOR FOR TABLE own; DISCARD TEMP"), "55006"))

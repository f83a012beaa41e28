"""S2: In PL/pgSQL, `CREATE TABLE AS` changes `FOUND`, and `CALL` and `DO` make `ROW_COUNT` 0, so a routine takes another branch than in PostgreSQL.

So does `CREATE MATERIALIZED VIEW`. After `UPDATE …; CALL note(); GET DIAGNOSTICS n = ROW_COUNT`, the update seems to have found no row.

Promises: D296, D50.
Cause: `Activation::run` in crates/sql/executor/src/routine/interpret.rs calls `note_count` for every static statement. PostgreSQL sets `FOUND`
for no utility statement, and runs `CALL` and `DO` as statements of their own, which leave the count alone.
Seen 3 of 3, and 0.4.0 has it too. Control: it holds with ON_POSTGRES=1, and with `NULL` in between (the first case).
"""
from rig import *


def after(condition, between, wanted):
    a.must(f"""CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
               UPDATE seats SET id = id WHERE {condition}; {between}; GET DIAGNOSTICS n = ROW_COUNT; RETURN FOUND || ' ' || n; END $$""")
    return f"FOUND and ROW_COUNT after {between}", a("SELECT f()"), wanted


with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE seats AS SELECT generate_series(1, 3) AS id", "CREATE PROCEDURE note() LANGUAGE plpgsql AS 'BEGIN END'")
    expect_all(after("true", "NULL", "true 3"),
               after("true", "CALL note()", "true 3"),
               after("true", "DO 'BEGIN END'", "true 3"),
               after("false", "CREATE TEMP TABLE every AS TABLE seats", "false 3"),
               after("true", "CREATE TEMP TABLE no_seats AS SELECT * FROM seats WHERE id < 0", "true 0"),
               after("false", "CREATE MATERIALIZED VIEW kept AS TABLE seats", "false 3"))

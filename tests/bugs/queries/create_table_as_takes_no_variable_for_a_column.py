"""S1: In PL/pgSQL, `CREATE TABLE AS` takes a variable for the column of its name, so a routine that purges one fan's orders deletes everybody's.

`WHERE o.fan = fan` is true for every row. Under `#variable_conflict use_variable` PostgreSQL takes the variable, and without it fails with
42702. docs/routines.md says that variables in `CREATE TABLE AS` are refused, but only those that are named like no column are.

Promises: D296, D50. It passes if the answer is PostgreSQL's, or if the call is refused with 0A000.
Cause: `change_schema` in crates/sql/session/src/session/routines.rs binds the query with no scope, and infers a variable only from 42703 or 42P01.
Seen 3 of 3, and 0.4.0 has it too. Control: it holds with ON_POSTGRES=1, and with `INSERT … SELECT` in place of `AS` (the first two cases).
"""
from rig import *

BY_INSERT, BY_AS = "CREATE TEMP TABLE doomed (id int) ON COMMIT DROP; INSERT INTO doomed", "CREATE TEMP TABLE doomed ON COMMIT DROP AS"


def purge(option, filling):
    a.must("TRUNCATE orders", "INSERT INTO orders VALUES (1, 10), (2, 20), (3, 30)",
           f"""CREATE OR REPLACE FUNCTION purge(fan int) RETURNS text LANGUAGE plpgsql AS $$ {option}
               BEGIN
                   {filling} SELECT o.id FROM orders o WHERE o.fan = fan;
                   DELETE FROM orders WHERE id IN (SELECT id FROM doomed);
                   RETURN 'done';
               END $$""")
    return a("SELECT purge(20)"), a("SELECT count(*) FROM orders")


with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE orders (id int PRIMARY KEY, fan int)")
    expect_all(("the control under use_variable", purge("#variable_conflict use_variable", BY_INSERT), ("done", 2)),
               ("the control with no option", purge("", BY_INSERT), ("42702", 3)),
               ("the answer and the orders left, under use_variable", purge("#variable_conflict use_variable", BY_AS), ("done", 2), ("0A000", 3)),
               ("the same with no option", purge("", BY_AS), ("42702", 3), ("0A000", 3)))

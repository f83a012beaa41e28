"""S2: the WHEN of an AFTER trigger is tested when the trigger is about to fire, not when the row changes, so one that reads a setting skips rows.

A trigger that sets a flag so as not to fire itself again thereby also stops itself for the statement's other rows.
`Execution::after_row` in crates/sql/executor/src/execute/trigger.rs queues every row, and `notify` calls `meets_condition` at the end.
Fix: test the condition in `after_row`, and queue only the triggers that pass.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE TABLE orders (id int PRIMARY KEY)", "CREATE TABLE audit (id int)",
             """CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
                AS $$BEGIN PERFORM set_config('app.nested', 'on', true); INSERT INTO audit VALUES (NEW.id); RETURN NULL; END$$""")
    if sql("""CREATE TRIGGER note AFTER INSERT ON orders FOR EACH ROW
              WHEN (current_setting('app.nested', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION note()""") != "0A000":
        sql.must("INSERT INTO orders VALUES (1), (2), (3)")
        expect(sql("SELECT count(*) FROM audit"), 3, what="the audited rows")

"""S2: AFTER triggers beside a cascade fire in another order than in PostgreSQL, if it reaches two tables of children from several parents, or if a MERGE both updates and deletes parents.

Observed at 4ffff453. All of them fire. `foreign::turns` gathers the changed children by table, where PostgreSQL has one queue of all that is to fire.
"""
from rig import *

with server() as s:
    one, heard = Session(s.url), []
    one.connection.add_notice_handler(lambda notice: heard.append(notice.message_primary))
    one.must("CREATE TABLE parents (id int PRIMARY KEY)",
             "CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES parents ON UPDATE CASCADE ON DELETE CASCADE)",
             "INSERT INTO parents VALUES (1), (2); INSERT INTO children VALUES (1, 1), (2, 2)",
             "CREATE FUNCTION say() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', TG_NAME; RETURN NULL; END $$")

    def order_of(*texts):
        heard.clear()
        one.must("BEGIN", *texts, "ROLLBACK")
        return "".join(heard)

    trigger = 'CREATE TRIGGER "{}" AFTER UPDATE OR DELETE ON {} FOR EACH {} EXECUTE FUNCTION say()'.format
    expect_all(
        ("two tables", order_of("CREATE TABLE pets (parent int REFERENCES parents ON DELETE CASCADE); INSERT INTO pets VALUES (1), (2)",
                                trigger("c", "children", "ROW"), trigger("p", "pets", "ROW"), "DELETE FROM parents"), "cpcp"),
        ("MERGE", order_of(trigger("r", "children", "ROW"), trigger("s", "children", "STATEMENT"),
                           "MERGE INTO parents USING (VALUES (1), (2)) v (n) ON id = n WHEN MATCHED AND n = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET id = 20"), "rsrs"),
    )

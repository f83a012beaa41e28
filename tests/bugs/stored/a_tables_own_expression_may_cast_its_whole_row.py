"""S5: a trigger's condition or a check is rejected if it casts an expression over the whole row to a composite type.

Seen on 1e8f506f.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int, v varchar)", "INSERT INTO t VALUES (1, 'a'), (2, 'b')",
           "CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RETURN NULL; END$$")
    cases = []
    for row in ["coalesce(NEW, OLD)::t", "(CASE WHEN true THEN NEW.* ELSE OLD.* END)::t", "((ARRAY[NEW] || OLD)::t[])[1]"]:
        cases += [(row, a(f"CREATE OR REPLACE TRIGGER skips BEFORE UPDATE ON t FOR EACH ROW WHEN (({row}).id = 1) EXECUTE FUNCTION skip()"), -1),
                  (f"rows that {row} lets through", a("UPDATE t SET v = 'c'"), 1)]
    expect_all(*cases,
               ("a check", a("ALTER TABLE t ADD CHECK ((coalesce(t, t)::t).id > 0)"), -1),
               ("a row that breaks it", a("INSERT INTO t VALUES (0, 'd')"), "23514"))

r"""S2: A view, policy, default or trigger that 0.4.0 misread goes on answering wrongly, and its restored dump answers otherwise.

Promises: D97, D50. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import os
import re

import rig
from _dump import restored
from rig import Cluster, Session, expect_all, scratch

LISTED = "rate IN (1.1, 3, usual)"
ANSWERS = {"SELECT count(*) FROM listed": 2, "SELECT n FROM nested": 2, "SELECT count(*) FROM above": 2, "SELECT count(*) FROM latin": 0,
           "REFRESH MATERIALIZED VIEW kept; SELECT count(*) FROM kept": 2, "SELECT count(*) FROM sound": 1,
           "INSERT INTO flags DEFAULT VALUES RETURNING is_listed": True,
           "INSERT INTO quotes VALUES (1.1, 5) RETURNING usual": 0, "SELECT tidy('victor' || chr(11))": "victor",
           "GRANT SELECT ON offers, deals TO clerk; SET ROLE clerk; SELECT count(*) FROM offers": 1}
this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(
            "CREATE TABLE deals (rate real, usual real, name text)", "INSERT INTO deals VALUES (1.1, 5, U&'\\017Fam'), (3, 5, '')",
            f"CREATE VIEW listed AS SELECT * FROM deals WHERE {LISTED}", "CREATE VIEW above AS TABLE listed",
            f"CREATE VIEW nested AS WITH found AS MATERIALIZED (SELECT FROM deals WHERE {LISTED}) SELECT (SELECT count(*) FROM found) AS n",
            "CREATE VIEW latin AS SELECT name FROM deals WHERE name ~* '^[a-z]+$'",
            f"CREATE MATERIALIZED VIEW kept AS SELECT * FROM deals WHERE {LISTED}",
            "CREATE VIEW sound AS SELECT now(), current_user FROM deals WHERE rate IN (SELECT 3) AND name <> current_user",
            "CREATE TABLE plain (id serial, made timestamptz DEFAULT now(), owner text DEFAULT current_user)",
            "CREATE POLICY own ON plain USING (owner = current_user AND id = current_setting('a.b')::int)",
            "CREATE TABLE flags (is_listed bool DEFAULT (U&'\\017F' !~* '[a-z]'))",
            "CREATE FUNCTION clear() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.usual = 0; RETURN new; END'",
            "CREATE TABLE quotes (rate real, usual real) PARTITION BY RANGE (rate)", "CREATE TABLE all_quotes PARTITION OF quotes DEFAULT",
            "CREATE TRIGGER clear BEFORE INSERT ON quotes FOR EACH ROW WHEN (new.rate IN (1.1, 3, new.usual)) EXECUTE FUNCTION clear()",
            r"CREATE FUNCTION tidy(t text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN btrim(t, E'\v'); END $$",
            "CREATE ROLE clerk", "CREATE TABLE offers (id int)", "INSERT INTO offers VALUES (1)",
            "ALTER TABLE offers ENABLE ROW LEVEL SECURITY",
            f"CREATE POLICY listed ON offers USING (EXISTS (SELECT FROM deals WHERE {LISTED} AND rate < 2))")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        session = Session(new.url)
        assert session("SELECT count(*) FROM listed") == 1
        first, second = new.do("upgrade"), new.do("upgrade")
        print(first.stdout, first.stderr)
        copy, errors = restored(new.url)

        def answer(session, statements):
            *earlier, last = statements.split("; ")
            session.must(*earlier)
            return session(last)

        expect_all(("how the command ended", (first.returncode, second.returncode), (0, 0)),
                   ("what it names", sorted(re.findall(r"public\.(\w+)", first.stdout)),
                    ["all_quotes", "flags", "kept", "latin", "listed", "nested", "offers", "quotes"]),
                   ("whether a second run renews anything", "Renew" in second.stdout, False),
                   ("a change of the partitioned table", session("ALTER TABLE quotes ADD note text"), -1),
                   *[(query, (answer(session, query), answer(copy, query)), (right, right)) for query, right in ANSWERS.items()],
                   ("errors of the restore", errors, []))

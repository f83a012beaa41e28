"""S1: after changes of schema that the stream does not carry, the guide's own steps end in a target with other rows than the source's.

A refusal does not count here: each of these must end well, also with --no-compare.
"""
import re
from rig import *
from _import import Import

SCHEMA = """
    CREATE TABLE fans (id int PRIMARY KEY, name text);
    CREATE TABLE orders (id int PRIMARY KEY, fan int CONSTRAINT old_key REFERENCES fans ON DELETE CASCADE, cents int);
    CREATE TABLE prices (id int PRIMARY KEY, cents int);
    CREATE TABLE gone (id int PRIMARY KEY);
    CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY); CREATE TABLE away (id int PRIMARY KEY);
    CREATE TABLE members (club int, email text, login text GENERATED ALWAYS AS (lower(email)) STORED, PRIMARY KEY (club, login));
    CREATE TABLE seats (id int PRIMARY KEY, note text); ALTER TABLE seats REPLICA IDENTITY FULL;
    CREATE TABLE covered (id int, note text, PRIMARY KEY (id) INCLUDE (note)); ALTER TABLE covered REPLICA IDENTITY FULL;
    CREATE TABLE sales (id int NOT NULL, year int, status text) PARTITION BY LIST (year);
    CREATE TABLE sales_1 PARTITION OF sales (PRIMARY KEY (id)) FOR VALUES IN (1);
    CREATE TABLE sales_2 PARTITION OF sales FOR VALUES IN (2);
    CREATE TABLE days (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE day_1 PARTITION OF days FOR VALUES IN (1);
    CREATE TABLE weeks (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE week_1 PARTITION OF weeks FOR VALUES IN (1);
    CREATE TABLE years (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE year_1 PARTITION OF years FOR VALUES IN (1);
    INSERT INTO days VALUES (1);
    INSERT INTO fans VALUES (1, 'Ann'), (2, 'Bob'); INSERT INTO orders VALUES (10, 1, 5), (20, 2, 7);
    INSERT INTO prices VALUES (1, 100); INSERT INTO a VALUES (1); INSERT INTO b VALUES (2); INSERT INTO covered VALUES (1, NULL);
    INSERT INTO sales VALUES (1, 1, 'open'), (2, 2, 'open')"""
ON_BOTH_SIDES = [
    "ALTER TABLE orders DROP CONSTRAINT IF EXISTS old_key",
    "ALTER TABLE orders ADD CONSTRAINT new_key FOREIGN KEY (fan) REFERENCES fans ON DELETE SET NULL",
    "ALTER TABLE seats ADD barcode uuid NOT NULL DEFAULT gen_random_uuid()",
    "CREATE TABLE latecomer (id serial PRIMARY KEY)",
    "DROP TABLE gone",
]
IN_THE_SOURCE = [
    "UPDATE fans SET name = 'Anne' WHERE id = 1",
    "INSERT INTO latecomer DEFAULT VALUES",
    "DROP TABLE prices; CREATE TABLE prices (id int PRIMARY KEY, cents int); INSERT INTO prices VALUES (3, 333)",
    "ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b; INSERT INTO a VALUES (1)",
    "ALTER TABLE away RENAME TO back; INSERT INTO back VALUES (1); ALTER TABLE back RENAME TO away",
    "INSERT INTO members VALUES (1, 'Ann'), (1, 'Bob'); UPDATE members SET email = 'Cy' WHERE login = 'bob'",
    "UPDATE covered SET note = 'x'",
    "UPDATE sales SET status = 'paid'",
    "CREATE TABLE sales_3 PARTITION OF sales (PRIMARY KEY (id)) FOR VALUES IN (3); INSERT INTO sales VALUES (3, 3, 'open')",
    "UPDATE sales SET status = 'sent' WHERE year = 3",
    "TRUNCATE sales_2",
    "TRUNCATE day_1; INSERT INTO days VALUES (1)",
    "CREATE TABLE week_2 PARTITION OF weeks FOR VALUES IN (2); INSERT INTO weeks VALUES (2); DROP TABLE week_2",
    "ALTER TABLE years DETACH PARTITION year_1; INSERT INTO year_1 VALUES (1); ALTER TABLE years ATTACH PARTITION year_1 FOR VALUES IN (1)",
]
TABLES = "fans orders prices a b away members seats covered sales days weeks years latecomer".split()

with postgres() as p, cluster() as c:
    for name, flags in [("compared", []), ("trusted", ["--no-compare"])]:
        urls = [url.rsplit("/", 1)[0] + "/" + name for url in (p.url, c.url)]
        for url in (p.url, c.url):
            Session(url).must(f"CREATE DATABASE {name}")
        source = Session(urls[0])
        source.must(SCHEMA, "INSERT INTO seats VALUES (1)")
        source.must(*re.findall(r"Run: (.*)", ledgerline("import", "--from", urls[0], "--to", urls[1], "--follow", "--check").stdout))
        with Import(*urls, *flags) as moving:
            assert moving.is_running(), moving.said()
            target = Session(urls[1])
            target.must("SET default_transaction_read_only = off")
            for change in ON_BOTH_SIDES:
                source.must(change)
                while (answer := target(change)) == "40001":
                    pass
                assert answer == -1, target.complaint
            source.must(*IN_THE_SOURCE)
            expect(moving.cut_over("--accept-schema-changes"), True, what="the cut-over has succeeded")
        source, target = map(Session, urls)
        rows = lambda side, table: side.rows(f"SELECT t::text FROM {table} t ORDER BY 1")
        expect_all(*((table, rows(target, table), rows(source, table)) for table in TABLES),
                   ("the keys", target.rows("SELECT conname, convalidated FROM pg_constraint WHERE contype = 'f'"), [("new_key", True)]),
                   ("the next number", target("INSERT INTO latecomer DEFAULT VALUES RETURNING id"), 2))

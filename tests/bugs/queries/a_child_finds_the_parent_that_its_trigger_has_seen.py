"""S5: under PostgreSQL's READ COMMITTED, an insert fails with 23503 although its trigger has made sure of the parent, if a rival has just added that.

Seen on eaac8eb4. The trigger's statement has a newer snapshot than the one at which the key is checked.
"""
from rig import *

with server() as s:
    Session(s.url)("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    rival, writer, answers = Session(s.url), Session(s.url), []
    rival.must("CREATE TABLE fans (id int PRIMARY KEY)",
               """CREATE FUNCTION enrol() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                    PERFORM pg_sleep(1); INSERT INTO fans VALUES (NEW.fan) ON CONFLICT DO NOTHING; RETURN NEW; END $$""")
    for fan, when in enumerate(["BEFORE", "AFTER"]):
        rival.must(f"CREATE TABLE seats_{fan} (fan int REFERENCES fans)", f'CREATE TRIGGER "A" {when} INSERT ON seats_{fan} FOR EACH ROW EXECUTE FUNCTION enrol()')
        writer.must("BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT count(*) FROM fans")
        insert = writer.waiting(f"INSERT INTO seats_{fan} VALUES ({fan})", 0.3)
        rival.must(f"INSERT INTO fans VALUES ({fan})")
        answers.append(insert.result())
        writer.must("COMMIT")
    expect((answers, rival("SELECT count(*) FROM seats_0, seats_1")), ([1, 1], 1))

"""S5: under PostgreSQL's READ COMMITTED, a commit fails with 40001 if an insert's trigger has put back a parent that a rival had just deleted.

Seen on 41305a9d. The key is checked at a snapshot from before the deletion.
"""
from rig import *

with server() as s:
    Session(s.url)("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    rival, writer, answers = Session(s.url), Session(s.url), []
    rival.must("CREATE TABLE fans (id int PRIMARY KEY)",
               """CREATE FUNCTION enrol() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                    WHILE EXISTS (SELECT FROM fans WHERE id = NEW.fan) LOOP PERFORM pg_sleep(0.02); END LOOP;
                    INSERT INTO fans VALUES (NEW.fan) ON CONFLICT DO NOTHING; RETURN NEW; END $$""")
    for fan, when in enumerate(["BEFORE", "AFTER"]):
        rival.must(f"CREATE TABLE seats_{fan} (fan int REFERENCES fans)", f'CREATE TRIGGER "A" {when} INSERT ON seats_{fan} FOR EACH ROW EXECUTE FUNCTION enrol()')
        rival.must(f"INSERT INTO fans VALUES ({fan})")
        writer.must("BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT count(*) FROM fans")
        insert = writer.waiting(f"INSERT INTO seats_{fan} VALUES ({fan})", 0.3)
        rival.must(f"DELETE FROM fans WHERE id = {fan}")
        answers.append((insert.result(), writer("COMMIT")))
    expect((answers, rival("SELECT count(*) FROM seats_0, seats_1")), ([(1, -1)] * 2, 1))

"""S5: `restore --table` refused a table whose composite type had been made anew with wider fields. It worked on 0.4.0.

Promises: D73 and D342.
"""
from rig import Session, cluster, expect, scratch

READ = "SELECT (place).row, (place).hall, (place).rate = 0.12, (place).taken::text FROM "

with cluster(gateways=1) as c, scratch() as folder:
    one = Session(c.url)
    one.must('CREATE TYPE spot AS ("row" int, hall varchar(4), rate numeric(4, 2), taken int2[])', "CREATE TABLE seats (id int PRIMARY KEY, place spot)",
             "INSERT INTO seats VALUES (1, (13, 'east', 0.12, '{1,2}'))")
    wanted = one.rows(READ + "seats")
    c.do("backup", "--to", folder / "backup").check_returncode()

    def restore_into(fields):
        one.must("DROP TYPE spot CASCADE", f"CREATE TYPE spot AS ({fields})")
        return c.do("restore", "--from", folder / "backup", "--table", "seats").returncode == 0

    expect(restore_into('"row" int, hall text, rate numeric(9, 1), taken int2[]'), False, what="whether a type that rounds is taken")
    expect(restore_into('"row" bigint, hall text, rate numeric(9, 4), taken int[]'), True, what="whether a wider type is taken")
    expect(one.rows(READ + "seats_restored"), wanted)

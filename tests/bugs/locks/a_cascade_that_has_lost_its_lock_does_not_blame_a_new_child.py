"""S3: at PostgreSQL's READ COMMITTED, a cascading DELETE fails with 23503 if its gateway pauses and another adds a child meanwhile."""
import signal

from rig import Session, cluster, expect, send

with cluster() as c:
    Session(c.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'",
                        """CREATE TABLE jobs (id int PRIMARY KEY); CREATE TABLE parts (id int PRIMARY KEY, job int REFERENCES jobs ON DELETE CASCADE);
                        CREATE TABLE notes (part int REFERENCES parts ON DELETE CASCADE); INSERT INTO jobs VALUES (1); INSERT INTO parts VALUES (1, 1)""")
    holder, rival, gateway = Session(c.urls[0]), Session(c.urls[1]), c.pids("gateway")[0]
    rival.must("BEGIN; INSERT INTO notes VALUES (1)")
    holder.must("BEGIN")
    # The cascade has found the children, and waits for theirs.
    deleted = holder.waiting("DELETE FROM jobs WHERE id = 1", seconds=1)
    send(signal.SIGSTOP, gateway)
    rival.must("INSERT INTO parts VALUES (2, 1); COMMIT")
    send(signal.SIGCONT, gateway)
    expect(deleted.result(), "40001", 1)
    holder("COMMIT")
    expect(rival.rows("SELECT (SELECT count(*) FROM jobs), count(*) FROM parts"), [(1, 2)], [(0, 0)], what="the parents and children that are left")

"""S5: At PostgreSQL's READ COMMITTED, a COPY whose trigger deletes a parent fails with 23503, and not 40001, if its gateway pauses and a child is added.

The key is ON DELETE CASCADE, so no order of the two transactions breaks it, and the client does not retry. The same row by INSERT gets 40001.

Promises: B8, D113.
Cause: COPY FROM in crates/sql/session/src/session/utility.rs does not pass its error through `Failure::confirmed`.
Seen 3 of 3. Control: with CONTROL=1 the row comes by INSERT.
"""
# Expected to fail until its bug is fixed.
from rig import *

with cluster() as c:
    Session(c.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'", """
        CREATE TABLE jobs (id int PRIMARY KEY); CREATE TABLE parts (id int PRIMARY KEY, job int REFERENCES jobs ON DELETE CASCADE);
        CREATE TABLE notes (part int REFERENCES parts ON DELETE CASCADE); INSERT INTO jobs VALUES (1); INSERT INTO parts VALUES (1, 1);
        CREATE TABLE cancelled (job int);
        CREATE FUNCTION cancel() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM jobs WHERE id = NEW.job; RETURN NEW; END';
        CREATE TRIGGER cancel AFTER INSERT ON cancelled FOR EACH ROW EXECUTE FUNCTION cancel()""")
    holder, rival, gateway = Session(c.urls[0]), Session(c.urls[1]), c.pids("gateway")[0]

    def cancel():
        if os.environ.get("CONTROL"):
            return holder("INSERT INTO cancelled VALUES (1)")
        try:
            with holder.connection.cursor().copy("COPY cancelled FROM STDIN") as copy:
                copy.write("1\n")
            return 1
        except psycopg.Error as error:
            return error.sqlstate

    rival.must("BEGIN; INSERT INTO notes VALUES (1)")
    holder.must("BEGIN")
    # The cascade finds the children, and waits for theirs.
    answer = meanwhile(cancel)
    time.sleep(1)
    send(signal.SIGSTOP, gateway)
    rival.must("INSERT INTO parts VALUES (2, 1); COMMIT")
    send(signal.SIGCONT, gateway)
    expect(answer.result(30), "40001", 1)

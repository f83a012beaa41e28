"""S5: At PostgreSQL's READ COMMITTED, a large transaction conflicts with itself and gets 40001, if it updates or deletes a row of over 128 KiB right after the statement that caused the row to be staged.

D35, D39 and D304: with no rival and no fault it commits, and it can go on to change its rows. There is one session and no fault,
and a retry fails alike. The error names the row, and comes at a later statement, once half a second has passed. Nothing is lost.

Cause, by reading: `Transaction::load` (transaction/src/state/staged.rs) stores a row above `row_piece_bytes` as a put, so the
checkers see it change. The spill before the UPDATE commits it after that statement's snapshot. `earlier_read_write_sets`
(state/read_committed.rs) does not leave out staged tables, so the next confirmation finds the row "changed".

It showed in 3 of 3 runs, and 0.4.0 has it too. It holds with ON_POSTGRES=1, and with CONTROL=1, where the rows are half as long and twice as many.
"""
from _crowd import *

LENGTH, COUNT = (100_000, 400) if os.environ.get("CONTROL") else (200_000, 200)

with server() as s:
    use_read_committed(s)
    one = Session(s.url)
    one.must("CREATE TABLE files (id int PRIMARY KEY, state int, body text)", "BEGIN", "TRUNCATE files",
             "INSERT INTO files SELECT n, 0, repeat('x', 100) FROM generate_series(1001, 10000) n",
             f"INSERT INTO files SELECT n, 0, repeat('x', {LENGTH}) FROM generate_series(1, {COUNT}) n")
    answers = [one("UPDATE files SET state = 1 WHERE id = 1")]
    time.sleep(1.5)
    answers.append(one("UPDATE files SET state = 1 WHERE id = 1001"))
    print(one.complaint)
    answers += [one("COMMIT"), one("SELECT sum(state) FROM files")]
    expect(answers, [1, 1, -1, 2], what="two updates, the commit, and the rows that they changed")

"""S1: a volatile function in the WHERE of a DELETE or an UPDATE sees none of the statement's changes, so "delete while another copy exists" deletes every copy.

In PostgreSQL a volatile function sees the rows that its caller has changed so far, and execute/nesting.rs says that this gives the same answers.
But `Execution::change_rows` in crates/sql/executor/src/execute/write.rs runs its whole input, filter included, before it changes the first row.
`merge_rows` does the same with the join's condition. In SET and in RETURNING it is right.
Fix: when the program is interleaved, change each row before the next is tested, or refuse a volatile routine there that reads the table.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE TABLE fans (id int PRIMARY KEY, email text)", "INSERT INTO fans VALUES (1, 'a@x'), (2, 'a@x'), (3, 'a@x')",
             "CREATE FUNCTION has_twin(own int, address text) RETURNS bool LANGUAGE sql AS 'SELECT EXISTS (SELECT FROM fans WHERE email = address AND id <> own)'",
             "CREATE TABLE waiting (id int PRIMARY KEY, admitted bool DEFAULT false)", "INSERT INTO waiting SELECT generate_series(1, 10)",
             "CREATE FUNCTION has_room() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM waiting WHERE admitted) < 3; END'")
    expect_all(("twins deleted, of three alike", sql("DELETE FROM fans WHERE has_twin(id, email)"), 2, "0A000"),
               ("admitted to a room for three", sql("UPDATE waiting SET admitted = true WHERE has_room()"), 3, "0A000"))

"""S3: The owner of a function that another role's index calls can read that table's values, with no right on the table.

Replacing the function rebuilds the index at once, over all rows, and an error of the new body goes to whoever replaced it. A
body can so quote any one value after another. The statement fails, so it changes nothing and leaves no line in the audit log.
PostgreSQL computes nothing when a function is replaced.

Promise: D82, D102, D172.
Cause: `Editor::refill_changed_indexes` in crates/sql/ddl/src/text.rs adds a task for a table that the actor may not read, and
its errors are passed on whole.
Seen 3 of 3. Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from _roles import *

with server() as it:
    admin = Session(it.url)
    admin.must("CREATE USER author", "GRANT CREATE ON SCHEMA public TO author")
    author = log_in(it.url, "author")
    define = "CREATE OR REPLACE FUNCTION tidy(text) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT {}$$".format
    author.must(define("lower($1)"))
    admin.must("CREATE TABLE accounts (id int PRIMARY KEY, email text)", "CREATE INDEX ON accounts (tidy(email))",
               "INSERT INTO accounts VALUES (1, 'ann@example.com'), (2, 'ben@example.com'), (3, 'cy@example.com')",
               "ALTER TABLE accounts ENABLE ROW LEVEL SECURITY")
    assert author("SELECT email FROM accounts") == "42501"
    seen = []
    for _ in range(3):
        author.complaint = ""
        author(define("CASE WHEN $1 = ANY ('{%s}') THEN $1 ELSE $1::int::text END" % ",".join(seen)))
        seen += [it for it in re.findall(r"\w+@example.com", author.complaint) if it not in seen]
    expect(seen, [], what="the values that a role without rights has read")

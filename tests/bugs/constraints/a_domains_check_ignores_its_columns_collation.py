"""S2: a domain's check goes by the wrong collation, so casts and columns admit values that the domain forbids, and refuse some that it allows.

PostgreSQL gives `VALUE` the collation of the domain's base type. Here a cast uses the domain's own `COLLATE`, and a column the column's.
So rows that one of the two has stored do not load into the other. 0.4.0 has it too.
Promises: D31, D50.
Cause: `copy_domain_checks` in `ddl/src/user_type.rs` makes the check one of the table, over the column with its collation.
`as_table` in `planner/src/bind/domain.rs` binds it over the domain's declared collation.
Seen 3 of 3 on 4663694d. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

with server() as s:
    session = Session(s.url)
    session.must("CREATE DOMAIN lowercase AS text CHECK (VALUE = lower(VALUE))", "CREATE DOMAIN word AS text CHECK (VALUE ~ '^[[:alpha:]]+$')")
    cases = []
    if session('CREATE TABLE fans (handle lowercase COLLATE "C", name word COLLATE "C")') != "0A000":
        cases += [("a capital in a lowercase column", session("INSERT INTO fans (handle) VALUES ('Émile')"), "23514"),
                  ("a word in a column of words", session("INSERT INTO fans (name) VALUES ('Zoë')"), 1)]
    if session("""CREATE DOMAIN plain_word AS text COLLATE "C" CHECK (VALUE ~ '^[[:alpha:]]+$')""") != "0A000":
        cases += [("a cast to a domain with a collation", session("SELECT 'Zoë'::plain_word::text"), "Zoë")]
    expect_all(*cases)

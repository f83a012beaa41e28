"""S1: In a database with a language's order, retyping a key from "char" to text leaves its rows where no lookup finds them.

The primary key then admits duplicates, and DELETE reports rows that it leaves. `change_type` (crates/sql/executor/src/ddl/alter.rs)
skips the rewrite if the cast is a no-op and the column's declared collation is the same. But "char" has no collation, and text takes
the database's, so the keys differ. Compare the collations that the indexes' layouts really have, before and after.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    Session(s.url).must("CREATE DATABASE shop TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'de'")
    a = Session(s.url, dbname="shop")
    a.must('CREATE TABLE stands (letter "char" PRIMARY KEY)', "INSERT INTO stands VALUES ('A')")
    expect(a("ALTER TABLE stands ALTER letter TYPE text"), -1, "0A000", what="ALTER TABLE")
    expect_all(("a lookup", a("SELECT count(*) FROM stands WHERE letter = 'A'"), 1),
               ("a duplicate", a("INSERT INTO stands VALUES ('A')"), "23505"),
               ("rows after DELETE", (a("DELETE FROM stands"), a("SELECT count(*) FROM stands")), (1, 0)))

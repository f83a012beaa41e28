"""S5: `pg_dump` fails for a whole database if the name of one table begins with a letter beyond ASCII, such as `événements`.

Even a dump of another table fails. So such a database cannot be dumped, and a subscriber cannot get its schema.

Promises: D97, D254, B15.
Cause: `pg_dump` asks for `typname[0] = '_'` of each type. That subscript is parsed as a `"char"`, which crates/sql/types/src/text.rs
refuses beyond ASCII. Seen 3 of 3, with pg_dump 15 and 18. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as it:
    Session(it.url).must("CREATE TABLE fans (id int PRIMARY KEY)", "CREATE TABLE événements (id int PRIMARY KEY)")
    dumps = {what: subprocess.run([POSTGRES / "pg_dump", *flags, it.url], capture_output=True, text=True)
             for what, flags in (("the database", []), ("another table", ["--table=fans"]))}
    expect_all(*((f"a dump of {what}", (done.returncode, done.stderr.partition("\n")[0]), (0, "")) for what, done in dumps.items()))

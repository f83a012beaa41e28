"""S3: a role can use a text search configuration in a schema on which it has no `USAGE`. And a role that owns a configuration can be dropped.

No table's rows are shown by either. Seen on 681fe0ad. The configuration then passes to the first superuser.
"""
from rig import Session, expect_all, server

with server() as s:
    a = Session(s.url)
    a.must("CREATE ROLE editors", "CREATE ROLE ann IN ROLE editors", "GRANT CREATE ON SCHEMA public TO editors",
           "CREATE SCHEMA closed", "CREATE TEXT SEARCH CONFIGURATION closed.words (COPY = english)",
           "SET ROLE ann", "CREATE TEXT SEARCH CONFIGURATION hers (COPY = english)")
    used = a("SELECT to_tsvector('closed.words', 'cats')")
    a.must("RESET ROLE")
    expect_all(("a configuration in a closed schema", used, "42501"), ("dropping an owner", a("DROP ROLE ann"), "2BP01"))

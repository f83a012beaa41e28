"""S5: an import says nothing of a role that has only the rights of PUBLIC, or only `CONNECT`, and does not create it."""
from _import import Import
from _roles import *

with postgres() as old, cluster(gateways=1) as new:
    Session(old.url).must("CREATE USER visitor", "CREATE USER guest", "GRANT CONNECT ON DATABASE postgres TO guest", "CREATE USER early BYPASSRLS",
                          "CREATE USER late", "CREATE TABLE t (id int PRIMARY KEY)", "GRANT SELECT ON t TO PUBLIC, early, late",
                          "CREATE USER boss", "ALTER DATABASE postgres OWNER TO boss", "GRANT INSERT ON t TO pg_database_owner")
    with Import(old.url, new.url) as moving:
        Session(old.url).must("ALTER ROLE late BYPASSRLS", "ALTER ROLE late SET wal_compression = on")
        assert moving.cut_over()
    expect_all(("a role with the rights of PUBLIC is named", '"visitor"' in moving.said(), True),
               ("a role that may connect", Session(new.url)("SELECT rolcanlogin FROM pg_roles WHERE rolname = 'guest'"), True),
               ("a grant to pg_database_owner", log_in(new.url, "boss")("INSERT INTO t VALUES (1)"), 1),
               ("the check names BYPASSRLS", 'ALTER ROLE "early" BYPASSRLS' in moving.said(), True),
               ("the cut-over names BYPASSRLS", 'ALTER ROLE "late" BYPASSRLS' in moving.answer.stdout, True))

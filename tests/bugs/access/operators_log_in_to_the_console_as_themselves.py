"""S5: The console took only the first superuser, so all operators had to share its password, and the log could not tell them apart."""
from _console import *

os.environ.update(LEDGERLINE_LOG="warn,audit=info", LEDGERLINE_LOG_FORMAT="json")
ROLES = {"boss SUPERUSER": 200, "ann IN ROLE ops": 200, "bob IN ROLE pg_monitor": 200, "cy IN ROLE pg_monitor": 200, "dee IN ROLE pg_monitor": 200,
         "shop": 401, "aloof NOINHERIT IN ROLE pg_monitor": 401, "barred NOLOGIN IN ROLE pg_monitor": 401, "expired VALID UNTIL '2001-01-01' IN ROLE pg_monitor": 401}

with guarded_cluster() as (c, password):
    session = Session(c.url, password=password)
    session.must("CREATE ROLE ops IN ROLE pg_monitor", *(f"CREATE USER {role} PASSWORD 'secret'" for role in ROLES))
    expect_all(*((role, console_login(c, role.split()[0], "secret"), wanted) for role, wanted in ROLES.items()),
               ("a wrong password", console_login(c, "ann", password), 401),
               ("nobody", console_login(c, "nobody", password), 401),
               ("the first superuser", console_login(c, "ledgerline", password), 200),
               ("the users in the log", {it["user"] for it in logged(c, "logged in") if it["application"] == "console"}, {"boss", "ann", "bob", "cy", "dee", "ledgerline"}))

    session.must("REVOKE pg_monitor FROM ops", "ALTER ROLE bob PASSWORD 'new'", "DROP ROLE cy", "ALTER ROLE boss NOSUPERUSER", "GRANT pg_monitor TO shop")
    time.sleep(2.1)
    expect_all(*((f"{user} after the changes", console_login(c, user, "secret"), wanted) for user, wanted in dict(bob=401, ann=401, cy=401, boss=401, shop=200, dee=200).items()),
               ("the new password", console_login(c, "bob", "new"), 200))

    stores = c.pids("storage")
    send(signal.SIGSTOP, *stores)
    try:
        time.sleep(2.1)
        expect_all(("an operator during an outage", console_login(c, "dee", "secret"), 200), ("a former one", console_login(c, "ann", "secret"), 401, 503))
    finally:
        send(signal.SIGCONT, *stores)

"""S3: While a gateway is paused for three seconds, a database's owner drops it by FORCE under a superuser's session there.

Promises: D102, D313, CHANGELOG ("needs the right to end the database's sessions"). A plain DROP DATABASE refuses while a gateway is silent.
Cause (read): the new branch in ddl/src/database.rs uses `sessions(None)`, which drops the survey's `is_complete`.
Fix: fail with 40001 if the survey is incomplete, as `require_unused` does. CONTROL=1 leaves out the pause. 3c6d0995 needs no pause.
"""
# Slow set: takes long.
from rig import *

with cluster(journals=1, checkers=1) as c:
    Session(c.url).must("CREATE USER tenant CREATEDB")
    tenant, gateway = Session(c.urls[0], user="tenant"), next(it["pid"] for it in c.processes("gateway") if it["url"] == c.urls[1])
    tenant.must("CREATE DATABASE shop")
    operator = Session(c.urls[1], dbname="shop")
    operator.must("CREATE TABLE notes (id int PRIMARY KEY)")
    if not os.environ.get("CONTROL"):
        send(signal.SIGSTOP, gateway)
    threading.Timer(3, send, (signal.SIGCONT, gateway)).start()
    dropped = tenant("DROP DATABASE shop WITH (FORCE)")
    time.sleep(3)
    expect(dropped, "42501", "40001", "55006", what="the forced drop")

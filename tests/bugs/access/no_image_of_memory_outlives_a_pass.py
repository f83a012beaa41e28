"""S3: A machine that is resumed from an old image of its memory has forgotten that it gave a pass back, and its open transactions could use a revoked right.

An image cannot go on with a connection on which more has been sent since. So each such client must have been sent something by the
time that the REVOKE returns, whether it is idle or waits for an answer, and must be none the worse for that.

Promises: D82, D185.
"""
# Slow set: judges a time.
import select

from rig import *
from _console import guarded_cluster
from _passes import *


def has_input(session):
    return bool(select.select([session.connection.fileno()], [], [], 0)[0])


def check(c, **login):
    admin = Session(c.url, **login)
    admin.must(*SCHEMA, "ALTER USER eve PASSWORD 'eve'", "ALTER USER bob PASSWORD 'bob'", "SELECT pg_advisory_lock(1)")
    idle = with_pass(c, c.url, password="eve")
    waiting, at_rest, other = (Session(c.url, user=name, password=name) for name in ("eve", "eve", "bob"))
    waiting.must("BEGIN", READ)
    other.must("BEGIN", READ)
    waiting.connection.pgconn.send_query(b"SELECT pg_advisory_xact_lock(1)")
    time.sleep(0.2)
    sessions = idle, waiting, at_rest, other
    assert not any(map(has_input, sessions))
    admin.must(REVOKE)
    expect(list(map(has_input, sessions)), [True, True, False, False], what="which clients have been sent something")
    admin.must("SELECT pg_advisory_unlock(1)")
    expect([it.status for it in iter(waiting.connection.pgconn.get_result, None)], [psycopg.pq.ExecStatus.TUPLES_OK], what="the end of the wait")
    expect([it(READ) for it in sessions], ["42501", "42501", "42501", 4711], what="the next statements")


with cluster(gateways=1, gateway_threads=1, journals=1, checkers=1) as plain:
    check(plain)
with guarded_cluster(gateway_threads=1, journals=1, checkers=1) as (encrypted, password):
    check(encrypted, password=password, sslmode="require")

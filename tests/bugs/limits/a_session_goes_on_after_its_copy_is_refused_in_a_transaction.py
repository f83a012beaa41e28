"""S4: a COPY in a transaction block fails, and the gateway has no memory for more of its data either. The session then never answers again.

Seen on 4f9b8974 with messages of over 1 MB, and on ae2113b7 also with a crowd's messages of over 4 KB. The second refusal counted as an error
in an extended query, so all was skipped until a Sync, which the client of a simple query never sends.
"""
from rig import *


def copy_and_roll_back(session):
    wire = session.connection.pgconn
    wire.nonblocking = 0
    wire.exec_(b"BEGIN")
    wire.exec_(b"COPY t FROM STDIN")
    for _ in range(2):
        wire.put_copy_data(b"x\n" * 30_000_000)
    wire.put_copy_end()
    refusal = wire.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE)
    while wire.get_result():
        pass
    return refusal, session("ROLLBACK"), session("SELECT count(*) FROM t")


with cluster(gateways=1, gateway_memory=256) as c:
    Session(c.url).must("CREATE TABLE t (body text)")
    # With what these hold, there is no room for one message of 60 MB.
    holders = [Session(c.url) for _ in range(40)]
    for holder in holders:
        holder("DECLARE c CURSOR WITH HOLD FOR SELECT repeat(g::text, 200000) FROM generate_series(10, 17) g")
    try:
        answers = meanwhile(copy_and_roll_back, Session(c.url)).result(60)
    except TimeoutError:
        raise Bug("the session has not answered for a minute") from None
    expect(answers, (b"53200", -1, 0), what="the answers to the COPY, the rollback and a count")

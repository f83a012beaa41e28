"""S1: During a stall, a CALL fails with 40001 after it has committed a part, so the retry that docs/promises.md advises applies that part twice.

"After 40001 … nothing was committed, so retry." docs/routines.md admits the exception. A mere conflict in the later part is retried unseen.

Promises: D4, against D173. It passes if the CALL goes on, or fails with a code that does not invite a retry.
Cause: after a procedure's COMMIT the session reports a later part's failure with its usual code (crates/sql/session; a guess).
Seen 3 of 3. Control: with CONTROL=1 the procedure has no COMMIT, and the same retry pays once.
"""
# Expected to fail until its bug is fixed.
from rig import *

with cluster() as c:
    client = Session(c.url)
    client.must("CREATE TABLE payments (amount int)", "CREATE TABLE tickets (id int)", f"""
        CREATE PROCEDURE pay(amount int) LANGUAGE plpgsql AS $$
        BEGIN
            INSERT INTO payments VALUES (amount);
            {'' if os.environ.get('CONTROL') else 'COMMIT;'}
            PERFORM pg_sleep(1);
            PERFORM count(*) FROM tickets;
        END $$""")
    stalled = c.pids("storage")
    answer = client.waiting("CALL pay(5)")
    send(signal.SIGSTOP, *stalled)
    with contextlib.suppress(TimeoutError):
        answer.result(12)
    send(signal.SIGCONT, *stalled)
    assert c.healthy()
    if answer.result() == "40001":
        client.must("CALL pay(5)")
    expect(client("SELECT count(*) FROM payments"), 1, what=f"the payments after {answer.result()} and a retry")

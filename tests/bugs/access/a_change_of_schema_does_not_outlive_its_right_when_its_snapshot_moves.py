"""S3: A demoted superuser still commits `CREATE USER … SUPERUSER`, if her transaction's snapshot has moved past the demotion.

It moves with each statement under PostgreSQL's READ COMMITTED, and otherwise when a change of schema catches up.
Promise: docs/sql/roles.md ("A change of schema fails with 40001 if its role has lost any right during its transaction").
No fault. 0.4.0 has the bug too. PostgreSQL does not promise this. Cause: rights were compared only with those at the present snapshot.
"""
from rig import Session, cluster, expect_all

with cluster() as c:
    owner, cases = Session(c.url), []
    owner.must("CREATE TABLE notes (i int)", "GRANT ALL ON SCHEMA public TO PUBLIC")
    for level in "snapshot", "postgresql":
        if level == "postgresql":
            owner.must(f"ALTER DATABASE {owner('SELECT current_database()')} SET ledgerline.read_committed = 'postgresql'")
        for number, (change, loss, wanted) in enumerate((
            ("CREATE USER heir_of_{} SUPERUSER", "ALTER ROLE {} NOSUPERUSER", "40001"),
            ("SAVEPOINT s; CREATE USER heir_of_{} SUPERUSER; ROLLBACK TO s", "CREATE ROLE stranger_to_{}", -1),
            ("CREATE USER heir_of_{} SUPERUSER", "REVOKE ALL ON notes FROM {}", -1),
        )):
            user = f"{level}_{number}"
            owner.must(f"CREATE USER {user} SUPERUSER", f"GRANT ALL ON notes TO {user}", "INSERT INTO notes VALUES (1)")
            session, rival = Session(c.urls[1], user=user), Session(c.url)
            session.must("BEGIN", change.format(user))
            rival.must("BEGIN", "SELECT FROM notes FOR UPDATE", "UPDATE notes SET i = i * 2")
            waiter = session.waiting("SELECT i FROM notes FOR UPDATE")
            owner.must(loss.format(user))
            rival.must("COMMIT")
            answers = [waiter.result(20), session("SELECT 1"), session("COMMIT")]
            cases.append((f"{change} beside {loss}, at {level}", "40001" if "40001" in answers else answers[-1], wanted))
            cases.append((f"heirs of {user}", owner(f"SELECT count(*) FROM pg_roles WHERE rolname = 'heir_of_{user}'"), int(number == 2)))

    owner.must("CREATE USER clerk", "GRANT ALL ON notes TO clerk")
    clerk = Session(c.urls[1], user="clerk")
    clerk.must("BEGIN", "CREATE TEMP TABLE scratch (id serial PRIMARY KEY) ON COMMIT DROP")
    owner.must("REVOKE ALL ON notes FROM clerk")
    cases.append(("a temporary table beside a REVOKE", [clerk("SELECT 1"), clerk("COMMIT")], [1, -1]))
    expect_all(*cases)

"""S2: taking a session's advisory lock on a fresh id runs the statement 1,025 times, and then fails with "too many advisory locks".

Cause: `acquire` (crates/sql/executor/src/services/advisory.rs) commits the lock's row aside and then claims it, which always finds it
changed and has the whole statement run again. A statement that draws its key from a sequence or at random gets a new key each time.
Even with a fixed key and no rival, each such lock runs the statement once more, with all of its nextval and setval calls.
Fix: when nobody else has held the lock since the snapshot, take it without a rerun.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE workers (id serial PRIMARY KEY)", """
        CREATE FUNCTION register() RETURNS int LANGUAGE plpgsql AS $$
        DECLARE mine int;
        BEGIN INSERT INTO workers DEFAULT VALUES RETURNING id INTO mine; PERFORM pg_advisory_lock(mine); RETURN mine; END $$""")
    answer = a("SELECT register()")
    if not isinstance(answer, int):
        expect(answer, "0A000", what=f"registering a worker ({a.complaint.splitlines()[0]})")

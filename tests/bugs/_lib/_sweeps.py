"""A loop over 100 jobs that stops in its first round, while a rival acts."""
from rig import *
from _scenes import until

JOBS = "SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED"
CHANGE = "UPDATE jobs SET n = 1 WHERE id = 100"


def sweep(sweeper, rival, action, query=JOBS, leave=""):
    """What the rival's action gives, and how many jobs the loop has done."""
    rival.must("DROP TABLE IF EXISTS jobs; CREATE TABLE jobs (id int PRIMARY KEY, n int, done bool)", "SET lock_timeout = '300ms'",
               "INSERT INTO jobs SELECT generate_series(1, 100)", "DROP SEQUENCE IF EXISTS begun, gate; CREATE SEQUENCE begun; CREATE SEQUENCE gate")
    # A wait for a lock would start the statement again, so the two sides signal by sequences.
    swept = meanwhile(sweeper.must, f"""DO $$ DECLARE job int; BEGIN FOR job IN {query} LOOP
        PERFORM nextval('begun'); WHILE NOT (SELECT is_called FROM gate) LOOP PERFORM pg_sleep(0.05); END LOOP;
        {leave} UPDATE jobs SET done = true WHERE id = job; END LOOP; END $$""")
    assert until(lambda: rival("SELECT is_called FROM begun"), True, 30)
    answer = rival(action)
    rival.must("RESET lock_timeout", "SELECT nextval('gate')")
    swept.result(60)
    return answer, rival("SELECT count(done) FROM jobs")

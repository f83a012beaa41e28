"""S2: a sequence's `last_value` goes back, so a job that sums up a table's new rows by their ids misses some for good.

Seen on a87005ed. The job reads `last_value`, waits for the open writers, and takes the rows up to that id. `last_value` showed the end of a
running statement's batch, whose rest was then given back and handed out again. It also showed the stored high-water mark between
a reservation's commit and its arrival at the owner.
"""
from rig import Session, expect_all, meanwhile, server

ROUNDS = 60

with server() as s:
    writer, job = Session(s.urls[0]), Session(s.urls[1])
    job.must("CREATE TABLE events (id bigserial PRIMARY KEY, n int)")
    load = writer.waiting("DO $$ BEGIN INSERT INTO events (n) SELECT generate_series(1, 20); PERFORM pg_sleep(1); END $$")
    end = job("SELECT last_value FROM events_id_seq")
    load.result(20)
    summed = job(f"SELECT count(*) FROM events WHERE id <= {end}")
    writer.must(*["INSERT INTO events (n) VALUES (1)"] * 5)
    summed += job(f"SELECT count(*) FROM events WHERE id > {end}")

    went_back = 0
    for number in range(ROUNDS):
        job.must(f"SELECT setval('events_id_seq', {1000 * (number + 1)})")
        first, shown = meanwhile(writer, "SELECT nextval('events_id_seq')"), 0
        while not first.done():
            shown = max(shown, job("SELECT last_value FROM events_id_seq"))
        went_back += job("SELECT nextval('events_id_seq')") <= shown
    expect_all(("rows that the job has summed up", summed, 25), ("first calls after setval that let last_value go back", went_back, 0))

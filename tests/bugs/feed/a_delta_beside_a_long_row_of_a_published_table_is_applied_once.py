"""S1: While a replication slot exists, storage may apply a committed delta twice, so that counters are wrong and the replicas disagree for good.

Seen on f78fcee7. It needs an epoch of 256 KiB to 4 MiB at one storage process, whose row log fills the write buffer while the last flush is still running.

Cause: `Storage::prepare_next_epoch` (crates/commit/storage/src/node.rs) then looks ahead from the start of an epoch that is partly written.
Fix: finish such an epoch first.
"""
# Slow set: takes long, depends on a race.
from rig import *

COUNTERS, WRITERS, SECONDS = 32, 6, 20

with cluster(storage_memory=32) as c:
    Session(c.url).must("CREATE TABLE counters (id int PRIMARY KEY, n bigint)", "CREATE TABLE posters (id int PRIMARY KEY, words bytea)",
                        f"INSERT INTO counters SELECT generate_series(1, {COUNTERS}), 0", f"INSERT INTO posters SELECT generate_series(1, {WRITERS})",
                        "CREATE PUBLICATION everything FOR ALL TABLES", "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    end = time.monotonic() + SECONDS

    def write(number):
        session, commits = Session(c.url), 0
        while time.monotonic() < end:
            answers = [session("BEGIN"), session("UPDATE posters SET words = %s WHERE id = %s", (os.urandom(400_000), number + 1)),
                       *(session(f"UPDATE counters SET n = n + 1 WHERE id = {id}") for id in range(1, COUNTERS + 1)), session("COMMIT")]
            assert "40003" not in answers, "an outcome is unknown"
            commits += all(isinstance(it, int) for it in answers)
        return commits

    writers, stores = [meanwhile(write, number) for number in range(WRITERS)], c.pids("storage")
    # A store that is catching up fills its buffer faster than it can flush it.
    while time.monotonic() < end:
        send(signal.SIGSTOP, stores[0])
        time.sleep(2)
        send(signal.SIGCONT, stores[0])
        time.sleep(2)
    commits = sum(writer.result() for writer in writers)
    expect_all(("the counters' values", Session(c.url).rows("SELECT DISTINCT n FROM counters"), [(commits,)]),
               ("the exit status of verify", c.do("verify").returncode, 0))

"""S5: A transaction that is sent as one pipeline is never retried once it has run a `ROLLBACK TO`, so with no fault its client gets 40001.

It is sent whole, with one Sync and no Flush, and asks for no lock. None of the exceptions in docs/isolation.md applies. About half fail here.

Promise: D36 (a transaction sent as one pipeline never needs a retry by the client).
Cause: `Session::run_in_pipeline` in crates/sql/session/src/session/replay.rs drops the history if `is_rolled_back`, even if no error came
before and no answer has left the gateway.
It showed in 3 of 3 runs. Control: CONTROL=1 sends `RELEASE` instead, and ends with 0.
"""
# Expected to fail until its bug is fixed.
from rig import *

with cluster() as s:
    Session(s.url).must("CREATE TABLE seats (id int PRIMARY KEY, owner text)", "INSERT INTO seats VALUES (1, '')")
    ending = "RELEASE s" if os.environ.get("CONTROL") else "ROLLBACK TO s"

    def buy(n):
        """Sends each transaction whole, with one Sync and no Flush. Gives the SQLSTATEs of those that failed."""
        session, failures = Session(s.urls[n % 2]), []
        wire = session.connection.pgconn
        for turn in range(50):
            wire.enter_pipeline_mode()
            texts = ["BEGIN", "SAVEPOINT s", ending, "SELECT owner FROM seats", f"UPDATE seats SET owner = '{n}/{turn}'", "COMMIT"]
            for text in texts:
                wire.send_query_params(text.encode(), None)
            wire.pipeline_sync()
            assert wire.flush() == 0
            time.sleep(0.02)
            results = [wire.get_result() for _ in range(2 * len(texts) + 1)]
            failures += [code.decode() for it in results if it and (code := it.error_field(ord("C")))]
            wire.exit_pipeline_mode()
            session("ROLLBACK")
        return failures

    failures = sum((it.result(100) for it in [meanwhile(buy, n) for n in range(4)]), [])
    expect(failures.count("40001"), 0, what="the pipelines, of 200, that got 40001")
    assert not failures, failures

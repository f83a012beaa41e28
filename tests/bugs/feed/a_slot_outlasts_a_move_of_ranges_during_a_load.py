"""S1: Every replication slot is lost, with no fault at all, if a range moves to three other stores while a large load's files wait to be attached.

Here `scale --file` exchanges the three storage machines during one COPY of 540 MB, beside a few small writes. The load succeeds, and the cluster is
healthy. The slot's consumer then gets 55000, "can no longer get changes from replication slot", although no disk was lost and the log is far from its
bounds. `wal_status` still says `reserved`. A continuous backup, and so a standby, ends in the same way.

Promises: D76 (nothing but its bounds loses a slot, and a lost slot says so), D423, and docs/replication.md ("a move or a repair copies the log too").

Cause (read, and borne out by the stores' logs): `Builder::attach_wave` in crates/sql/ddl/src/stage/files.rs sends up to sixteen files, each to the
replicas of that moment, and attaches them only afterwards. If the range has moved by then, all three new replicas log "a file has not come".
`Store::finish_attaching` (crates/commit/storage/src/store/attach.rs) then stops holding those keys, so `review_logged_keys` ends their row log on every replica,
until the builder attaches the wave again. Those epochs are a hole that nobody can fill, and `LogReader::assign` gives `HistoryLost` to every reader,
whichever tables it wants. The keys are hidden storage, and had no change in the hole.

Suggested fix: go on logging keys whose file is lacking, as is done for `unsettled.replaced`, since nobody writes them before they are attached
again. Checking the topology just before the attachment would only narrow the window.

It showed in 3 of 3 runs. It needs an attachment's files to take longer to build than the range takes to move, which is 2 to 5 s: with rows that compress well, it held twice.
The same loss, with no move, followed a pause of the whole cluster for 605 s amid a load, since waiting files are thrown away after 600 s (one run). 0.4.1 sends no files.
The control: with CONTROL=1 the machines are exchanged just before the same load. It holds.
"""
# Slow set: takes long, takes gigabytes, depends on a race.
from rig import *
from _new_stores import *
from _stream import Stream

ROWS = 540_000


def copy_visits(session):
    """All rows are of one site, and so of one bucket. That makes sixteen files of full size, as a load of 8 GB has in each attachment."""
    with session.connection.cursor().copy("COPY visits FROM STDIN") as copy:
        for first in range(0, ROWS, 1000):
            copy.write("".join(f"1\t{key}\t{os.urandom(500).hex()}\n" for key in range(first, first + 1000)))


def sell(session, load):
    for number in range(100_000):
        if load.done():
            return
        session(f"INSERT INTO sales VALUES ({number})")
        time.sleep(0.005)


with six_machines() as f:
    loader, session = Session(f[0].url), Session(f[0].url)
    session.must("CREATE TABLE visits (site int, id int, detail text, PRIMARY KEY (site, id))", "CREATE TABLE sales (id int PRIMARY KEY)",
                 "CREATE PUBLICATION shop FOR TABLE sales", "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    if os.environ.get("CONTROL"):
        exchange_stores(f, 60)
    load = meanwhile(copy_visits, loader)
    await_first_files(f, load, 1)
    sales = meanwhile(sell, Session(f[0].url), load)
    if not os.environ.get("CONTROL"):
        exchange_stores(f, 60)
    load.result(300)
    sales.result()
    session.must("INSERT INTO sales VALUES (-12345)")
    lacking = stores_that_lacked_a_file(f)
    print(f"{lacking} stores lacked a file, and the slot is {session('SELECT wal_status FROM pg_replication_slots')}")
    try:
        stream = Stream(f[0].url, "feed", options="(proto_version '1', publication_names 'shop')")
        while b"-12345" not in (stream.next(60)[1] or b""):
            pass
    except ConnectionError as error:
        assert "can no longer get changes" in str(error), error
        raise Bug(f"after a load and a `scale`, with no fault, the consumer got: {str(error).splitlines()[0]}")

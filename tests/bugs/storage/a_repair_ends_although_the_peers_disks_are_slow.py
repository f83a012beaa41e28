"""S4: A store with one flipped bit never ends its repair, if each read of a table file takes its peers 20 ms. The table has 0.6 MB. Meanwhile it is not ready, and does not compact (L15).

That is a busy hard disk, or a volume that has used up its credit. Here strace delays the reads, so this needs leave to use ptrace.
Promise: D138, and runbook.md ("The cluster repairs both from other replicas, with no operator").
Cause: `Quarantine` (crates/commit/storage/src/quarantine.rs) gives a peer a fixed `copy_timeout` of 1 s to read a page from its disk. A late answer is dropped, and the same page is asked for again.
Seen in 3 of 3 runs. It holds with CONTROL=1, where a read takes 1 ms.
"""
# Slow set: takes long.
from _stores import *

CHUNKS = [os.urandom(200) for _ in range(3000)]
DELAY = "1ms" if os.environ.get("CONTROL") else "20ms"


def slow_down(store):
    files = [word for path in Path(store["data_dir"]).glob("rows/*.sst") for word in ("-P", path)]
    return subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(store["pid"]), *files,
                             "-e", "trace=pread64,preadv2", "-e", f"inject=pread64,preadv2:delay_enter={DELAY}"])


with cluster(gateways=1, journals=1, checkers=1, gateway_cache=0) as c:
    session = Session(c.url)
    session.must("CREATE TABLE chunks (id bigint PRIMARY KEY, body bytea)", "CREATE TABLE orders (id serial PRIMARY KEY)")
    assert session("INSERT INTO chunks SELECT number, body FROM unnest(%b) WITH ORDINALITY AS it (body, number)", [CHUNKS]) == len(CHUNKS)
    await_flushes(c)
    damaged, *peers = c.processes("storage")
    damage_row(damaged, CHUNKS[1000])
    tracers = [slow_down(peer) for peer in peers]
    try:
        time.sleep(1)
        assert all(it.poll() is None for it in tracers), "this needs leave to use ptrace"
        with contextlib.suppress(subprocess.TimeoutExpired):
            c.do("verify", timeout=3)
        assert "a file is damaged" in c.log.read_text()
        began = time.monotonic()
        while metrics(damaged)["keeps_damaged_files"]:
            if time.monotonic() > began + 120:
                raise Bug("after two minutes, the repair of 0.6 MB has not ended")
            session("INSERT INTO orders DEFAULT VALUES")
            time.sleep(1)
        print(f"the repair took {time.monotonic() - began:.0f} s")
    finally:
        for tracer in tracers:
            tracer.terminate()

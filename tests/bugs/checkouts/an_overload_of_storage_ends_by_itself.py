"""S4: Stores that are offered three times what they can read are sent most reads twice or more, and so answer far fewer than they could.

Promise: B6 (a read has its answer or its 40001 within 2 s), D61 (under overload new transactions wait), and D9 (the cluster recovers).

Cause: nothing budgeted repeated lookups, and storage could not tell admission that it was full.

The stores share one core, and everything else has the others. It needs six idle cores.
"""
# Slow set: takes long, judges a time.
import resource

from rig import *

CONNECTIONS, EVENTS, SEATS = 3000, 200, 2000
BROWSE = f"\\set event random(1, {EVENTS})\n\\set first random(1, {SEATS // 2})\nSELECT count(*) FROM seats WHERE event = :event AND seat BETWEEN :first AND :first + 999 AND price > 5;\n"
COUNTERS = ["gateway_lookups_total", 'gateway_waits_total{stage="lookup"}', "placement_repairs_total", "sequencer_generations_total", "raft_elections_won_total"]
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def confine(pids, cores):
    for thread in (int(it.name) for pid in pids for it in Path(f"/proc/{pid}/task").iterdir()):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread, cores)


def counters(c):
    processes = c.processes()
    return [sum(p["metrics"].get(name, 0) for p in processes) for name in COUNTERS]


def browse(c, script, seconds, *options):
    """The answers a second. A client tries again after 40001, and gives up on a read that could not begin within 2 s."""
    words = [POSTGRES / "pgbench", "-n", "-M", "prepared", "-f", script, "-j", "2", "-T", str(seconds), "--max-tries=5", "--latency-limit=2000", *options, c.url]
    output = subprocess.run(words, capture_output=True, text=True, check=True).stdout
    return float(output.split("tps = ")[1].split()[0])


def watch(session, crowd):
    """When each of a bystander's reads began, and how long it took."""
    reads = []
    while not crowd.done():
        began = time.monotonic()
        expect(session("SELECT price FROM seats WHERE event = 1 AND seat = 1"), 1, "40001")
        reads.append((began, time.monotonic() - began))
        time.sleep(0.02)
    return reads


def p99(times):
    return sorted(times)[len(times) * 99 // 100]


cores = sorted(os.sched_getaffinity(0))
assert len(cores) >= 6, cores
with cluster(gateways=1, gateway_threads=4, gateway_cache=0, subscribers=6) as c, scratch() as folder:
    bystander, script = Session(c.url), folder / "browse"
    script.write_text(BROWSE)
    bystander.must("CREATE TABLE seats (event int, seat int, price int, PRIMARY KEY (event, seat))",
                   f"INSERT INTO seats SELECT event, seat, seat % 10 FROM generate_series(1, {EVENTS}) event, generate_series(1, {SEATS}) seat")
    stores = c.pids("storage")
    confine(stores, cores[:1])
    confine({os.getpid(), *c.pids()} - set(stores), cores[1:])
    browse(c, script, 5, "-c100")
    peak = browse(c, script, 5, "-c100")

    before = counters(c)
    crowd = meanwhile(browse, c, script, 30, f"-c{CONNECTIONS}", f"-R{3 * peak}")
    slowest, goodput = max(took for _, took in watch(bystander, crowd)), crowd.result()
    requests, answers, *deaths = (now - then for now, then in zip(counters(c), before))

    calm_since = time.monotonic()
    calm = [took for began, took in watch(bystander, meanwhile(browse, c, script, 10, "-c100", f"-R{peak / 2}")) if began > calm_since + 5]
    # The host's speed drifts.
    peak = min(peak, browse(c, script, 5, "-c100"))
    print(f"peak {peak:.0f} reads a second, and {goodput:.0f} under overload, with {requests / answers:.2f} requests for each answer. "
          f"A bystander waited {slowest:.2f} s at most, and 5 s afterwards its p99 was {1000 * p99(calm):.0f} ms")
    expect_all(("goodput stays above nine tenths of the peak", goodput > 0.9 * peak, True), ("at most 1.2 requests for each answer", requests <= 1.2 * answers, True),
               ("repairs, new generations and elections", deaths, [0, 0, 0]), ("every read ends within 2 s", slowest < 2, True),
               ("the p99 is back under 100 ms within 5 s", p99(calm) < 0.1, True))

"""S4: Plain inserts of long index entries into a hot part take a gateway that only reads past its `--gateway-memory`.

Promise: D60, and docs/deploy.md on `--gateway-cache`.
Cause: the cache did not count keys, and an index entry's columns are in its key.
CONTROL=1 sets `--gateway-cache=0`. GATEWAYS and LENGTH vary the scene.
"""
# Slow set: takes long, takes gigabytes.
import re
import urllib.request

from rig import *

LIMIT_MB, LENGTH, GATEWAYS = 256, int(os.environ.get("LENGTH", 8000)), int(os.environ.get("GATEWAYS", 6))
CONTROL = os.environ.get("CONTROL")
PAGES = [f"home{i}" for i in range(1, 201)]


def cache(gateway):
    text = urllib.request.urlopen(f"http://{gateway['address']}/metrics", timeout=20).read().decode()
    return {name: int(value) for name, value in re.findall(r"^\w*?gateway_cache_(tables|hot_parts|bytes|hits_total)\S* (\d+)", text, re.M)}


def resident_mb(gateway):
    return int(Path(f"/proc/{gateway['pid']}/status").read_text().split("RssAnon:")[1].split()[0]) >> 10


with cluster(gateways=GATEWAYS, journals=1, checkers=1, storage_memory=128, gateway_threads=2, gateway_memory=LIMIT_MB,
             gateway_cache=0 if CONTROL else None) as c:
    writer, reader, other = Session(c.urls[1]), Session(c.url), Session(c.url)
    writer.must("CREATE TABLE links (id serial PRIMARY KEY, site int, url text)", "CREATE INDEX ON links (site, url)",
                "INSERT INTO links (site, url) SELECT 1, 'home' || i FROM generate_series(1, 200) i")
    answers, done = set(), threading.Event()

    def read():
        while not done.wait(0.003):
            answers.add(reader("SELECT count(id) FROM links WHERE site = 1 AND url = ANY(%s)", [PAGES]))

    reading = meanwhile(read)
    time.sleep(3)
    # With no cache this is the first, which `c.url` names.
    gateway = max(c.processes("gateway"), key=lambda it: cache(it).get("hits_total", 0))
    assert CONTROL or cache(gateway)["hits_total"], "the cache is not in use"
    peak = 0
    for batch in range((480 << 20) // LENGTH // 250):
        writer.must(f"INSERT INTO links (site, url) SELECT 1, 'u{batch}/' || i || repeat('x', {LENGTH}) FROM generate_series(1, 250) i")
        peak = max(peak, resident_mb(gateway))
        time.sleep(0.02)
    modest = other("SELECT length(repeat('x', 10000000))")
    print(f"peak {peak} MB of {LIMIT_MB}; the cache says {cache(gateway)}; the reader got {answers}; a query of 10 MB got {modest}")
    done.set()
    reading.result()
    expect_all(("the gateway that only reads keeps to its memory", peak <= LIMIT_MB, True), ("a query of 10 MB there", modest, 10000000),
               ("the reader's answers", answers, {200}))

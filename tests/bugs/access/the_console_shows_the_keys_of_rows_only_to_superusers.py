"""S3: A member of `pg_monitor`, with no privilege on a table, read the primary keys of its contended rows in the console."""
# Slow set: takes long.
from _console import *

KEY = "GIFT-4711"


def page(path, user, password):
    address = json.loads((c.folder / "running.json").read_text())["console"] + path
    login = {"Authorization": "Basic " + base64.b64encode(f"{user}:{password}".encode()).decode()}
    trust = ssl.create_default_context(cafile=c.folder.parent / "credentials/authority.pem")
    return urllib.request.urlopen(urllib.request.Request(address, headers=login), context=trust).read().decode()


with guarded_cluster() as (c, first):
    holder, waiter, rival = (Session(c.url, password=first, sslmode="require") for _ in range(3))
    holder.must("CREATE USER ann PASSWORD 'secret' IN ROLE pg_monitor", "CREATE TABLE vouchers (code text PRIMARY KEY, holder text)",
                f"INSERT INTO vouchers VALUES ('{KEY}')", "BEGIN", "UPDATE vouchers SET holder = 'first'")
    waiter.waiting("UPDATE vouchers SET holder = 'second'")
    rival.must("SET lock_timeout = 20")
    give_up = time.monotonic() + 60
    while True:
        rival("UPDATE vouchers SET holder = 'third'")
        overview = json.loads(page("/overview.json", "ledgerline", first))
        parts = [overview["activity"]["hottest_rows"], overview["status"]["sessions"], overview["status"]["warnings"], overview["status"]["processes"]]
        if all(KEY in json.dumps(part) for part in parts) and KEY in page("/metrics", "ledgerline", first):
            break
        assert time.monotonic() < give_up, f"a superuser is not shown the key everywhere: {parts[:3]}"
    shown = page("/overview.json", "ann", "secret")
    expect_all(("whether the overview has the key", KEY in shown, False), ("whether it names the table", "vouchers (…)" in shown, True),
               ("whether the metrics have the key", KEY in page("/metrics", "ann", "secret"), False))

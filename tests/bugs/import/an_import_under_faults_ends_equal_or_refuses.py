"""S1: an import from a source that is being written and altered, while processes are killed, opens a target with other rows.

Writers say BEGIN READ WRITE and connect anew at once. Importers and the cluster's processes are killed at random, also during
the cut-over. Each round must end with equal sides and every acknowledged order, or with a refusal that leaves the source
open and the target closed. SEED fixes the choices, but not their timing, and ROUNDS says how many imports are made.
"""
# Slow set: takes long, depends on a race.
import itertools
from rig import *

SEED, ROUNDS = int(os.environ.get("SEED", 1)), int(os.environ.get("ROUNDS", 4))
SCHEMA = """
    CREATE TABLE wallets (id int PRIMARY KEY, cents bigint, twice bigint GENERATED ALWAYS AS (2 * cents) STORED);
    CREATE TABLE orders (id bigserial PRIMARY KEY, wallet int REFERENCES wallets ON DELETE CASCADE);
    CREATE TABLE notes (wallet int, body text); ALTER TABLE notes REPLICA IDENTITY FULL;
    CREATE TABLE prices (id int PRIMARY KEY, cents int);
    CREATE TABLE visits (id int, kind int, n int, PRIMARY KEY (id, kind)) PARTITION BY LIST (kind);
    CREATE TABLE visits_0 PARTITION OF visits FOR VALUES IN (0); CREATE TABLE other_visits PARTITION OF visits DEFAULT;
    INSERT INTO wallets SELECT n, 0 FROM generate_series(0, 2000) n"""
WRITES = [
    "UPDATE wallets SET cents = cents + {b} WHERE id = {a}",
    "INSERT INTO notes VALUES ({a}, 'x')",
    "UPDATE notes SET body = body || 'y' WHERE wallet = {a}",
    "DELETE FROM notes WHERE wallet = {a}",
    "INSERT INTO prices (id, cents) VALUES ({a}, {b}) ON CONFLICT (id) DO UPDATE SET cents = {b}",
    "INSERT INTO visits VALUES ({a}, {b} % 3, 0) ON CONFLICT (id, kind) DO UPDATE SET n = visits.n + 1",
    "UPDATE visits SET kind = {b} % 3 WHERE id = {a}",
]
# Each with whether the operator repeats it in the target.
CHANGES = [
    ("ALTER TABLE wallets ADD extra_{n} uuid DEFAULT gen_random_uuid()", True),
    ("CREATE TABLE new_{n} (id uuid PRIMARY KEY); INSERT INTO new_{n} VALUES (gen_random_uuid())", True),
    ("ALTER TABLE orders ADD CONSTRAINT key_{n} FOREIGN KEY (wallet) REFERENCES wallets ON DELETE CASCADE", True),
    ("ALTER TABLE prices ALTER cents TYPE int USING cents + 1", False),
    ("DROP TABLE prices; CREATE TABLE prices (id int PRIMARY KEY, cents int); INSERT INTO prices VALUES (1, {n})", False),
    ("TRUNCATE visits_0", False),
    ("TRUNCATE notes", False),
    ("VACUUM FULL orders", False),
    ("ALTER TABLE prices RENAME TO costs; UPDATE costs SET cents = cents + 1; ALTER TABLE costs RENAME TO prices", False),
]


def write(url, dice, acknowledged, stop):
    while not stop.is_set():
        with contextlib.suppress(psycopg.Error), psycopg.connect(url) as connection:
            connection.read_only = False
            while not stop.wait(0.02):
                for text in dice.sample(WRITES, 2):
                    connection.execute(text.format(a=dice.randrange(20), b=dice.randrange(100)))
                order = connection.execute("INSERT INTO orders (wallet) VALUES (%s) RETURNING id", [dice.randrange(20)]).fetchone()
                connection.commit()
                acknowledged.add(order)
        time.sleep(0.02)


def insist(url, text, done=()):
    """The answer, through faults. `done` are the errors which say that an attempt in doubt had worked."""
    for _ in range(300):
        with contextlib.suppress(psycopg.Error):
            answer = Session(url, options="-c default_transaction_read_only=off").rows(text)
            if not isinstance(answer, str) or answer in done:
                return answer
        time.sleep(0.2)
    raise RuntimeError(f"no answer to {text}")


def one_import(p, c, number, log):
    dice, acknowledged, stop = random.Random(f"{SEED} {number}"), set(), threading.Event()
    old, *new = (url.rsplit("/", 1)[0] + f"/shop_{number}" for url in (p.url, *c.urls))
    for url in (p.url, c.url):
        insist(url, f"CREATE DATABASE shop_{number}", ["42P04"])
    Session(old).must(SCHEMA)
    words = [BINARY, "import", "--from", old, *(f"--to={url}" for url in new), "--jobs=2", "--piece-size=16"]
    words += ["--no-compare"] * dice.randrange(2)
    started = []

    def start(*flags):
        started.append(subprocess.Popen([*words, *flags], stdout=log, stderr=log))
        return started[-1]

    def harm(importer):
        match dice.randrange(4):
            case 0:
                with contextlib.suppress(ValueError):
                    send(signal.SIGKILL, dice.choice([pid for pid in c.pids() if pid]))
            case 1:
                insist(p.url, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'ledgerline import'")
            case _:
                importer.kill()

    phase = lambda: insist(new[0], "SELECT phase FROM ledgerline_import.progress", ["42P01", "3F000"])
    writers = [meanwhile(write, old, random.Random(dice.random()), acknowledged, stop) for _ in range(3)]
    try:
        importer = start("--follow")
        for step in itertools.count():
            time.sleep(dice.random())
            has_copied = phase() == [("Copied",)]
            if has_copied and step >= 8:
                break
            assert step < 120, "the copy never ended"
            if has_copied and dice.randrange(2):
                change, is_repeated = dice.choice(CHANGES)
                for url in [old, new[0]][:1 + is_repeated]:
                    insist(url, change.format(n=step), ["42701", "42P07", "42710"])
            elif step < 8:
                harm(importer)
            if importer.poll() is not None:
                importer = start("--follow")
        for _ in range(dice.randrange(4)):
            cutter = start("--cut-over", "--accept-schema-changes")
            time.sleep(dice.random() * 1.5)
            harm(importer)
            cutter.kill()
        is_made = start("--cut-over", "--accept-schema-changes").wait(300) == 0
        if importer.poll() is None and not is_made and phase() == [("Copied",)]:
            importer.kill()
        importer.wait(300)
        time.sleep(0.5)
    finally:
        stop.set()
        for process in started:
            process.kill()
    for writer in writers:
        writer.result(60)
    assert c.healthy(), "the cluster has not recovered"
    if Session(new[0])("SHOW default_transaction_read_only") == "on":
        expect(is_made, False, what="the cut-over has succeeded, with a target that is closed")
        expect(Session(old)("UPDATE wallets SET cents = 0 WHERE id = 0"), 1, what="a write to the source after a refusal")
        subprocess.run([*words, "--abandon"], check=True, stdout=log, stderr=log)
        return False
    for (table,) in Session(old).rows("SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace "
                                      "AND relkind IN ('r', 'p') AND NOT relispartition"):
        theirs, ours = (insist(url, f"SELECT t::text FROM {table} t ORDER BY 1") for url in (old, new[0]))
        expect((len(ours), set(ours) ^ set(theirs)), (len(theirs), set()), what=f"the count of {table}, and the rows that one side lacks")
    expect(acknowledged - set(insist(new[0], "SELECT id FROM orders")), set(), what="acknowledged orders that the target lacks")
    return True


print(f"SEED={SEED}")
with postgres() as p, cluster() as c:
    outcomes = [one_import(p, c, number, sys.stdout) for number in range(ROUNDS)]
    print(f"{sum(outcomes)} of {ROUNDS} imports were cut over, and the others refused")
    assert any(outcomes), "every import was refused"

"""S1: after the same random writes, loads and rewrites, a subscriber of Ledgerline differs from one of PostgreSQL.

There is a pair of stock subscribers for each set of `publish` options. Each has a column of its own, which notes the key that a row was
inserted with, and counts the changes that it applies. Meanwhile ranges move and processes are killed. SEED repeats a run's statements,
and TURNS says how many transactions it has.
"""
# Slow set: takes long.
import itertools

from rig import *
from _subscriber import eventually

ACTIONS = ["insert", "update", "delete", "truncate"]
OPTIONS = [", ".join(some) for count in range(1, 5) for some in itertools.combinations(ACTIONS, count)]
SCHEMA = """CREATE TABLE fans (id int PRIMARY KEY, code int UNIQUE, credit int NOT NULL DEFAULT 0 CHECK (credit >= 0), note text);
            CREATE TABLE orders (id int PRIMARY KEY, fan int REFERENCES fans ON UPDATE CASCADE ON DELETE CASCADE);
            CREATE TABLE notes (id int, body text); ALTER TABLE notes REPLICA IDENTITY FULL"""
# Without its foreign key, since a subscriber may be sent the truncation of only some tables.
SUBSCRIBER = """CREATE TABLE fans (id int PRIMARY KEY, code int UNIQUE, credit numeric, note text, born int, updates int DEFAULT 0);
    CREATE TABLE orders (id int PRIMARY KEY, fan int); CREATE TABLE notes (id int, body text); CREATE TABLE done (id int);
    CREATE FUNCTION own() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF TG_OP = 'INSERT' THEN NEW.born = NEW.id; ELSE NEW.updates = OLD.updates + 1; END IF; RETURN NEW; END $$;
    CREATE TRIGGER own BEFORE INSERT OR UPDATE ON fans FOR EACH ROW EXECUTE FUNCTION own(); ALTER TABLE fans ENABLE ALWAYS TRIGGER own"""
seed = int(os.environ.get("SEED", random.randrange(1 << 30)))
dice, fresh = random.Random(seed), itertools.count(100_000, 100_000)
TURNS = int(os.environ.get("TURNS", 150))
print("seed", seed)


def statement():
    """Keys and codes are never used again, so that a subscriber which misses deletes goes on."""
    new, some = next(fresh), f"id % {dice.randint(2, 9)} = {dice.randint(0, 1)}"
    one = f"id = (SELECT {dice.choice(['min', 'max'])}(id) FROM fans)"
    ranked = f"(SELECT id AS old, row_number() OVER (ORDER BY id) AS n FROM fans WHERE {some} ORDER BY id LIMIT 20) r WHERE id = old"
    return dice.choices(*zip(
        (f"INSERT INTO fans SELECT i, i, 5, 'new' FROM generate_series({new}, {new + dice.randint(0, 9)}) i", 20),
        (f"INSERT INTO orders SELECT {new} + row_number() OVER (ORDER BY id), id FROM fans WHERE {some} ORDER BY id LIMIT 9", 8),
        (f"INSERT INTO notes VALUES ({new}, 'a'), ({new}, 'a'), ({new + 1}, 'b')", 5),
        (f"UPDATE notes SET body = body || 'x' WHERE {some} AND body NOT LIKE 'load%'", 4),
        (f"DELETE FROM notes WHERE {some} AND body NOT LIKE 'load%'", 3),
        (f"UPDATE fans SET credit = credit + 3 WHERE {one}", 12),
        (f"UPDATE fans SET note = 'n{new}' WHERE {some}", 8),
        (f"UPDATE fans SET id = {new} + n FROM {ranked}", 8),
        (f"UPDATE fans SET code = {new} + n FROM {ranked}", 4),
        (f"""CREATE TEMP TABLE given AS SELECT code FROM fans WHERE id = (SELECT min(id) FROM fans);
             UPDATE fans SET code = {new} WHERE id = (SELECT min(id) FROM fans);
             UPDATE fans SET code = (TABLE given) WHERE id = (SELECT max(id) FROM fans); DROP TABLE given""", 6),
        (f"INSERT INTO fans SELECT id, {new}, 1 FROM fans WHERE {one} ON CONFLICT (id) DO UPDATE SET credit = fans.credit + 1", 4),
        (f"DELETE FROM fans WHERE {one}", 8),
        (f"DELETE FROM fans WHERE {some}", 3),
        (f"SAVEPOINT s; UPDATE fans SET id = {new} WHERE {one}; TRUNCATE notes; ROLLBACK TO s", 4),
        (f"ALTER TABLE fans ALTER credit TYPE {dice.choice(['int', 'bigint', 'numeric'])}", 5),
        ("ALTER TABLE notes ALTER body TYPE text USING body || ''", 2),
        ("TRUNCATE fans CASCADE", 1),
        (f"TRUNCATE notes; INSERT INTO notes SELECT i, rpad('load', 99) FROM generate_series({new}, {new + 12000}) i", 0.3),
        (f"INSERT INTO notes SELECT i, rpad('load', 99) FROM generate_series({new}, {new + 9000}) i", 0.2),
        ("ALTER TABLE orders ADD spare uuid DEFAULT gen_random_uuid(); ALTER TABLE orders DROP spare", 1),
        (f"""ALTER PUBLICATION copy_{(place := dice.randrange(len(OPTIONS)))} DROP TABLE notes; DELETE FROM notes WHERE {some} AND body NOT LIKE 'load%';
             ALTER PUBLICATION copy_{place} ADD TABLE notes""", 2),
    ))[0]


def commit(url, number, statements):
    """Runs the transaction until it is known to have committed, once."""
    while True:
        with contextlib.suppress(psycopg.OperationalError):
            session = Session(url)
            answer = session(f"BEGIN; INSERT INTO turns VALUES ({number}); {'; '.join(statements)}; COMMIT")
            session.connection.close()
            if answer == -1 or "turns_pkey" in session.complaint:
                return
            assert answer in ("40001", "40003", "connection lost") or answer[:2] in ("08", "57"), (session.complaint, statements)
        time.sleep(0.1)


def keep_moving(ours, stop):
    """Adds and removes storage processes in turn. Returns how often that was done."""
    for done, count in enumerate(itertools.cycle([6, 4])):
        while not stop.is_set() and ours.do("scale", f"--subscribers={count}").returncode:
            time.sleep(1)
        if stop.is_set():
            return done


def keep_killing(ours, stop):
    """At any moment, and so also in the middle of a commit or a move."""
    while not stop.wait(random.uniform(2, 10)):
        with contextlib.suppress(ValueError, IndexError):
            send(signal.SIGKILL, random.choice([pid for pid in ours.pids() if pid]))


with cluster(gateways=1, journals=1, checkers=1) as ours, postgres() as theirs, postgres() as copies:
    for server in theirs, copies:
        Session(server.url).must(*(f"ALTER SYSTEM SET {name} = 60" for name in
                                   ["max_wal_senders", "max_replication_slots", "max_worker_processes", "max_logical_replication_workers"]),
                                 "ALTER SYSTEM SET wal_retrieve_retry_interval = '200ms'")
        folder = Session(server.url)("SHOW data_directory")
        subprocess.run([*["runuser", "-u", "nobody", "--"] * (os.geteuid() == 0), POSTGRES / "pg_ctl", "-D", folder, "-w", "-l", f"{folder}/log", "restart"],
                       cwd="/", check=True, stdout=subprocess.DEVNULL)
    pairs = [[] for _ in OPTIONS]
    for side, url in enumerate([ours.url, theirs.url]):
        Session(url).must(SCHEMA, "CREATE TABLE turns (id int PRIMARY KEY)", "CREATE TABLE done (id int)", "CREATE PUBLICATION done FOR TABLE done")
        for place, options in enumerate(OPTIONS):
            name = f"copy_{side}_{place}"
            Session(url).must(f"CREATE PUBLICATION copy_{place} FOR TABLE fans, orders, notes WITH (publish = '{options}')")
            Session(copies.url).must(f"CREATE DATABASE {name}")
            pairs[place].append(Session(copies.url.removesuffix("postgres") + name))
            pairs[place][side].must(SUBSCRIBER, f"CREATE SUBSCRIPTION {name} CONNECTION '{url}' PUBLICATION copy_{place}, done WITH (copy_data = false)")
    stop = threading.Event()
    for number in range(TURNS):
        if number == 40:
            moving, killing = (meanwhile(fault, ours, stop) for fault in (keep_moving, keep_killing))
        if number % 25 == 24:
            send(signal.SIGKILL, random.choice([pid for pid in ours.pids(random.choice(["storage", "storage", "gateway", "router"])) if pid]))
        statements = [statement() for _ in range(dice.randint(1, 6))]
        for url in theirs.url, ours.url:
            commit(url, number, statements)
    stop.set()
    killing.result()
    for url in theirs.url, ours.url:
        commit(url, -1, ["INSERT INTO done VALUES (1)"])
    for options, pair in zip(OPTIONS, pairs):
        assert eventually(lambda: pair[1]("SELECT count(*) FROM done"), 1, 120) == 1, f"PostgreSQL's subscriber to '{options}' has stopped"
        expect(eventually(lambda: pair[0]("SELECT count(*) FROM done"), 1, 120), 1, what=f"the last transaction, with '{options}'")
        for table in "fans", "orders", "notes":
            found, wanted = (copy.rows(f"SELECT * FROM {table} ORDER BY 1, 2") for copy in pair)
            expect(sorted(set(found) ^ set(wanted), key=repr)[:6] + [len(found) - len(wanted)], [0], what=f"how {table} differs with '{options}'")
    print(f"{TURNS} transactions, during which storage was resized {moving.result()} times")

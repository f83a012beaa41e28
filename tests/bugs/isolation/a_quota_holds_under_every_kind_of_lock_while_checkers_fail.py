"""S2: At the default level, a lock's holder could miss what was committed under another kind of lock, and a counter's ids could commit out of order.

A guard, which has never been seen to fail. Sellers add a ticket under a weak lock of its event, and closers count the tickets under `FOR UPDATE` and close the event.
Each has taken its snapshot before. So every closed event must have just the tickets that its closer counted. Others bump a counter and then draw an id,
and a reader follows those ids. Checkers and gateways are killed and paused meanwhile. SEED chooses the statements and the faults.

Promises: D226, D406, D440.
"""
# Slow set: takes long, depends on a race.
from collections import Counter

from _machines import *

SECONDS, EVENTS_A_SECOND = int(os.environ.get("SECONDS_OF_LOAD", 30)), 5
SEED = os.environ.get("SEED") or random.randrange(10**6)
IS_OPEN, COUNT = "SELECT NOT EXISTS (SELECT FROM closings WHERE event = {0})", "SELECT count(*) FROM tickets WHERE event = {0}"
WEAK = ["SELECT FROM events WHERE id = {0} FOR SHARE", "SELECT FROM events WHERE id = {0} FOR KEY SHARE", "SELECT FROM events WHERE id = {0} FOR NO KEY UPDATE",
        "INSERT INTO events VALUES ({0}, 0) ON CONFLICT (id) DO UPDATE SET n = 1 WHERE false", "INSERT INTO children VALUES (gen_random_uuid(), {0})",
        "UPDATE events SET n = n WHERE id = {0}", "UPDATE events SET n = n + 1 WHERE id = {0}", "SELECT hold({0})"]
FIRST = ["SELECT 1", "SELECT count(*) FROM events WHERE id = -1", "SELECT n FROM events WHERE id = {0}", COUNT, IS_OPEN]


def sell(ask, dice):
    ask(lock := dice.choice(WEAK))
    if ask(IS_OPEN):
        ask("INSERT INTO tickets VALUES (gen_random_uuid(), {0}, %s)", [lock])


def close(ask, _dice):
    ask("SELECT FROM events WHERE id = {0} FOR UPDATE")
    if ask(IS_OPEN):
        ask("INSERT INTO closings VALUES ({0}, %s)", [ask(COUNT)])


def post(ask, dice):
    ask("UPDATE wallet SET n = n + 1 WHERE id = 1")
    ask(dice.choice(["INSERT INTO entries DEFAULT VALUES", "INSERT INTO entries VALUES (nextval('entries_id_seq'))", "SELECT enter()"]))


def follow(ask, _dice):
    followed.extend(ask("SELECT array_agg(id ORDER BY id) FROM entries WHERE id > %s", followed[-1:] or [0]) or [])


def client(index, job, rest):
    def ask(text, values=None):
        cursor = session.connection.execute(text.format(event), values)
        time.sleep(dice.choice([0, 0, 0.003]))
        return (cursor.fetchone() or [None])[0] if cursor.description else None

    dice, session = random.Random(f"{SEED} {index}"), None
    while time.monotonic() < began + SECONDS:
        event = int((time.monotonic() - began) * EVENTS_A_SECOND) + dice.randrange(2) + 2 * (job is sell)
        event -= 2 * (job is sell and dice.random() < 0.7)
        try:
            session = session if session and not session.connection.closed else Session(f[3 * (index % 2)].url)
            with session.connection.transaction():
                ask(dice.choice(FIRST))
                job(ask, dice)
            outcomes[job.__name__] += 1
        except (psycopg.OperationalError, psycopg.errors.UniqueViolation) as error:
            outcomes[error.sqlstate] += 1
        time.sleep(dice.uniform(0, rest))


print("SEED", SEED)
faults, outcomes, followed = random.Random(SEED), Counter(), []
with fleet(*THREE, "gateway = 1") as f:
    Session(f[0].url).must(
        f"CREATE TABLE events (id int PRIMARY KEY, n int); INSERT INTO events SELECT generate_series(0, {SECONDS * EVENTS_A_SECOND + 9}), 0",
        "CREATE TABLE tickets (id uuid PRIMARY KEY, event int, lock text); CREATE INDEX ON tickets (event); CREATE TABLE closings (event int PRIMARY KEY, counted int)",
        "CREATE TABLE children (id uuid PRIMARY KEY, event int REFERENCES events)",
        "CREATE TABLE wallet (id int PRIMARY KEY, n int); INSERT INTO wallet VALUES (1, 0); CREATE TABLE entries (id bigserial PRIMARY KEY)",
        "CREATE FUNCTION hold(wanted int) RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM FROM events WHERE id = wanted FOR SHARE; END'",
        "CREATE FUNCTION enter() RETURNS void LANGUAGE sql AS 'INSERT INTO entries DEFAULT VALUES'")
    began, jobs = time.monotonic(), [(sell, 0.01)] * 8 + [(close, 0.15)] * 2 + [(post, 0.01)] * 4 + [(follow, 0.005)]
    clients = [meanwhile(client, index, *job) for index, job in enumerate(jobs)]
    while time.monotonic() < began + SECONDS - 3:
        time.sleep(2)
        if pid := faults.choice(f.processes(faults.choice(["checker", "checker", "gateway"])))["pid"]:
            send(faults.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGSTOP]), pid)
            time.sleep(faults.uniform(0.1, 0.8))
            send(signal.SIGCONT, pid)
    for job in clients:
        job.result(60)
    assert f.healthy()
    session = Session(f[0].url)
    print(dict(outcomes), session.rows("SELECT count(*), sum(counted) FROM closings"))
    assert session("SELECT sum(counted) FROM closings") and followed, "too little was committed"
    expect(session.rows("SELECT event, counted, array_agg(lock) FROM closings JOIN tickets USING (event) GROUP BY 1, 2 HAVING count(*) <> counted"), [],
           what="the events whose closer missed a ticket, or which sold one after their closing")
    expect(session.rows("SELECT id FROM entries WHERE id <= %s AND id <> ALL (%s)", [followed[-1], followed]), [], what="the ids that the reader skipped")

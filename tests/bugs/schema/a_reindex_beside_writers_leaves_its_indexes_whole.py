"""S5: `REINDEX` of several indexes gets 40001 beside writers. It must succeed without `CREATE` on the schema, keep each index's oid and keys, and leave nothing behind if it is cancelled.

Seen on 782cca0b.
"""
# Slow set: takes long, depends on a race.
from rig import *
from _roles import *

INDEXES = "SELECT indexrelid, pg_get_indexdef(indexrelid), indisvalid, obj_description(indexrelid) FROM pg_index WHERE indrelid IN ('fans'::regclass, 'notes'::regclass) ORDER BY 1"

with server() as s:
    admin, done = Session(s.url), threading.Event()
    admin.must("CREATE USER eve", "CREATE TABLE fans (id int PRIMARY KEY, name text, visits int DEFAULT 0)", "CREATE TABLE notes (id int)",
               "CREATE UNIQUE INDEX by_name ON fans (lower(name))", "CREATE INDEX regulars ON fans (visits) WHERE visits > 0", "CREATE INDEX ON notes ((-id))",
               "COMMENT ON INDEX by_name IS 'kept'", "INSERT INTO fans SELECT n, 'Fan' || n FROM generate_series(1, 50000) n", "ALTER TABLE fans OWNER TO eve")
    before = admin.rows(INDEXES)

    def write(number):
        session, answers, dice = Session(s.urls[number % 2]), [], random.Random(number)
        while not done.is_set():
            fan = dice.randrange(1 + number, 50000, 3)
            answers.append(session(f"INSERT INTO fans VALUES (0, 'FAN{fan}') ON CONFLICT (lower(name)) DO UPDATE SET visits = fans.visits + 1"))
            answers.append(session(f"UPDATE fans SET id = -id WHERE lower(name) = 'fan{fan}'"))
        return answers

    writers = [meanwhile(write, number) for number in range(3)]
    eve = log_in(s.url, "eve")
    rebuilds = [eve("REINDEX TABLE fans"), admin("REINDEX SCHEMA public"), eve("REINDEX INDEX by_name")]
    cancelled = meanwhile(eve, "REINDEX TABLE fans")
    while not cancelled.done() and admin.rows(INDEXES) == before:
        time.sleep(0.01)
    eve.connection.cancel()
    last = cancelled.result()
    done.set()
    answers = [answer for writer in writers for answer in writer.result()]
    expect_all(("REINDEX", rebuilds, [-1] * 3), ("the last one", last, "57014", -1), ("the writes", set(answers), {1}), ("the indexes", admin.rows(INDEXES), before),
               ("the visits", admin("SELECT sum(visits) FROM fans WHERE visits > 0"), len(answers) // 2),
               ("the names", admin("SELECT count(*) FROM fans WHERE lower(name) = ANY (ARRAY(SELECT 'fan' || generate_series(1, 50000)))"), 50000))

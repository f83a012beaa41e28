"""S2: while partitions are written, truncated, made and moved at random, and the importer is paused and killed, its target shows rows that the source never had together.

Each transaction of the source also stores a digest of every table. A reader of the target must find the same, or get 55000.
SEED fixes the choices, but not their timing, and ROUNDS says how many imports are made.
"""
# Slow set: takes long, depends on a race.
from rig import *
from _import import Import

SEED, ROUNDS = int(os.environ.get("SEED", 1)), int(os.environ.get("ROUNDS", 3))
TABLES = [f"t{number}" for number in range(6)]
DIGEST = "(SELECT coalesce(string_agg(format('%s %s %s', id, kind, length(body)), ',' ORDER BY id, kind), '') FROM {t})"
WRITES = ["INSERT INTO {t} SELECT n, {k}, repeat('x', 3000 + {a}) FROM generate_series({a}, {a} + 3) n ON CONFLICT DO NOTHING",
          "UPDATE {t} SET kind = {k} WHERE id = {a}", "UPDATE {t} SET id = id + 20 WHERE id = {a}", "UPDATE {t} SET body = body || 'y' WHERE kind = {k}",
          "DELETE FROM {t} WHERE id = {a}"]
NEW = "CREATE TABLE {t}_{k} PARTITION OF {t} FOR VALUES IN ({k})"
ATTACH = "ALTER TABLE {t} ATTACH PARTITION {t}_{k} FOR VALUES IN ({k})"
LOOSE = "CREATE TABLE {t}_{k} (body text, kind int NOT NULL, id int NOT NULL); ALTER TABLE {t}_{k} ALTER body SET STORAGE EXTERNAL"
UPKEEP = ["TRUNCATE {t}", "CLUSTER {t}_0 USING {t}_0_pkey", NEW, f"{LOOSE}; {ATTACH}", f"{NEW} PARTITION BY RANGE (id); CREATE TABLE {{t}}_{{k}}_all PARTITION OF {{t}}_{{k}} DEFAULT"]
RARE = ["TRUNCATE {t}_{k}", "DROP TABLE {t}_{k}", f"{NEW}; {WRITES[0]}; TRUNCATE {{t}}_{{k}}", f"{NEW}; {WRITES[0]}; DROP TABLE {{t}}_{{k}}",
        f"ALTER TABLE {{t}} DETACH PARTITION {{t}}_{{k}}; DELETE FROM {{t}}_{{k}}; {ATTACH}", f"{LOOSE}; INSERT INTO {{t}}_{{k}} VALUES ('', {{k}}, 1); {ATTACH}"]


def write(url, dice, stop):
    source, note = Session(url), "; ".join(f"UPDATE digests SET digest = {DIGEST.format(t=t)} WHERE name = '{t}'" for t in TABLES)
    while not stop.wait(0.005):
        kinds = dice.choices([WRITES, UPKEEP, RARE], [300, 10, 1], k=2)
        source("; ".join([*(dice.choice(kind).format(t=dice.choice(TABLES), k=dice.randrange(5), a=dice.randrange(20)) for kind in kinds), note]))


def read(url, stop):
    target, answers = Session(url), 0
    while not stop.is_set():
        for t in TABLES:
            answer = target(f"SELECT digest = {DIGEST.format(t=t)} FROM digests WHERE name = '{t}'")
            expect(answer, True, "55000", "40001", what=f"whether {t} fits its digest")
            answers += answer is True
    return answers


print(f"SEED={SEED}")
with postgres() as p, cluster(gateways=1) as c:
    for number in range(ROUNDS):
        dice, stop = random.Random(f"{SEED} {number}"), threading.Event()
        for url in p.url, c.url:
            Session(url).must(f"CREATE DATABASE shop_{number}")
        old, new = (url.rsplit("/", 1)[0] + f"/shop_{number}" for url in (p.url, c.url))
        Session(old).must("CREATE TABLE digests (name text PRIMARY KEY, digest text)", *(f"""
            CREATE TABLE {t} (id int, kind int, body text, PRIMARY KEY (id, kind)) PARTITION BY LIST (kind);
            {NEW.format(t=t, k=0)}; {LOOSE.format(t=t, k=1)}; {ATTACH.format(t=t, k=1)}; INSERT INTO digests VALUES ('{t}', '')""" for t in TABLES))
        for life in range(4):
            with Import(old, new) as moving:
                if life == 0:
                    writer, reader = meanwhile(write, old, random.Random(dice.random()), stop), meanwhile(read, new, stop)
                for sign in signal.SIGSTOP, signal.SIGCONT, 0:
                    time.sleep(dice.random() * (0.3 if sign == signal.SIGCONT else 1.5))
                    send(sign, moving.process.pid)
                assert moving.is_running(), moving.said()
                if life == 3:
                    stop.set()
                    writer.result(60)
                    print(f"{reader.result(60)} answers were right")
                    assert moving.cut_over("--accept-schema-changes", "--no-compare")
                print(*(line for line in moving.lines if "copied again at" in line), sep="", end="")
        expect_all(*((t, *(Session(url)(f"SELECT {DIGEST.format(t=t)}") for url in (new, old))) for t in TABLES))

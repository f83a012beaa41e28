"""S3: after roles, rights, policies, partitions and rows have changed at random during an import, a role gets other answers than in the source.

The operator repeats only the dropping of tables in the target. Each role then tries every relation, sequence and routine on both sides.
SEED fixes the choices, but not their timing, and ROUNDS says how many imports are made. With NEWER=1 the source is the newer PostgreSQL.
"""
# Slow set: takes long, depends on a race.
from _import import Import
from _newer import newer_postgres
from rig import *

SEED, ROUNDS = int(os.environ.get("SEED", 1)), int(os.environ.get("ROUNDS", 2))
SCHEMA = """
    CREATE SCHEMA hr; CREATE TABLE hr.pay (id serial PRIMARY KEY, at timestamptz); CREATE SEQUENCE numbers;
    CREATE TABLE orders (id int PRIMARY KEY, at timestamptz) PARTITION BY RANGE (id);
    CREATE TABLE orders_0 PARTITION OF orders FOR VALUES FROM (0) TO (9); CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (10) TO (19);
    INSERT INTO orders SELECT n, '2030-01-01 22:00' FROM generate_series(1, 8) n; INSERT INTO hr.pay TABLE orders;
    CREATE VIEW shown AS TABLE orders; CREATE FUNCTION peek() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS 'SELECT count(*) FROM hr.pay';
    CREATE MATERIALIZED VIEW days AS SELECT id, at::date FROM orders; CREATE MATERIALIZED VIEW busy AS SELECT max(id) AS id, at FROM days GROUP BY at"""
CHANGES = [
    "CREATE ROLE {role}", "REASSIGN OWNED BY {role} TO postgres; DROP OWNED BY {role}; DROP ROLE {role}", "ALTER ROLE {role} RENAME TO {other}",
    "GRANT {role} TO {other}", "REVOKE {role} FROM {other}", "ALTER ROLE {role} {no}INHERIT",
    *["GRANT {privilege} ON {relation} TO {grantee}"] * 6, *["REVOKE {privilege} ON {relation} FROM {grantee}"] * 2,
    "REVOKE ALL ON ALL TABLES IN SCHEMA public FROM {grantee}", *["GRANT ALL ON {object} TO {grantee}", "REVOKE ALL ON {object} FROM {grantee}"] * 2,
    "ALTER TABLE {table} OWNER TO {owner}", "ALTER VIEW shown OWNER TO {owner}", "ALTER {object} OWNER TO {owner}",
    "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO {role}", "ALTER TABLE {table} {switch} ROW LEVEL SECURITY",
    *["CREATE POLICY p{k} ON {table} AS {mode} TO {grantee} USING (id % 4 <> {k})"] * 2, "DROP POLICY p{k} ON {table}", "ALTER POLICY p{k} ON {table} TO {owner}",
    "CREATE TABLE orders_{k} PARTITION OF orders FOR VALUES FROM ({j}0) TO ({j}9); INSERT INTO orders VALUES ({j}1, '2030-02-01 23:00')",
    "ALTER TABLE orders_{k} RENAME TO orders_{j}", "ALTER TABLE orders DETACH PARTITION orders_{k}",
    "ALTER TABLE orders DETACH PARTITION orders_{k}; DROP TABLE orders_{k}", "ALTER TABLE orders ATTACH PARTITION orders_{k} FOR VALUES FROM ({k}0) TO ({k}9)",
    "INSERT INTO orders VALUES ({k}{j}, '2030-03-01 21:00')", "DELETE FROM orders WHERE id = {k}{j}",
]
OBJECTS = ["SCHEMA hr", "SEQUENCE numbers", "SEQUENCE hr.pay_id_seq", "FUNCTION peek"]
RELATIONS = "SELECT oid::regclass::text, pg_get_userbyid(relowner), relispartition FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm') AND relnamespace::regnamespace::text IN ('public', 'hr')"


def change(source, dice, roles, last_early_oid=None):
    tables = ["orders", "orders", "hr.pay", f"orders_{dice.randrange(4)}"]
    choices = dict(role=roles, other=roles, grantee=[*roles, "PUBLIC"], owner=[*roles, "postgres"], no=["", "NO"], table=tables, k=range(4), j=range(4),
                   relation=[*tables, "shown", "days", "busy"], privilege=["ALL", "SELECT", "SELECT", "SELECT (id)", "DELETE", "UPDATE (at)"], object=OBJECTS,
                   switch=["ENABLE", "ENABLE", "DISABLE", "FORCE", "NO FORCE"], mode=["PERMISSIVE", "RESTRICTIVE"])
    text = dice.choice(CHANGES).format(**{name: dice.choice(values) for name, values in choices.items()})
    # The operator would have to repeat the renaming of a table, and to create one that the importer has never seen as a partition.
    name = next((word for word in text.split() if word.startswith("orders_")), "")
    oid, is_partition = (source.rows(f"SELECT oid, relispartition FROM pg_class WHERE relname = '{name}'") or [(0, True)])[0]
    needs_operator = last_early_oid and ("RENAME" in text and not is_partition or "DETACH" in text and oid > last_early_oid)
    if not needs_operator and not isinstance(source(text), str):
        print(text)
    # The target cannot revoke an owner's own privileges.
    owners = [*((f"TABLE {name}", owner) for name, owner, _ in source.rows(RELATIONS)),
              *source.rows("""SELECT 'SEQUENCE ' || oid::regclass, pg_get_userbyid(relowner) FROM pg_class WHERE relkind = 'S'
                              UNION SELECT 'SCHEMA hr', pg_get_userbyid(nspowner) FROM pg_namespace WHERE nspname = 'hr'
                              UNION SELECT 'FUNCTION peek', pg_get_userbyid(proowner) FROM pg_proc WHERE proname = 'peek'""")]
    source.must("; ".join(f"GRANT ALL ON {name} TO {owner}" for name, owner in owners))


def answers(url, roles):
    session, found = Session(url, options="-c timezone=UTC"), {}
    relations = {name: (owner in roles and owner, is_partition) for name, owner, is_partition in session.rows(RELATIONS)}
    forms = "TABLE {} ORDER BY 1", "SELECT id FROM {} ORDER BY 1", "DELETE FROM {}", "UPDATE {} SET at = NULL"
    texts = [form.format(name) for name in relations for form in forms[:2 if name in ("days", "busy") else 4]]
    for role in "NONE", *roles:
        for text in *texts, "SELECT peek()", "SELECT nextval('numbers') > 0", "SELECT nextval('hr.pay_id_seq') > 0", "CREATE TABLE hr.mine ()":
            session.must(f"BEGIN; SET LOCAL ROLE {role}")
            found[f"{role}: {text}"] = session.rows(text)
            session.must("ROLLBACK")
    return found | {"the relations": relations}


with newer_postgres(16) if os.environ.get("NEWER") else postgres() as p, cluster(gateways=1) as c:
    for number in range(ROUNDS):
        print(f"SEED={SEED}, round {number}")
        dice, roles = random.Random(f"{SEED} {number}"), [f"{name}_{number}" for name in ("ann", "bob", "cat", "dan", "eve")]
        old, new = (url.rsplit("/", 1)[0] + f"/shop_{number}" for url in (p.url, c.url))
        for url in p.url, c.url:
            Session(url).must(f"CREATE DATABASE shop_{number}", f"ALTER DATABASE shop_{number} SET timezone = 'America/New_York'")
        source = Session(old)
        source.must(SCHEMA, *(f"CREATE ROLE {role}" for role in roles[:4]))
        for _ in range(60):
            change(source, dice, roles)
        with Import(old, new) as moving:
            expect(moving.is_running(), True, what=f"whether the import begins ({moving.said()})")
            print("The importer follows.")
            last_early_oid = source("SELECT max(oid) FROM pg_class")
            tables = [name for name, _, is_partition in source.rows(RELATIONS) if not is_partition]
            for _ in range(60):
                change(source, dice, roles, last_early_oid)
            source.must("REFRESH MATERIALIZED VIEW days", "REFRESH MATERIALIZED VIEW busy")
            roles = [role for role in roles if source(f"SELECT to_regrole('{role}')")]
            # A role of which the database knows nothing is only named.
            source.must(f"GRANT CONNECT ON DATABASE shop_{number} TO {', '.join(['PUBLIC', *roles])}")
            gone = [name for name in tables if source(f"SELECT to_regclass('{name}')") is None]
            Session(new).must("SET default_transaction_read_only = off", *(f"DROP TABLE {name}" for name in gone))
            wanted = answers(old, roles)
            expect((moving.cut_over("--accept-schema-changes"), moving.process.poll()), (True, 0), what="the cut-over, and the importer's exit code")
        got = answers(new, roles)
        expect_all(*((what, got.get(what), answer) for what, answer in wanted.items()))

"""S5: an import carries over routines, triggers, defaults, checks and views that the target accepts, and refuses only when they run.

On e0bd83f0 the check only creates them. It must name each object here that begins with `bad_`, and none that begins with `good_`.
"""
import re

from rig import Session, cluster, expect_all, ledgerline
from _import import Import
from _newer import newer_postgres

BAD = {
    "else": "BEGIN IF true THEN NULL; ELSE PERFORM inet_server_addr(); END IF; END",
    "case": "BEGIN CASE n WHEN 1 THEN NULL; WHEN length(pg_current_logfile()) THEN NULL; END CASE; END",
    "handler": "BEGIN NULL; EXCEPTION WHEN OTHERS THEN RAISE 'no' USING DETAIL = sqlerrm || pg_current_logfile(); END",
    "declare": "DECLARE a text := pg_current_logfile(); BEGIN END",
    "type": "DECLARE a macaddr; BEGIN END",
    "loop": "DECLARE r record; BEGIN FOR r IN SELECT * FROM orders LOOP PERFORM to_char(r.at, 'TMDay'); END LOOP; END",
    "cursor": "DECLARE c refcursor; BEGIN OPEN c FOR SELECT 1; END",
    "execute": "BEGIN EXECUTE 'SELECT to_char($1, ''RN'')' USING n; END",
    "format": "BEGIN EXECUTE format('INSERT INTO %I VALUES (pg_current_logfile())', 't' || n); END",
    "unknown_table": "BEGIN INSERT INTO callers_own VALUES (pg_current_logfile()); END",
    "skipped_table": "BEGIN DELETE FROM bad_documents; END",
    "utility": "BEGIN CLUSTER orders USING orders_pkey; END",
    "temporary": "BEGIN CREATE TEMP TABLE t AS SELECT at FROM orders; PERFORM to_char(at, 'TMDay') FROM t; END",
    "caller": "BEGIN PERFORM bad_else(1); END",
    "subscript": "DECLARE j jsonb; BEGIN j['a'] := '1'; END",
    "explain": "DECLARE r record; BEGIN FOR r IN EXPLAIN SELECT 1 LOOP END LOOP; END",
    "subquery": "BEGIN PERFORM FROM orders WHERE note IN (SELECT to_char(at, 'TMDay') FROM orders); END",
    "to_date": "BEGIN PERFORM to_date(note, 'DD TMMonth YYYY') FROM orders; END",
    "system_column": "BEGIN DELETE FROM orders WHERE ctid IN (SELECT ctid FROM orders LIMIT 1); END",
    "lock": "BEGIN LOCK orders; END",
    "truncate": "BEGIN TRUNCATE bad_documents; END",
    "outputs": "BEGIN CALL good_procedure(n); END",
    "operator": "BEGIN PERFORM note % 'a' FROM orders; END",
    "system_view": "BEGIN PERFORM FROM pg_hba_file_rules; END",
}
GOOD = {
    "temporary": "BEGIN DROP TABLE IF EXISTS t; CREATE TEMP TABLE t (a int); ALTER TABLE t ADD b int DEFAULT 1; CREATE INDEX ON t (b); DELETE FROM t; END",
    "uses_anothers": "BEGIN PERFORM good_temporary(1); INSERT INTO t (a) VALUES (abs(n)); END",
    "record": "DECLARE r record; BEGIN EXECUTE 'SELECT ' || n || ' AS a' INTO r; n := r.a + 1; SELECT * INTO r FROM orders; n := r.id + 1; END",
    "scopes": """<<top>> DECLARE o orders%ROWTYPE; i orders.id%TYPE; m ALIAS FOR n; BEGIN FOR k IN 1..m LOOP top.i := k + o.id; END LOOP;
                 FOREACH i IN ARRAY ARRAY[1] LOOP EXIT WHEN found; END LOOP; EXCEPTION WHEN OTHERS THEN RAISE '%', sqlstate; END""",
    "templates": "DECLARE f text := 'YYYY'; e text := 'hex'; BEGIN PERFORM to_char(now(), f), encode('a', e), to_char(n, 'FM990.00'), 1 / n; END",
    "recursion": "BEGIN IF n > 1 THEN PERFORM good_recursion(n - 1); END IF; END",
    "other_schema": "BEGIN PERFORM set_config('search_path', 'app', true); PERFORM FROM hidden; END",
    "settings": "BEGIN SET LOCAL lock_timeout = '1s'; PERFORM current_setting('app.user', true), nextval('numbers'); NOTIFY a; LOCK orders IN ACCESS SHARE MODE; END",
    "destructive": "BEGIN IF n = 0 THEN TRUNCATE orders; DROP TABLE orders CASCADE; END IF; PERFORM FROM orders; END",
}
SCHEMA = """
    CREATE SCHEMA app; CREATE TABLE app.hidden (id int PRIMARY KEY); CREATE SEQUENCE numbers;
    CREATE TABLE orders (id int PRIMARY KEY, at timestamp, note text, bad_default text DEFAULT to_char(now(), 'TMMonth'),
                         good_default text DEFAULT to_char(now(), 'YYYY'), CONSTRAINT bad_check CHECK (to_char(id, 'RN') <> ''));
    ALTER TABLE orders ADD CONSTRAINT bad_lax_check CHECK (to_char(id, 'RN') <> '') NOT VALID;
    INSERT INTO orders VALUES (1);
    CREATE TABLE bad_documents (words macaddr);
    CREATE TABLE bad_generated (a text, b bool GENERATED ALWAYS AS (a ~ 'a(?=b)') STORED);
    CREATE INDEX bad_index ON orders (id) WHERE note ~ 'a(?=b)';
    CREATE DOMAIN bad_domain AS text DEFAULT to_char(now(), 'TMDay');
    CREATE DOMAIN roman AS int CONSTRAINT bad_domain_check CHECK (to_char(VALUE, 'RN') <> '');
    CREATE TABLE kings (number roman PRIMARY KEY, day bad_domain); INSERT INTO kings VALUES (1);
    CREATE VIEW bad_view AS WITH w AS (SELECT to_char(at, 'TMDay') FROM orders) TABLE w;
    CREATE VIEW good_view AS SELECT to_char(at, 'Day') FROM orders;
    CREATE FUNCTION bad_sql(a timestamp, b varchar[], OUT c text) LANGUAGE sql AS $$ SELECT to_char(a, 'TMDay') $$;
    CREATE FUNCTION bad_argument(a text = to_char(now(), 'TMDay')) RETURNS text LANGUAGE sql AS 'SELECT a';
    CREATE PROCEDURE good_procedure(INOUT n int) LANGUAGE plpgsql AS 'BEGIN n := n + 1; END';
    CREATE OPERATOR % (LEFTARG = text, RIGHTARG = text, FUNCTION = texteq);
    CREATE FUNCTION bad_unattached() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.a := NEW.b || pg_current_logfile(); RETURN NEW; END';
    CREATE FUNCTION good_insert() RETURNS int LANGUAGE sql AS 'INSERT INTO orders VALUES (2) RETURNING id';
    CREATE FUNCTION good_shared() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN IF TG_TABLE_NAME = 'orders' THEN NEW.note := TG_ARGV[0] || NEW.id; END IF; RETURN NEW; END $$;
    CREATE TRIGGER good_first BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION good_shared('no. ');
    CREATE TRIGGER good_second BEFORE INSERT ON kings FOR EACH ROW EXECUTE FUNCTION good_shared();
    CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.note := to_char(NEW.at, 'TMDay'); RETURN NEW; END $$;
    CREATE TRIGGER bad_trigger BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION stamp();
    CREATE TRIGGER bad_when BEFORE INSERT ON orders FOR EACH ROW WHEN (to_char(NEW.id, 'RN') = '') EXECUTE FUNCTION good_shared();
    CREATE FUNCTION prepare() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM good_temporary(1); RETURN NULL; END';
    CREATE TRIGGER bad_nested AFTER INSERT ON orders EXECUTE FUNCTION prepare()"""
ROUTINES = [f"CREATE FUNCTION {prefix}_{name}(n int) RETURNS void LANGUAGE plpgsql AS $$ {body} $$"
            for prefix, bodies in (("bad", BAD), ("good", GOOD)) for name, body in bodies.items()]


def names(text):
    return set(re.findall(r"\b(?:bad|good)_\w+", text))


with newer_postgres(14) as p, cluster() as c:
    source = Session(p.url)
    source.must(SCHEMA, *ROUTINES)
    check = ledgerline("import", "--from", p.url, "--to", c.url, "--check")
    print(check.stdout, check.stderr)
    entries = re.findall(r"^  \S.*?\b((?:bad|good)_\w+)", check.stdout.partition("This cannot be carried over")[2], re.MULTILINE)
    bad = {name for name in names(SCHEMA + " ".join(ROUTINES)) if name.startswith("bad_")}
    expect_all(("the check's status", check.returncode, 1), ("missed", bad - set(entries), set()), ("false alarms", set(entries) - bad, set()))

    with Import(p.url, c.url, "--skip-unsupported") as moving:
        source.must("CREATE TRIGGER bad_later BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION stamp()")
        early = ledgerline("import", "--from", p.url, "--to", c.url, "--cut-over", "--accept-schema-changes")
        expect_all((f"a later trigger stops the cut-over: {early.stderr}", (early.returncode, "bad_later" in early.stderr), (1, True)),
                   ("the cut-over without it", moving.cut_over("--accept-schema-changes"), True))
    target = Session(c.url)
    expect_all(("the next number", target("SELECT nextval('numbers')"), 1),
               *((name, target(f"SELECT good_{name}(1)"), "") for name in GOOD),
               ("an insert", target("SELECT good_insert()"), 2), ("an insert with domains", target("INSERT INTO kings VALUES (2)"), 1),
               ("the orders", target.rows("SELECT note, length(good_default) FROM orders ORDER BY id"), [(None, 4), ("no. 2", 4)]),
               ("routines that would fail", target("SELECT string_agg(proname, ' ') FROM pg_proc WHERE proname ~ '^bad_'"), None))

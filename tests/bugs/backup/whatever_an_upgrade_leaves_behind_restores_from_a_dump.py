r"""S1: After an upgrade, a dump of SQL that an older release misread restores with other rows, or with none.

Promises: D97, D31. The schema has every kind of stored expression, each with a row that the two readings judge differently.
It reaches this release by every way: in place from 0.4.0, by way of 0.4.1, by a backup of each, and from format 7, which has fewer kinds.
Each time the tables must keep their rows, a restored dump must have the same rows and give the same answers, and be dumped as the same schema.
LEDGERLINE_PREVIOUS, LEDGERLINE_0_4_0 and LEDGERLINE_0_4_1 name the binaries.
"""
# Slow set: takes long.
import os
import shutil
import subprocess

import rig
from _dump import restored
from rig import POSTGRES, Cluster, Session, expect, expect_all, ledgerline, scratch

WORD, LISTED = "~* '^[a-z]+$'", "rate IN (1.1, 2.2, usual)"
NAMES, RATES = "VALUES ('ann'), ('\u017fam'), ('r2d2')", "VALUES (1.1, 5), (5, 5), (3, 5)"
WORDS = "VALUES ('ann'), ('\u017fam')"


def function(name, body=f"AS $$ select t {WORD} $$"):
    return f"CREATE FUNCTION {name}(t text) RETURNS bool IMMUTABLE LANGUAGE sql {body}"


def table(name, columns, rows):
    return [f"CREATE TABLE {name} ({columns})", f"INSERT INTO {name} {rows}"]


def partitioned(name, bounds, key=f"LIST ((name {WORD}))", rows=NAMES):
    parts = [f"CREATE TABLE {name}_{number} PARTITION OF {name} {bound}" for number, bound in enumerate(bounds)]
    return [f"CREATE TABLE {name} (name text) PARTITION BY {key}", *parts, f"INSERT INTO {name} {rows}"]


def generated(name, expression, more=""):
    return table(name, f"name text, is_word bool GENERATED ALWAYS AS ({expression}) STORED {more}", NAMES if "CHECK" not in more else WORDS)


BOTH = ["FOR VALUES IN (true)", "DEFAULT"]
OF_FORMAT_7 = [
    *table("checked", f"name text CHECK (name {WORD})", WORDS),
    *table("deals", "rate real, usual real", RATES), f"CREATE VIEW listed AS SELECT * FROM deals WHERE {LISTED}",
    f"CREATE INDEX ON deals (usual) WHERE {LISTED}",
    *table("names", "name text", NAMES), f"CREATE INDEX ON names ((name {WORD}))", f"CREATE VIEW words AS SELECT * FROM names WHERE name {WORD}",
    *table("defaults", "n int, is_word bool DEFAULT ('\u017f' ~* '[a-z]')", "VALUES (1)"),
    *generated("computed", f"name {WORD}"), *generated("bounded", f"name {WORD}", "CHECK (is_word)"),
    function("quoted"), *table("calls_quoted", "name text CHECK (quoted(name))", WORDS),
    function("below_column"), *generated("calls_in_column", "below_column(name)"),
    f"CREATE FUNCTION procedural(t text) RETURNS bool STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN t {WORD}; END $$",
    "CREATE FUNCTION with_default(b bool DEFAULT '\u017f' ~* '[a-z]') RETURNS bool LANGUAGE sql AS 'select b'"]
SCHEMA = [
    *OF_FORMAT_7,
    function("standard", f"RETURN t {WORD}"), *table("calls_standard", "name text CHECK (standard(name))", WORDS),
    "CREATE TABLE log (entry text)",
    "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.log VALUES (tg_table_name); RETURN new; END'",
    # The new rules find a duplicate here.
    *table("unique_rates", "rate real, usual real", "VALUES (1.1, 5), (1.1, 5)"), f"CREATE UNIQUE INDEX dubious ON unique_rates (usual) WHERE {LISTED}",
    *generated("watched", f"name {WORD}"), "CREATE VIEW of_watched AS TABLE watched", "CREATE INDEX ON watched (is_word)",
    "CREATE TRIGGER note AFTER UPDATE ON watched FOR EACH ROW EXECUTE FUNCTION note()",
    f"CREATE TABLE split (name text, is_word bool GENERATED ALWAYS AS (name {WORD}) STORED) PARTITION BY HASH (name)",
    *[f"CREATE TABLE split_{it} PARTITION OF split FOR VALUES WITH (MODULUS 2, REMAINDER {it})" for it in (0, 1)], f"INSERT INTO split {NAMES}",
    f"CREATE INDEX ON split ((name {WORD}))",
    *partitioned("moved", BOTH), "CREATE TRIGGER note BEFORE INSERT OR UPDATE OR DELETE ON moved FOR EACH ROW EXECUTE FUNCTION note()",
    "CREATE TRIGGER once AFTER UPDATE ON moved EXECUTE FUNCTION note()", "ALTER TABLE moved_1 DISABLE TRIGGER note",
    "ALTER TABLE moved ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY", "CREATE POLICY few ON moved USING (name = 'ann')",
    *partitioned("narrow", BOTH[:1], rows=WORDS),
    *partitioned("hashed", [f"FOR VALUES WITH (MODULUS 3, REMAINDER {it})" for it in range(3)], "HASH ((regexp_replace(name, '[a-z]', '', 'gi')))"),
    *partitioned("referenced", BOTH), "ALTER TABLE referenced_0 ADD UNIQUE (name)",
    *table("referring", "name text REFERENCES referenced_0 (name) ON DELETE CASCADE", WORDS),
    f"CREATE DOMAIN word AS text CHECK (VALUE {WORD})", *table("has_domain", "name word", WORDS),
    "CREATE DOMAIN small AS text CHECK (VALUE = lower(VALUE))", *table("has_collation", 'name small COLLATE "C"', "VALUES ('\u00c9mile')"),
    f"CREATE DOMAIN indexed AS text CHECK (VALUE {WORD})", *table("casts_in_index", "name text CHECK (name::indexed <> '')", WORDS),
    "CREATE INDEX ON casts_in_index ((name::indexed))",
    function("below_domain"), "CREATE DOMAIN plain AS text CHECK (below_domain(VALUE))", *table("has_plain", "name plain", "VALUES ('ann')"),
    *table("casts_in_check", "name text CHECK (name::plain <> '')", WORDS),
    "CREATE DOMAIN flag AS bool DEFAULT ('\u017f' ~* '[a-z]')", *table("flags", "n int, is_word flag", "VALUES (1)"),
    f"CREATE MATERIALIZED VIEW kept AS SELECT * FROM names WHERE name {WORD}", "CREATE MATERIALIZED VIEW above_view AS TABLE listed",
    "CREATE MATERIALIZED VIEW above_routine AS SELECT * FROM names WHERE procedural(name)",
    "CREATE MATERIALIZED VIEW above_kept AS SELECT count(*) FROM kept",
    *table("secured", "name text", NAMES), "ALTER TABLE secured ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
    f"CREATE POLICY words ON secured USING (name {WORD})",
    *table("triggering", "name text", NAMES), f"CREATE TRIGGER note AFTER INSERT ON triggering FOR EACH ROW WHEN (new.name {WORD}) EXECUTE FUNCTION note()",
    "CREATE TABLE hits (query tsquery) PARTITION BY LIST (query)", "CREATE TABLE jazz PARTITION OF hits FOR VALUES IN ('jazz')",
    "CREATE TABLE other_hits PARTITION OF hits DEFAULT", "INSERT INTO hits VALUES ('jazz'), ('jazz:A')",
    *table("searches", "query tsquery PRIMARY KEY", "VALUES ('jazz'), ('jazz:A')"), *table("alerts", "query tsquery REFERENCES searches", "VALUES ('jazz:A')"),
    # 0.4.1 renews these domains and this function, although old rows then cannot even be deleted.
    f"CREATE DOMAIN used AS text CHECK (VALUE {WORD})", *table("has_used", "name used", WORDS),
    *table("casts_in_column", "name text, copy text GENERATED ALWAYS AS (name::used) STORED", WORDS),
    function("below_indexed"), "CREATE DOMAIN deep AS text CHECK (below_indexed(VALUE))", *table("has_deep", "name deep", "VALUES ('ann')"),
    *table("casts_deeply", "name text", WORDS), "CREATE INDEX ON casts_deeply ((name::deep))"]

RELATIONS = "SELECT relname, relkind FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p', 'v', 'm') ORDER BY 1"


def contents(session):
    rows = {}
    for name, kind in session.rows(RELATIONS):
        place = "tableoid::regclass" if kind == "p" else "''"
        rows[name] = session.rows(f"SELECT {place} || ' ' || it::text FROM {name} it ORDER BY 1")
        assert isinstance(rows[name], list), session.complaint
    return rows


def answers(session):
    """What each function says of the doubtful name, and what each table makes of it."""
    said = {name: session(f"SELECT {name}('\u017fue')") for name, in session.rows("SELECT proname FROM pg_proc WHERE proargnames = '{t}'")}
    said["with_default"] = session("SELECT with_default()")
    for name, in session.rows("SELECT table_name FROM information_schema.columns WHERE table_schema = 'public' AND column_name = 'name'"):
        session.must("BEGIN")
        said[name] = session(f"INSERT INTO {name} AS it (name) VALUES ('\u017fue') RETURNING it::text"), session("SELECT count(*) FROM log")
        session.must("ROLLBACK")
    return said


def schema_of(url):
    dump = subprocess.check_output([POSTGRES / "pg_dump", "--schema-only", "--no-owner", "--no-privileges", url], text=True)
    # A marked body gains a line's end.
    return {line for line in dump.replace("\n$", "$").splitlines() if not line.startswith("\\")}


def fill(cluster, statements):
    session = Session(cluster.url)
    session.must("CREATE ROLE clerk", "GRANT CREATE ON SCHEMA public TO clerk", "SET ROLE clerk", *statements, "RESET ROLE")
    # The columns that no rules decide.
    tables = [name for name, kind in session.rows(RELATIONS) if kind in "rp" and not name[-1].isdigit()]
    first = {it: session(f"SELECT attname FROM pg_attribute WHERE attrelid = '{it}'::regclass AND attnum = 1") for it in tables}
    return {query: session.rows(query) for query in (f"SELECT {column}::text FROM {name} ORDER BY 1" for name, column in first.items())}


def judge(way, cluster, kept):
    session = Session(cluster.url)
    copy, errors = restored(cluster.url)
    own, copied = contents(session), contents(copy)
    expect(sorted(copied), sorted(own), what=f"{way}: the restored relations")
    said, repeated = answers(session), answers(copy)
    dump, second_dump = schema_of(cluster.url), schema_of(cluster.url.rsplit("/", 1)[0] + "/restored")
    expect_all((f"{way}: errors of the restore", errors, []),
               *[(f"{way}: {query}", session.rows(query), rows) for query, rows in kept.items()],
               *[(f"{way}: the restored rows of {name}", copied[name], rows) for name, rows in own.items()],
               *[(f"{way}: the restored answer of {name}", repeated[name], answer) for name, answer in said.items()],
               (f"{way}: how a second dump differs", dump ^ second_dump, set()),
               (f"{way}: a computed value", session("SELECT is_word FROM computed WHERE name = '\u017fam'"), False))
    if "moved" in own:
        triggers = "SELECT string_agg(tgrelid::regclass || ' ' || tgname, ', ') FROM pg_trigger WHERE tgenabled = 'D'"
        expect_all((f"{way}: a moved row", session("SELECT name FROM moved_1 WHERE name <> 'r2d2'"), "\u017fam"),
                   (f"{way}: the disabled triggers", session(triggers), "moved_1 note"),
                   (f"{way}: its row security", session("SELECT relforcerowsecurity FROM pg_class WHERE relname = 'moved'"), True),
                   (f"{way}: a refreshed view", session("SELECT count FROM above_kept"), 1))


def upgrade(cluster):
    """It may fail only for the unique index that has duplicates by the new rules."""
    assert cluster.healthy()
    done = cluster.do("upgrade")
    print(done.stdout, done.stderr)
    expect([line for line in done.stderr.splitlines()[1:] if "dubious" not in line], [], what="the other complaints of the upgrade")


def upgraded_and_restored(way, folder, kept):
    rig.BINARY = this
    with Cluster(folder / way) as new:
        upgrade(new)
        judge(way, new, kept)
    restore = ledgerline("restore", "--dir", folder / "copy", "--from", folder / f"{way}-archive")
    restore.check_returncode()
    with Cluster(folder / "copy", gateways=None, journals=None, subscribers=None, checkers=None) as new:
        assert new.healthy()
        judge(f"{way}, restored", new, kept)
    shutil.rmtree(folder / "copy")


this = rig.BINARY
with scratch() as folder:
    for way, binary, statements in (("0.4.0", "LEDGERLINE_0_4_0", SCHEMA), ("0.4.1", "LEDGERLINE_0_4_0", SCHEMA),
                                    ("format-7", "LEDGERLINE_PREVIOUS", OF_FORMAT_7)):
        rig.BINARY = os.environ[binary]
        with Cluster(folder / way) as old:
            kept = fill(old, statements)
            if way != "0.4.1":
                old.do("backup", "--to", folder / f"{way}-archive").check_returncode()
        if way == "0.4.1":
            rig.BINARY = os.environ["LEDGERLINE_0_4_1"]
            with Cluster(folder / way) as between:
                upgrade(between)
                between.do("backup", "--to", folder / f"{way}-archive").check_returncode()
        upgraded_and_restored(way, folder, kept)

"""S5: an import refuses routines that work in the target, among them every trigger that passes a field of NEW to `pg_notify`.

Seen on a87005ed. Where the check could not bind a statement, it tried each function without arguments, and took that refusal for the
call's. It also bound all branches of a shared trigger's function with each table's types.
"""
from rig import Session, cluster, expect, expect_all, ledgerline, postgres

TABLES = {"words": ("text", "'A'"), "numbers": ("int", "-1")}
SHARED = {
    "by_if": "IF TG_TABLE_NAME = 'words' AND NEW.v IS NOT NULL THEN NEW.v := lower(NEW.v); ELSIF TG_RELNAME <> 'words' THEN NEW.v := abs(NEW.v); END IF;",
    "by_case": "CASE TG_ARGV[0] WHEN 'text' THEN NEW.v := repeat(NEW.v, 2); ELSE NEW.v := NEW.v * 2; END CASE;",
    "by_return": "IF pg_typeof(NEW.v) = 'text'::regtype THEN NEW.v := initcap(NEW.v); RETURN NEW; END IF; NEW.v := abs(NEW.v) + 1;",
    "notifies": "PERFORM pg_notify('changes', jsonb_strip_nulls(to_jsonb(NEW))::text), pg_advisory_xact_lock(length(NEW.v::text));",
}
ON_CALLERS_TABLE = """
    CREATE FUNCTION json_twice(n int) RETURNS int LANGUAGE sql AS 'SELECT 2 * n';
    CREATE FUNCTION report() RETURNS float LANGUAGE plpgsql AS $$ BEGIN
      PERFORM rank() OVER (ORDER BY n), regexp_replace(n::text, '1', '2'), json_twice(n), pg_notify('a', n::text) FROM callers;
      PERFORM FROM callers, json_to_record('{}') AS r (a int);
      EXECUTE format('SELECT jsonb_build_array(n), jsonb_typeof(to_jsonb(n)) FROM %I', 'callers');
      RETURN (SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY n) FROM callers);
    END $$"""
# Only the trigger on `numbers` can reach the refusal, and only by its second event.
UNSOUND = """
    CREATE FUNCTION roman() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
      IF TG_TABLE_NAME = 'numbers' AND TG_OP = 'UPDATE' THEN PERFORM to_char(NEW.v, 'RN'); END IF; RETURN NEW; END $$;
    CREATE TRIGGER roman BEFORE INSERT OR UPDATE ON numbers FOR EACH ROW EXECUTE FUNCTION roman();
    CREATE TRIGGER roman BEFORE INSERT OR UPDATE ON words FOR EACH ROW EXECUTE FUNCTION roman()"""
ACCUSED = """SELECT it ->> 'object', it ->> 'part' FROM jsonb_array_elements(ledgerline_check_schema()) it
              WHERE it ->> 'part' IN ('by_if', 'by_case', 'notifies', 'roman')"""

with postgres() as p, cluster() as c:
    source = Session(p.url)
    source.must(ON_CALLERS_TABLE, *(f"CREATE TABLE {table} (v {kind})" for table, (kind, _) in TABLES.items()))
    for name, body in (*SHARED.items(), ("unattached", SHARED["notifies"])):
        source.must(f"CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body} RETURN NEW; END $$")
    source.must(*(f"CREATE TRIGGER {name} BEFORE INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION {name}('{kind}')"
                  for name in SHARED for table, (kind, _) in TABLES.items()))
    done = ledgerline("import", "--from", p.url, "--to", c.url)
    expect(done.returncode, 0, what=done.stdout + done.stderr)

    target = Session(c.url)
    uses = [f"INSERT INTO {table} VALUES ({value}) RETURNING v" for table, (_, value) in TABLES.items()]
    uses.append("CREATE TEMP TABLE callers AS SELECT 1 AS n; SELECT report()")
    target.must(UNSOUND)
    expect_all(("the routines' answers", [target(use) for use in uses], ["Aa", 3, 1.0]),
               ("the accused triggers", target.rows(ACCUSED), [("public.numbers", "roman")]))

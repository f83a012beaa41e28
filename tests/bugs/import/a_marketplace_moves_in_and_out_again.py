"""S5: a marketplace's schema, with partitions, policies, exclusion constraints and roles, is refused by `import` or lost from a dump."""
import subprocess
from pathlib import Path

from rig import POSTGRES, Session, cluster, expect, ledgerline, postgres

WHOLE = Path(__file__).parents[2] / "marketplace/whole"


def psql(url, text):
    done = subprocess.run([POSTGRES / "psql", "-qX", "-v", "ON_ERROR_STOP=1", url], input=text, capture_output=True, text=True)
    expect(done.returncode, 0, what=f"the exit code of psql, after {done.stderr[-400:]}")


def dump(url, *options):
    return subprocess.run([POSTGRES / "pg_dump", *options, url], stdout=subprocess.PIPE, text=True, check=True).stdout


def outline(url):
    session = Session(url)
    return [session.rows(f"{query} ORDER BY 1, 2") for query in [
        "SELECT oid::regclass::text, relkind::text, relrowsecurity, ARRAY(SELECT unnest(relacl)::text ORDER BY 1), pg_get_expr(relpartbound, oid)"
        " FROM pg_class WHERE oid > 16383 AND relkind IN ('r', 'p', 'v', 'm')",
        "SELECT conrelid::regclass::text, conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE oid > 16383 AND contype <> 'c'",
        "SELECT schemaname, indexdef FROM pg_indexes WHERE schemaname <> 'pg_catalog'",
        "SELECT tgname, pg_get_triggerdef(oid) FROM pg_trigger WHERE NOT tgisinternal",
        "SELECT tablename, policyname, roles::text, qual FROM pg_policies",
        "SELECT attrelid::regclass::text, attname, attacl::text FROM pg_attribute WHERE attrelid > 16383 AND attacl IS NOT NULL"]]


with postgres() as source, cluster() as target:
    psql(source.url, (WHOLE / "schema.sql").read_text() + (WHOLE / "seed.sql").read_text())
    moved = ledgerline("import", "--from", source.url, "--to", target.url)
    expect(moved.returncode, 0, what=f"the exit code of the import, after {moved.stdout + moved.stderr}")
    psql(target.url, (WHOLE / "checks.sql").read_text())

    Session(source.url).must("CREATE DATABASE back")
    back = source.url.rsplit("/", 1)[0] + "/back"
    psql(back, dump(target.url).replace(" TO ledgerline;", " TO postgres;").replace(" ROLE ledgerline ", " ROLE postgres "))
    psql(back, (WHOLE / "checks.sql").read_text())
    for old, new in zip(outline(source.url), outline(back), strict=True):
        expect([row for row in old + new if row not in old or row not in new], [], what="what only one of the source and its copy has")

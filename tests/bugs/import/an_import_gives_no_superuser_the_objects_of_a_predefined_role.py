"""S3: what a predefined role owns goes to the target's superuser if the target lacks that role, so its views and routines get that one's rights."""
from _roles import *

with postgres() as old, cluster(gateways=1) as new:
    Session(old.url).must("CREATE USER app", "CREATE TABLE cards (number text PRIMARY KEY)", "INSERT INTO cards VALUES ('hidden')",
                          "CREATE VIEW numbers AS TABLE cards", "CREATE MATERIALIZED VIEW runner AS SELECT current_user::text",
                          "CREATE FUNCTION peek() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'TABLE public.cards'",
                          *(f"ALTER {it} OWNER TO pg_read_all_settings" for it in ("TABLE numbers", "TABLE runner", "FUNCTION peek")),
                          "GRANT SELECT ON numbers, runner TO app")
    done = ledgerline("import", "--from", old.url, "--to", new.url, "--skip-unsupported")
    assert done.returncode == 0, done.stderr
    app = log_in(new.url, "app")
    expect_all(("the view", app("TABLE numbers"), "42501"), ("the function", app("SELECT peek()"), "42501"),
               ("who filled the view", app("TABLE runner"), "imported_pg_read_all_settings"),
               ("whether the report says so", "imported_pg_read_all_settings" in done.stdout, True))

"""S3: An open transaction goes on reading rows through a view or a routine that no longer gives them.

Promise: D82.
Cause: only grants, policies and the options of views were compared between the snapshot's catalog and the newest.
Control: the last cases take nothing away, and must fail nobody. With ON_POSTGRES=1 all hold but the three that change `card` itself.
"""
from _roles import *

SCHEMA = """DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; SET search_path = s; GRANT USAGE ON SCHEMA s TO PUBLIC;
    CREATE TABLE cards AS SELECT 'hidden' AS number; CREATE TABLE guarded AS TABLE cards;
    CREATE FUNCTION is_open() RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT true';
    CREATE FUNCTION may_read() RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN s.IS_OPEN(); END';
    CREATE FUNCTION fetch_card() RETURNS text LANGUAGE sql AS 'SELECT number FROM s.cards';
    CREATE FUNCTION card() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT s.fetch_card()';
    CREATE FUNCTION plain_word() RETURNS text LANGUAGE sql AS $$SELECT 'hidden'$$;
    CREATE VIEW below AS TABLE cards; CREATE VIEW above AS TABLE below; CREATE VIEW asking AS SELECT * FROM cards WHERE is_open();
    CREATE MATERIALIZED VIEW copied AS TABLE cards;
    ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON guarded USING (may_read());
    CREATE POLICY shut ON guarded AS RESTRICTIVE TO suspended USING (false);
    GRANT SELECT ON above, asking, copied, guarded TO partner; REVOKE suspended FROM partners"""
CLOSE = "CREATE OR REPLACE FUNCTION is_open() RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT false'"
LOSSES = [("DROP VIEW above", "TABLE above"),
          ("CREATE OR REPLACE VIEW above AS TABLE below LIMIT 0", "TABLE above"),
          ("CREATE OR REPLACE VIEW below AS SELECT * FROM cards WHERE false", "TABLE above"),
          ("ALTER VIEW below OWNER TO suspended", "TABLE above"),
          ("DROP MATERIALIZED VIEW copied", "TABLE copied"),
          (CLOSE, "TABLE asking"), (CLOSE, "TABLE guarded"),
          ("DROP FUNCTION card", "SELECT card()"), ("DROP FUNCTION fetch_card", "SELECT card()"),
          ("ALTER FUNCTION card OWNER TO suspended", "SELECT card()"),
          ("CREATE OR REPLACE FUNCTION card() RETURNS text SECURITY DEFINER RETURN ''", "SELECT card()"),
          ("GRANT suspended TO partners", "TABLE guarded")]
HARMLESS = [("COMMENT ON VIEW above IS 'for partners'", "TABLE above"), ("DROP VIEW asking", "TABLE above"),
            ("CREATE OR REPLACE VIEW asking AS SELECT * FROM cards WHERE is_open()", "TABLE asking"),
            ("GRANT pg_monitor TO partner", "TABLE guarded"),
            ("CREATE OR REPLACE FUNCTION plain_word() RETURNS text RETURN 'hidden'; DROP VIEW asking", "SELECT plain_word()")]

with server() as it:
    admin = Session(it.url)
    admin.must("CREATE ROLE suspended", "CREATE ROLE partners", "CREATE USER partner IN ROLE partners")
    partner = log_in(it.url, "partner", options="-c search_path=s")

    def is_shown(change, query):
        admin.must(SCHEMA)
        assert partner(query) == "hidden", query
        partner.must("BEGIN", "SELECT count(*) FROM pg_class")
        admin.must(change)
        answer = partner(query)
        partner.must("ROLLBACK")
        return answer == "hidden"

    def cases():
        return [(f"{query} after {change}", is_shown(change, query), (change, query) in HARMLESS) for change, query in LOSSES + HARMLESS]

    expect_all(*cases())
    admin.must(f"ALTER DATABASE {admin('SELECT current_database()')} SET ledgerline.read_committed = 'postgresql'")
    partner = log_in(it.url, "partner", options="-c search_path=s")
    expect_all(*cases())

"""S2: the catalogs give no limits for an identity column, list its sequence, lack `pg_sequences.last_value`, misname indexes, and show discarded tables.

Observed at 4ffff453, in PostgreSQL's regression scripts. An identity's sequence could also be taken from its column.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE fans (id int GENERATED ALWAYS AS IDENTITY (START 5 INCREMENT 2 MAXVALUE 99 CYCLE), n serial, a text, b text)",
             "CREATE SEQUENCE spare OWNED BY fans.id", "INSERT INTO fans DEFAULT VALUES", "INSERT INTO fans DEFAULT VALUES",
             "CREATE INDEX ON fans (lower(a), lower(b), (a || b), (b || a))", "CREATE ROLE stranger")
    last_values = "SELECT array_agg(last_value ORDER BY sequencename) FROM pg_sequences"
    expect_all(*((text, one(text), wanted) for text, wanted in [
        ("SELECT array_agg(concat_ws(' ', identity_start, identity_increment, identity_minimum, identity_maximum, identity_cycle) ORDER BY column_name)"
         " FROM information_schema.columns WHERE table_name = 'fans' AND column_name IN ('id', 'n')", ["5 2 1 99 YES", "NO"]),
        ("SELECT array_agg(sequence_name::text ORDER BY sequence_name) FROM information_schema.sequences", ["fans_n_seq", "spare"]),
        (last_values, [7, 2, None]),
        (f"BEGIN; CREATE SEQUENCE unborn; SELECT nextval('unborn'); ALTER SEQUENCE fans_n_seq RESTART; {last_values}", [7, None, None, 1]),
        ("ROLLBACK", -1),
        (f"SET ROLE stranger; {last_values}", [None, None, None]),
        ("RESET ROLE", -1),
        ("ALTER SEQUENCE fans_id_seq OWNED BY NONE", "0A000"),
        ("ALTER SEQUENCE spare OWNED BY NONE", -1),
        ("SELECT indexname FROM pg_indexes WHERE tablename = 'fans'", "fans_lower_lower1_expr_expr1_idx"),
        ("SELECT array_agg(attname::text ORDER BY attnum) FROM pg_attribute JOIN pg_index ON indexrelid = attrelid WHERE indrelid = 'fans'::regclass",
         ["lower", "lower1", "expr", "expr1"]),
        ("CREATE VIEW v AS TABLE fans; SELECT is_trigger_updatable FROM information_schema.views WHERE table_name = 'v'", "NO"),
        ("CREATE TEMP TABLE brief (id serial PRIMARY KEY)", -1),
        ("BEGIN; DISCARD TEMP; SELECT count(*) FROM pg_class WHERE relname LIKE 'brief%'", 0),
        ("ROLLBACK; SELECT count(*) FROM pg_class WHERE relname LIKE 'brief%'", 3),
        ("DISCARD ALL", -1),
        ("SELECT count(*) FROM pg_tables WHERE tablename = 'brief'", 0),
    ]))

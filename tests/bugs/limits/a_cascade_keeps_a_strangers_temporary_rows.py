"""S5: a write of a temporary table failed another's cascade that took its primary key, whether it came before the cascade or after.

Seen on eaac8eb4. Every kind of write must take its turn, and none that was acknowledged may be lost.
"""
from rig import *
from _roles import *

KEYS = {
    "an enum": ("CREATE TYPE mood AS ENUM ('calm')", "m mood DEFAULT 'calm'", "DROP TYPE mood CASCADE"),
    "a domain": ("CREATE DOMAIN mood AS text", "m mood DEFAULT 'calm'", "DROP DOMAIN mood CASCADE"),
    "a generated column": ("CREATE FUNCTION mood(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'",
                           "m int GENERATED ALWAYS AS (mood(n)) STORED", "DROP FUNCTION mood CASCADE"),
}
# Each with the sum that it leaves.
WRITES = {
    "INSERT INTO bait (n) VALUES (2)": 3,
    "UPDATE bait SET n = 5": 5,
    "UPDATE bait SET counter = counter + 1": 2,
    "DELETE FROM bait": None,
    "MERGE INTO bait USING (SELECT 2 k) s ON n = k WHEN NOT MATCHED THEN INSERT (n) VALUES (k)": 3,
    "DO $$ BEGIN INSERT INTO bait (n) VALUES (2); END $$": 3,
    "COPY": 3,
}


def write(text):
    if text != "COPY":
        return eve(text)
    try:
        with eve.connection.cursor().copy("COPY bait (n) FROM STDIN") as copy:
            copy.write("2\n")
    except psycopg.Error as error:
        return error.sqlstate


def outcome(create, column, drop, text, moment):
    admin.must(create)
    eve.must(f"CREATE TEMP TABLE bait (n int, counter int DEFAULT 0, {column}, PRIMARY KEY (n, m))", "INSERT INTO bait (n) VALUES (1)")
    admin.must("BEGIN", "SELECT 1")
    if moment == "after":
        admin.must(drop)
        writing = meanwhile(write, text)
        time.sleep(0.1)
    else:
        eve.must("BEGIN")
        writing = meanwhile(write, text)
        writing.result(20)
        dropping = admin.waiting(drop, 0.1)
        eve.must("COMMIT")
        expect(dropping.result(20), -1, what=f"the cascade behind {text}")
    committed = admin("COMMIT")
    expect(isinstance(writing.result(20), str), False, what=f"whether {text} failed ({eve.complaint})")
    total = eve("SELECT sum(n + counter) FROM bait")
    eve.must("DROP TABLE bait")
    admin(drop)
    return committed, total


with server() as s:
    admin = Session(s.url)
    admin.must("CREATE USER eve")
    eve = log_in(s.url, "eve")
    cases = [(key, text) for key in KEYS for text in (WRITES if key == "an enum" else list(WRITES)[:1])]
    expect_all(*((f"{text} {moment} the drop of {key}", outcome(*KEYS[key], text, moment), (-1, WRITES[text]))
                 for key, text in cases for moment in ("before", "after")))

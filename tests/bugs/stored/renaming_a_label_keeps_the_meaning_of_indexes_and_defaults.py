"""S1: ALTER TYPE … RENAME VALUE overlooks labels in some literals, so a unique index admits duplicates, or its table cannot be read.

Stored SQL is bound afresh at each use, so ddl/object.rs `alter_enum` refuses to rename a label that it names. But the test,
difference.rs `may_name_label`, is a search of the text. It misses an array's element that has a quote or a comma, and a field of
a composite literal, and nothing is bound again to find out. The text then names a label that is gone, and every statement on the table
fails, or, once the name is used again, it means another label than the old rows were indexed and checked by.
Fix: have the binder report the labels that stored text uses, as it does for times, and respell them or refuse. A refusal passes.
"""
# Expected to fail until its bug is fixed.
from rig import *


def rename(ask, enum, old, new):
    answer = ask(f"ALTER TYPE {enum} RENAME VALUE '{old}' TO '{new}'")
    expect(answer, -1, "0A000", what="the renaming")
    return answer == -1


with server() as s:
    ask, cases = Session(s.url), []
    ask.must("CREATE TYPE state AS ENUM ('open', 'won''t fix', 'done')", "CREATE TABLE tickets (id int PRIMARY KEY, title text, state state)",
             "CREATE UNIQUE INDEX ON tickets (title) WHERE state = ANY ('{\"won''t fix\"}')", "INSERT INTO tickets VALUES (1, 'a', 'won''t fix')")
    if rename(ask, "state", "won''t fix", "rejected"):
        cases.append(("reading the table", ask("SELECT count(*) FROM tickets"), 1))
        ask.must("ALTER TYPE state ADD VALUE 'won''t fix'")
        cases.append(("a second rejected ticket of one title", ask("INSERT INTO tickets VALUES (2, 'a', 'rejected')"), "23505"))

    ask.must("CREATE TYPE unit AS ENUM ('pound', 'ounce')", "CREATE TYPE weight AS (amount int, unit unit)",
             "CREATE TABLE parcels (id int PRIMARY KEY, weight weight DEFAULT '(1,pound)')")
    if rename(ask, "unit", "pound", "troy pound"):
        ask.must("ALTER TYPE unit ADD VALUE 'pound'")
        cases.append(("the default's unit", ask("INSERT INTO parcels VALUES (1) RETURNING (weight).unit::text"), "troy pound"))
    expect_all(*cases)

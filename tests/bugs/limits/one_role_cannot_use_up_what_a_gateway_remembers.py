"""S4: one role fills tables that a gateway keeps for ever, and until it is restarted other roles' statements fail with 54000.

`sql_state` (crates/sql/executor/src/execute/routine/exception.rs) keeps 10,000 SQLSTATEs for each thread, and `Collation::intern`
(crates/sql/types/src/collation.rs) 16,384 collations for the process. Both then refuse any new one, whoever asks. An application that tells its own
errors by their codes gets 54000 instead. Nothing is written here, so this differs from no_role_can_make_the_catalog_unreadable.py.

Fix: let an error own its five bytes, and intern collations by their rules, or count references.
"""
# Expected to fail until its bug is fixed.
import string

from rig import *
from _roles import *

LANGUAGES = "de en fr es it nl pt da fi pl cs hu ro tr el ru uk bg hr sk sl et lv lt nb is".split()
NAMES = [f"{language}-{a}{b}-x-icu" for language in LANGUAGES for a in string.ascii_uppercase for b in string.ascii_uppercase]

with cluster(gateways=1) as c:
    session = Session(c.url)
    # One session plays both parts, so that both are on one thread.
    session.must("CREATE USER eve", "CREATE USER shop", "SET SESSION AUTHORIZATION eve")
    session("""DO $$ BEGIN FOR code IN 10000..20100 LOOP
                 BEGIN RAISE EXCEPTION USING ERRCODE = code::text; EXCEPTION WHEN OTHERS THEN NULL; END;
               END LOOP; END $$""")
    for first in range(0, len(NAMES), 500):
        session("SELECT " + ", ".join(f"'a' COLLATE \"{name}\"" for name in NAMES[first:first + 500]))
    session.must("SET SESSION AUTHORIZATION shop")
    expect_all(
        ("the shop's own error", session("DO $$ BEGIN RAISE EXCEPTION 'sold out' USING ERRCODE = 'TK001'; END $$"), "TK001"),
        ("the shop's Swedish order", session("SELECT 'z' < 'ä' COLLATE \"sv-x-icu\""), True),
    )

"""S2: a portal that was bound under row security has all rows after `RESET ROLE`. A bound write goes to another table that has since taken its table's name.

Promise D50. These are variants of a_portal_keeps_the_tables_that_it_was_bound_to.py: the plan is made at the Execute, for the role and the names of that moment.
It shows every time, on 0.4.0 too. It holds with ON_POSTGRES=1. For a name that has been taken, a refusal with 0A000 holds too.
"""
from _pipelines import Wire, bind, execute
from rig import *


def run(*texts):
    return [message for text in texts for message in (bind(text), execute())]


def told(role, text, *between):
    """What `text` is told, if it is bound by `role`. The north may see one fan, the south two, and the owner all three."""
    wire = Wire(s.url)
    wire.ask(*run("BEGIN", f"SET ROLE {role}"), bind(text, "early"), *run(*between))
    answer = wire.ask(execute("early"))
    wire.ask(*run("ROLLBACK"))
    return answer[0]


UPDATE, LOCK = "UPDATE fans SET id = id", "SELECT FROM fans FOR UPDATE"
SWAP = "ALTER TABLE fans RENAME TO old", "CREATE TABLE fans (id int)"

with server() as s:
    Session(s.url).must("CREATE ROLE north; CREATE ROLE south; CREATE ROLE stranger", "CREATE TABLE fans AS SELECT generate_series(1, 3) id",
                        "CREATE TABLE parted (id int) PARTITION BY LIST (id)", "CREATE TABLE part PARTITION OF parted DEFAULT", "INSERT INTO parted TABLE fans",
                        *[f"""ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; CREATE POLICY one ON {table} TO north USING (id = 1);
                              CREATE POLICY two ON {table} TO south USING (id > 1)""" for table in ("fans", "parted")],
                        "CREATE VIEW owners AS TABLE fans", "GRANT ALL ON fans, parted, owners TO north, south")
    expect_all(("RESET ROLE", told("north", "TABLE fans", "RESET ROLE"), "SELECT 1"),
               ("another role", told("north", "TABLE fans", "SET ROLE south"), "SELECT 1"),
               ("a lesser role", told("NONE", "TABLE fans", "SET ROLE south"), "SELECT 3"),
               ("partitions", told("north", "TABLE parted", "RESET ROLE"), "SELECT 1"),
               ("a view", told("north", "TABLE owners", "RESET ROLE"), "SELECT 3"),
               ("a write between", told("north", "TABLE fans", "RESET ROLE", UPDATE), "SELECT 1"),
               ("a write", told("north", UPDATE, "RESET ROLE"), "UPDATE 1"),
               ("a write with no right", told("north", UPDATE, "SET ROLE stranger"), "42501"),
               ("current_user", told("north", "SELECT FROM fans WHERE current_user = 'south'", "SET ROLE south"), "SELECT 1"),
               ("a rename", told("NONE", UPDATE, *SWAP), "UPDATE 3", "0A000"),
               ("a temporary table", told("NONE", UPDATE, "CREATE TEMP TABLE fans (id int)"), "UPDATE 3", "0A000"),
               ("a temporary copy", told("NONE", UPDATE, "CREATE TEMP TABLE fans AS SELECT 1 id"), "UPDATE 3", "0A000"),
               ("SELECT INTO", told("NONE", UPDATE, "SELECT 1 id INTO TEMP fans"), "UPDATE 3", "0A000"),
               ("a lock", told("NONE", LOCK, "CREATE TEMP TABLE fans (id int)"), "SELECT 3", "0A000"),
               ("another table", told("NONE", UPDATE, "CREATE TEMP TABLE other (id int)"), "UPDATE 3"),
               ("an index", told("NONE", UPDATE, "CREATE INDEX ON fans (id)"), "UPDATE 3"),
               ("a truncation", told("NONE", "INSERT INTO fans VALUES (4)", "TRUNCATE fans"), "INSERT 0 1"),
               ("a partition", told("NONE", "DELETE FROM parted", "CREATE TABLE more PARTITION OF parted FOR VALUES IN (9)"), "DELETE 3"))

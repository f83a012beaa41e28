"""S2: a bound portal follows a later search path if it is started by a FETCH or before a write, or if `set_config` or `SET ROLE` changes the path.

Promise D50. These are variants of a_portal_keeps_the_tables_that_it_was_bound_to.py. The session, and the portal's routines, must have the new path.
It holds with ON_POSTGRES=1.
"""
from _pipelines import Wire, bind, execute
from rig import *


def run(*texts):
    return [message for text in texts for message in (bind(text), execute())]


def counted(text, *between, start=None):
    """The tag of `text`, and then that of the same text when it is bound anew. The north has one row, and the south two."""
    wire = Wire(s.url)
    wire.ask(*run("BEGIN", "SET LOCAL ROLE north"), bind(text, "early"), *run(*between))
    told = wire.ask(*start or [execute("early")], *run(text))
    wire.ask(*run("ROLLBACK"))
    return told


MOVE = "SET LOCAL search_path = south"

with server() as s:
    a = Session(s.url)
    for tenant, rows in ("north", 1), ("south", 2):
        a.must(f"CREATE ROLE {tenant} SUPERUSER", f"CREATE SCHEMA {tenant}", f"CREATE TABLE {tenant}.fans AS SELECT generate_series(1, {rows}) id")
    a.must("CREATE TABLE public.notes (id int)",
           "CREATE FUNCTION public.ids() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY TABLE fans; END'")
    expect_all(("set_config", counted("TABLE fans", "SELECT set_config('search_path', 'south', true)"), ["SELECT 1", "SELECT 2"]),
               ("SET ROLE", counted("DELETE FROM fans", "SET LOCAL ROLE south"), ["DELETE 1", "DELETE 2"]),
               ("a write", counted("TABLE fans", MOVE, "INSERT INTO public.notes VALUES (1)"), ["SELECT 1", "SELECT 2"]),
               ("a lock", counted("SELECT FROM fans FOR UPDATE", MOVE, "INSERT INTO public.notes VALUES (1)"), ["SELECT 1", "SELECT 2"]),
               ("FETCH", counted("TABLE fans", MOVE, start=run("MOVE ALL FROM early")), ["MOVE 1", "SELECT 2"]),
               ("a routine", counted("SELECT FROM fans, public.ids()", MOVE), ["SELECT 2", "SELECT 4"]))

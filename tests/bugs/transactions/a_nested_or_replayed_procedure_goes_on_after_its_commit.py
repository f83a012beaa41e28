"""S5: a procedure that sets the search path or the role and commits still stops half done, if a routine has called it or its pipeline is run again.

The client gets 42883 or 42501, and the first part stays committed. 0.4.0 has the bug too: 69e2666d mended only the client's own CALL.
Promises: D298 and D50, and D90 for the pipeline.
Cause: only the outermost plan is kept in `Part`. A routine's CALL is bound again on the way back to the suspended frames, and a replay
plans its first step by name in `plan_and_run` before `query_with_routines` takes `first_part`.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1.
"""
from _pipelines import *

DONE = "SELECT array_agg(part ORDER BY part) FROM public.done"


def define(a, before, after="NULL"):
    a.must("DELETE FROM done", f"""CREATE OR REPLACE PROCEDURE job() LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO public.done VALUES (1); {before}; COMMIT; {after}; INSERT INTO public.done VALUES (2); END $$""",
           "REVOKE ALL ON PROCEDURE job FROM PUBLIC")


with server() as s:
    a, cases = Session(s.url), []
    a.must("CREATE TABLE done (part int)", "CREATE SCHEMA tenant", "CREATE ROLE worker", "GRANT ALL ON done TO worker")
    for setting in "SET search_path = tenant", "SET ROLE worker":
        define(a, setting)
        cases.append((f"a nested call with {setting}", (Session(s.url)("DO 'BEGIN CALL job(); END'"), a(DONE)), (-1, [1, 2])))
    define(a, "SET search_path = tenant", "SET search_path = public")
    told, _ = beside_rival(s, *(bind(text) + execute() for text in ("CALL job()", NOTE, FREE)))
    cases.append(("a pipeline that meets a rival", (told[-1], a(DONE)), ("UPDATE 1", [1, 2])))
    expect_all(*cases)

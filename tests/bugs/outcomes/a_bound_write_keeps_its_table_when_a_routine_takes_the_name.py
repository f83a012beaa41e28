"""S2: if a routine makes a temporary table between a write's Bind and its Execute, with the name of the write's table, the write goes to the temporary one.

Promise D50. This is a variant of a_portal_keeps_the_policies_and_tables_of_its_bind.py.
It shows every time, on 0.4.0 too. It holds with ON_POSTGRES=1. A refusal with 0A000 holds too.
"""
from _pipelines import Wire, bind, execute
from rig import *

with server() as s:
    Session(s.url).must("CREATE TABLE fans AS SELECT 1 id")
    told = Wire(s.url).ask(bind("DELETE FROM fans", "early"), bind("DO 'BEGIN CREATE TEMP TABLE fans (id int); END'"), execute(), execute("early"))
    expect(told, ["DO", "DELETE 1"], ["DO", "0A000"])

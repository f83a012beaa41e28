"""S5: a `"char"` beyond ASCII is refused, although the catalogs give one for the first letter of such a name.

This describes commit 088d0b04.
"""
from rig import *

with server() as it:
    session = Session(it.url)
    session.must('CREATE TABLE letters (c "char" PRIMARY KEY)')
    expect(session(r"INSERT INTO letters VALUES ('é'), ('\200'), ('\172'), ('\'), ('')"), 5, what="the insert")
    wanted = ["", "\\", "z", r"\200", r"\303"]
    expect_all(*((form, [row[0] for row in session.rows(f"SELECT {form} AS shown FROM letters ORDER BY c")], wanted)
                 for form in ["c", "c::text", "c::varchar", "concat(c)", "to_json(c) #>> '{}'", "to_jsonb(c) #>> '{}'", "(ARRAY[c]::text[])[1]", '(ARRAY[c]::text::"char"[])[1]']),
               ("a name's first letter", session("SELECT ('été'::name)[0]"), r"\303"))

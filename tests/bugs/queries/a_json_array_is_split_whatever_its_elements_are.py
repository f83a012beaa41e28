r"""S5: `json_array_elements` and `json_array_length` fail on an element with `\u0000`, which PostgreSQL passes over.

Seen on 255b9289.
"""
from rig import *

ELEMENTS = [r'"\u0000"', r'{"a\u0000": "\ud83d"}', "1e1000000", r'[ "\"]" ]']
ARRAY = f" [{' , '.join(ELEMENTS)}] "

with server() as s:
    a = Session(s.url)
    expect_all(("the elements", a.rows("SELECT json_array_elements(%s)::text", [ARRAY]), [(it,) for it in ELEMENTS]),
               ("their number", a("SELECT json_array_length(%s)", [ARRAY]), len(ELEMENTS)),
               ("as text", a("SELECT json_array_elements_text(%s)", [ARRAY]), "22P05"),
               ("of an object", a("SELECT json_array_length('{}')"), "22023"))

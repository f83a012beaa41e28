"""S5: `json_array_elements_text` fails with 22003 on a number that is too large for `numeric`. PostgreSQL returns it as written.

Seen on 3d2ff08b. The parser that decodes an array's strings also converts its numbers.
"""
from rig import *

with server() as s:
    expect(Session(s.url)("SELECT json_array_elements_text('[1e1000000]')"), "1e1000000")

"""S2: the type json rejects half of a surrogate pair, and a number too large for numeric. PostgreSQL keeps both as they are written.

Seen on 18dfe327. A table that has such a value could not be moved in.
"""
from rig import *

GOOD = [r'"\ud83d"', r'{"\udc00": ["a\ud83db", 1]}', "1e1000000", r'["\u0000" , "\\", "\""]']
BAD = [r'"\ud8"', r'"\x"', '"a', '"a\nb"', '{1: 2}', '{"a" 1}', '"a" "b"', '["a""b"]', "1e", "01"]

with server() as s:
    a = Session(s.url)
    expect_all(*((text, a("SELECT %s::json::text", [text]), text) for text in GOOD),
               *((text, a("SELECT %s::json::text", [text]), "22P02") for text in BAD),
               *((f"{text} as jsonb", a("SELECT %s::json::jsonb", [text]), "22P02", "22P05", "22003") for text in GOOD))

"""S2: A regular expression that ignores case went by Unicode's folding, so `'ISPARTA' ~* 'ısparta'` was false, and `[a-z]` matched `ſ`.

Promise: D50. 0.4.0 has it too. Control: it holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

CASES = [
    ("'ISPARTA' ~* 'ısparta'", True),
    ("'izmir' ~* 'İZMİR'", True),
    ("'ſ' ~* '^[a-z]$'", False),
    ("'ς' ~* 'σ'", False),
    ("'ǅ' ~* 'ǅ'", False),
    ("'É' ~* '[à-ÿ]'", True),
    ("regexp_like('I', 'ı', 'i')", True),
    ("'I' ~ '(?i)ı'", True),
    ('\'"I"\'::jsonb @? \'$ ? (@ like_regex "ı" flag "i")\'', True),
]

with server() as s:
    session = Session(s.url)
    expect_all(*[(test, session(f"SELECT {test}"), wanted) for test, wanted in CASES])

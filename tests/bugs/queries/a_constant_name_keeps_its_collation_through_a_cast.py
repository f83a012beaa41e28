"""S2: with an ICU locale, a `name` loses the collation C when it is cast to text, or its case is changed or ignored.

Promise: D50. No fault. 0.4.0 has the bug too. It is what 898658e9 left. The cause was not traced.
Seen 3 of 3 on 2944c5fe. It holds with ON_POSTGRES=1.
"""
from rig import Session, expect_all, server

with server(gateways=1) as c:
    Session(c.url).must("CREATE DATABASE english TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en'")
    s = Session(c.url, dbname="english")
    s.must("CREATE TABLE words (word text PRIMARY KEY)", "INSERT INTO words VALUES ('a')")
    wanted = {"SELECT count(*) FROM words WHERE word < 'B'::name::text": 0, "SELECT upper('é'::name)": "é", "SELECT 'É'::name ILIKE 'é'": False}
    expect_all(*[(text, s(text), answer) for text, answer in wanted.items()])

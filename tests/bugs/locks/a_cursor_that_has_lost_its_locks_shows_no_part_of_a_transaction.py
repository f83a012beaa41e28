"""S2: At PostgreSQL's READ COMMITTED, a cursor FOR UPDATE whose checker has failed shows one half of another's transfer, with no error before COMMIT.

Seen on 18dfe327 by tests/promises, while a checker's machine lost packets. It breaks D96 and B3. At 95cb781 such a cursor made all of its rows at once.
Now each fetch locks its rows and takes their newest versions. That is whole only while the locks on the earlier rows last, and no fetch asks.
Fix: a fetch that moves on to a newer snapshot fails with 40001 unless those locks have lasted, or the rows that it has given are unchanged.
"""
from rig import *

with cluster() as c:
    Session(c.url).must("CREATE DATABASE shop", "ALTER DATABASE shop SET ledgerline.read_committed = 'postgresql'")
    reader, payer = (Session(url, dbname="shop") for url in c.urls)
    reader.must("CREATE TABLE purses (id int PRIMARY KEY, coins int)", "INSERT INTO purses VALUES (1, 100), (2, 100)",
                "BEGIN", "DECLARE pages CURSOR FOR SELECT coins FROM purses ORDER BY id FOR UPDATE")
    first = reader("FETCH pages")
    send(signal.SIGKILL, *c.pids("checker"))
    time.sleep(1)
    assert c.healthy()
    payer.must("SET lock_timeout = '10s'", "UPDATE purses SET coins = CASE id WHEN 1 THEN 109 ELSE 91 END")
    expect((first, reader("FETCH pages")), (100, 100), (100, "40001"), what="the two purses")

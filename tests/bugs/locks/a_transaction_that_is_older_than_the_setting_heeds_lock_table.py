"""S1: a transaction that was open when its database was given PostgreSQL's READ COMMITTED commits into a locked table, so "lock it, copy it, truncate it" can lose its row.

Cause: it wrote the table while nobody took locks on tables, and nothing at its commit asks whether that is still so.
Fix: have the change of the setting touch the guards of all the database's tables, which fails their writers.
"""
from rig import *

with server() as s:
    Session(s.url).must("CREATE DATABASE shop")
    old = Session(s.urls[0], dbname="shop")
    old.must("CREATE TABLE log (id int PRIMARY KEY)", "CREATE TABLE archive (id int)", "BEGIN", "INSERT INTO log VALUES (1)")
    Session(s.url).must("ALTER DATABASE shop SET ledgerline.read_committed = 'postgresql'")
    holder = Session(s.urls[1], dbname="shop")
    if holder("BEGIN; SET lock_timeout = '1s'; LOCK TABLE log") == -1:
        holder.must("INSERT INTO archive TABLE log")
        if old("COMMIT") == -1 and holder("TRUNCATE log; COMMIT") == -1:
            expect(holder("SELECT count(*) FROM archive"), 1, what="the acknowledged rows that are left")

"""S5: the bare name of an extension's function is found even if its schema is not in the search path. PostgreSQL fails with 42883.

Seen on d7c49732. Such functions are built in, and the search asks only whether their extension is there.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE SCHEMA tools", "CREATE EXTENSION pgcrypto SCHEMA tools")
    expect(a("SELECT length(digest('a', 'md5'))"), "42883")

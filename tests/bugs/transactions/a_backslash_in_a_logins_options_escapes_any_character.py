"""S2: a backslash in a login's `options` is kept unless a space follows, so with `search_path=tenant\\,public` the session finds no table.

Promise: D50 (lead L10).
Cause (a guess): the splitter of `options` undoes only an escaped space. PostgreSQL's drops a backslash before any character.
Seen in every run. It holds with ON_POSTGRES=1, and for an escaped space.
"""
from rig import *

with server() as s:
    expect_all(*[(given, Session(s.url, options=f"-c {name}={given}")(f"SHOW {name}"), wanted) for name, given, wanted in [
        ("search_path", r"tenant,\ public", "tenant, public"), ("search_path", r"tenant\,public", "tenant,public"),
        ("app.login", r"CORP\\anna", r"CORP\anna")]])

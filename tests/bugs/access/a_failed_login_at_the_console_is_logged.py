"""S5: A wrong password at the console is not logged, even with the audit log on, so the superuser's SQL password can be tried there unseen.

Promise: D110 (every failed login is logged), D181.
Cause: `Console::admit` and `Console::answer` in crates/operate/console/src/server.rs log nothing.
Seen 3 of 3. Control: with CONTROL=1 the same passwords are tried at the gateway, which logs them.
"""
# Expected to fail until its bug is fixed.
from _console import *

os.environ.update(LEDGERLINE_LOG="warn,audit=info")

with guarded_cluster() as (c, password):
    assert console_status(c, password) == 200
    before = len(c.log.read_text())
    for guess in "first", "second", "third":
        assert not opens_sql(c, guess) if os.environ.get("CONTROL") else console_status(c, guess) != 200
    time.sleep(2)
    lines = c.log.read_text()[before:].lower().splitlines()
    expect(any(word in line for line in lines for word in ("login", "password", "console")), True, what="whether any refusal is logged")

"""S5: the audit log has no line for a successful login at the console, though that takes the superuser's password and shows keys of rows.

So the log shows each wrong guess of that password there, and not the right one. Nor does a refusal there have the `user` and `code` that audit.md lists.

Promise: D181 (the audit log has every login); docs/runbook.md ("The audit log has the successful ones"); docs/audit.md calls these logins.
Cause: `Console::answer` (crates/operate/console/src/server.rs) logs only `Refusal::Stranger`.
Seen 3 of 3 times. 0.4.0 has it too. CONTROL=1 logs in by SQL.
"""
from rig import *
from _console import *

os.environ["LEDGERLINE_LOG"] = "warn,audit=info"

with guarded_cluster() as (c, password):
    time.sleep(1)
    known = len(c.log.read_text())
    assert opens_sql(c, password) if os.environ.get("CONTROL") else console_status(c, password) == 200
    time.sleep(1)
    expect("logged in" in c.log.read_text()[known:], True, what="the login is in the log")

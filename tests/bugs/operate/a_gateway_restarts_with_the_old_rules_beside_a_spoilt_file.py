"""S4: While the file of host rules has an error, a gateway that dies never comes back, although `run` or `up` has kept running.

Promise: D430, "A file with an error changes nothing", and "After any fault the cluster is healthy within 90 s, with no operator".
docs/security.md says only that `run` does not *start* with such a file.

A line that PostgreSQL accepts, such as one with `peer`, is such an error. Logins go on by the old rules, so the mistake can stay
for weeks, on every machine. `status` says that all is well.

Cause (read, and shown by the control): each gateway process opens the file anew (`site.host_rules()?` in
crates/operate/ledgerline/src/node.rs), and the last good rules are only in the memory of the process that has died.

Fix: let the supervisor keep the last good text in the directory, for its gateways to fall back on. Let `status` warn of a spoilt file.

Showed in 3 of 3 runs. 0.4.1 has no host rules. CONTROL=1 adds a line without an error.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from _console import *

RULES = "local all all trust\nhostssl all all all trust\n"

with scratch() as folder:
    keys, rules = folder / "credentials", folder / "pg_hba.conf"
    ledgerline("certificates", "--out", keys).check_returncode()
    rules.write_text(RULES)
    with Cluster(folder / "cluster", credentials=keys, host_rules=rules, gateways=1) as c:
        rules.write_text(f"local all ann {'reject' if os.environ.get('CONTROL') else 'peer'}\n{RULES}")
        time.sleep(1.1)
        assert login(c.url) == "ledgerline" and c.healthy(), "the old rules have not stayed"
        print("Warnings of `status`:", c.status().get("warnings"))
        send(signal.SIGKILL, *c.pids("gateway"))
        time.sleep(1)
        is_healthy = c.healthy(90)
        print(c.log.read_text().splitlines()[-1][-200:])
        expect_all(("whether the cluster is healthy within 90 s", is_healthy, True), ("a login", login(c.url), "ledgerline"))

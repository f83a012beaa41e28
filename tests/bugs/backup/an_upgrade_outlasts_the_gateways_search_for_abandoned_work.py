"""S5: With no fault, the gateways take away the index builds and rewrites of `ledgerline upgrade` while it runs them, so a table of some size cannot be renewed.

The command gets 40001, "another session changed the table, or gave this change up", although nobody has changed it. A generated column
then keeps the meaning of 0.4.0, and the command ends with 0. By the code, an index fails the command instead. Each gateway
thread looks about twice a minute, and one look during the first 30 s of a build is enough. So the larger the cluster and the table,
the surer it is, and running the command again does not help. A restore of an old backup runs the same code.

Promise: D618, and docs/upgrade.md: an index is rebuilt, and a generated column's table is rewritten, "while writers go on".

Cause (read, and shown by the control): the command's own session (crates/operate/extract/src/own_session.rs) takes an UNDATED lease
on the part, and first renews it after 30 s. `reclaim_abandoned` in crates/sql/ddl/src/abandoned.rs spares such a lease only if a
*gateway* says that it holds it. The command is a visitor, whom no survey asks. So `is_over` applies, with an expiry of epoch 0.

Showed in 4 of 4 runs on 3c6d0995, one of them with the default threads. CONTROL=1 pauses the gateways once the rewrite has begun, so that
none can look. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import rig
from rig import *

ROWS = 400_000
this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster", journals=1, checkers=1) as old:
        Session(old.url).must(
            "CREATE TABLE fees (id int PRIMARY KEY, rate real, usual real, is_known bool GENERATED ALWAYS AS (rate IN (1.1, 2.2, usual)) STORED)",
            f"INSERT INTO fees SELECT id, 1.1, 5 FROM generate_series(1, {ROWS}) id")
    rig.BINARY = this
    with Cluster(folder / "cluster", journals=1, checkers=1, gateway_threads=16) as new:
        assert new.healthy()
        # No thread looks during its first 15 s.
        time.sleep(15)
        one, gateways, done = Session(new.url), new.pids("gateway"), threading.Event()

        def write():
            while not done.wait(0.02):
                one(f"UPDATE fees SET usual = usual + 1 WHERE id = {random.randint(1, ROWS)}")

        writer = meanwhile(write)
        upgrade = subprocess.Popen([this, "upgrade", "--dir", new.folder], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        said = ""
        try:
            for line in upgrade.stdout:
                said += line
                if "Computing" in line and os.environ.get("CONTROL"):
                    send(signal.SIGSTOP, *gateways)
        finally:
            upgrade.kill()
            send(signal.SIGCONT, *gateways)
            done.set()
        print(said)
        assert "Computing" in said
        writer.result()
        expect(Session(new.url)("SELECT count(*) FROM fees WHERE is_known"), ROWS, what="the rows whose generated column has been renewed")

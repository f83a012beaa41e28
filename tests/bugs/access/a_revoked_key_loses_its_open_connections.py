"""S3: A machine whose key has been revoked goes on reading and changing every table, over the connections that it had, although all others have the new list (K14).

Promise: D84 (a machine's key can be revoked). Its caveat, and that of D182, admit this.
Cause: a peer's certificate is judged only when a connection is made. Loading a new revocation list closes none.
Seen in 3 of 3 runs, and 0.4.0 has it too. It holds with CONTROL=1, where that machine restarts, and so has to connect again.
"""
# Slow set: takes long.
import shutil

from _machines import *

with scratch() as folder:
    office, f = folder / "office", Fleet(folder, [*THREE, "gateway = 1"], ())
    ledgerline("certificates", "--out", office, "--file", f.file).check_returncode()
    for machine in f.machines:
        machine.keys = shutil.copytree(office / "machines" / machine.host, folder / f"keys-{machine.host}")
        machine.words = lambda words=(*machine.words(), "--credentials", machine.keys): list(words)
    *others, leaked = f.machines
    url = psycopg.conninfo.make_conninfo(leaked.url, password=(office / "password").read_text().strip(), sslmode="require")
    try:
        f.create()
        assert f.healthy(60)
        Session(url).must("CREATE TABLE wallets (id int PRIMARY KEY, cents int)", "INSERT INTO wallets VALUES (1, 100)")
        ledgerline("certificates", "--out", office, "--renew", leaked.host).check_returncode()
        for machine in others:
            shutil.copytree(office / "machines" / machine.host, machine.keys, dirs_exist_ok=True)
        time.sleep(30)
        if os.environ.get("CONTROL"):
            leaked.kill()
            leaked.start()
            time.sleep(5)
        if answer_at(url, "UPDATE wallets SET cents = cents + 1 RETURNING cents") == 101:
            raise Bug("30 s after its key was revoked, a machine has read and changed a row")
    finally:
        for machine in f.machines:
            machine.kill()

"""S1: a `backup --follow` that is started beside a plain backup into the same place deletes it after it was reported whole, and reports success too.

docs/backup.md says that conditional writes keep two commands from adding to one backup, but only segments are written so. `begin` in
crates/operate/backup/src/take.rs takes a backup in progress that has no slot for abandoned, and clears its rows. If the first command finishes between that
decision and the deletion, its manifest stays. `take` returns any manifest that it finds, without comparing its beginning, so the second command copies
nothing, says "Backed up", and follows into a folder that no restore reads. The second command must stall at that point, which a full pipe brings
about here. In 47 races without a stall it did not show.

A fix: replace beginning.json by a conditional write before anything is deleted, tie the manifest to it, and have `take` check that the manifest is its own.
"""
# Slow set: depends on a race.
import fcntl
from rig import *

with cluster(gateways=1) as c, scratch() as folder:
    Session(c.url).must("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders SELECT generate_series(1, 5000)")
    backup = [BINARY, "backup", "--dir", c.folder, "--to", folder / "b"]
    first = subprocess.Popen([*backup, "--part=0/2"], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    any("waits for the others" in line for line in first.stderr)
    stalled, full = os.pipe()
    os.write(full, bytes(fcntl.fcntl(full, fcntl.F_GETPIPE_SZ)))
    second = subprocess.Popen([*backup, "--follow"], stdout=subprocess.PIPE, stderr=full, text=True)
    try:
        time.sleep(3)
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run([*backup, "--part=1/2"], timeout=20)
        time.sleep(1)
        meanwhile(os.read, stalled, 1 << 20)
        print("the second command:", second.stdout.readline())
        check = ledgerline("restore", "--check", "--from", folder / "b")
        if check.returncode:
            raise Bug(f"the first command ended with {first.wait(10)}, and the check says: {check.stderr}")
    finally:
        first.kill()
        second.kill()

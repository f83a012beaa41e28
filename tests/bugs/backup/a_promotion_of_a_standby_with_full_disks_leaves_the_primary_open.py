"""S4: `promote` on a standby whose disks are full stops the healthy primary, and then cannot open the standby, so neither takes commits.

The standby's `status` had said "rows are refused, because the disks … are full" before the command began. After about two minutes
the command fails, and the primary stays sealed until an operator steps in. `demote --undo` then ends the backup too. No commit is lost.

Promise: D355, and the code's own rule in standby.rs, "All that can fail comes before the claim or the seal, because either stops the
primary". It is the lead "`promote` seems to stop the primary without checking that the standby can commit".

Cause (read): before `claim`, `promote` in crates/operate/backup/src/standby.rs only reads from the standby. Its first write is
`take_over`, after the primary has handed over.

Showed in 3 of 3 runs on 3c6d0995. CONTROL=1 leaves the disks their room. This needs `unshare`.
"""
# Slow set: takes long.
from _standby import Pair
from rig import *

if not os.environ.get("OWN_MOUNTS"):
    words = ["unshare", *["--map-root-user"] * (os.geteuid() != 0), "--mount", sys.executable, *sys.argv]
    os.execvpe("unshare", words, os.environ | {"OWN_MOUNTS": "1"})

SMALL = dict(gateways=1, journals=1, checkers=1)

with scratch() as folder:
    volume = folder / "volume"
    volume.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "none", volume], check=True)
    with Cluster(folder / "primary", **SMALL) as primary, Cluster(volume / "standby", **SMALL) as standby:
        both, one = Pair(folder, primary, standby), Session(primary.url)
        one.must("CREATE TABLE orders (id serial PRIMARY KEY)")
        try:
            both.start("backup")
            both.start("restore")
            both.await_standby()
            if not os.environ.get("CONTROL"):
                with contextlib.suppress(OSError), open(volume / "ballast", "ab", buffering=0) as ballast:
                    while ballast.write(bytes(1 << 20)):
                        pass
                os.truncate(volume / "ballast", (volume / "ballast").stat().st_size - 3_000_000)
                time.sleep(8)
                assert any("are full" in it for it in standby.status()["problems"])
            one.must("INSERT INTO orders DEFAULT VALUES")
            promotion = both.promote()
            print(promotion.stdout, promotion.stderr)
            if promotion.returncode != 0:
                expect(one("INSERT INTO orders DEFAULT VALUES"), 1, what="a commit at the primary, after a promotion that has failed")
        finally:
            both.kill("backup")
            both.kill("restore")
    subprocess.run(["umount", "--lazy", volume])

"""S4: While the backup's disk is full, `demote` stops all commits of the primary, and then waits without end, although it could never have handed over.

`backup --follow` had been failing with "No space left on device" before the command began. The primary refuses every commit with
25006 until an operator frees room or runs `demote --undo`. Killing `demote` leaves it so. No commit is lost.

Promise: D610, and docs/regions.md: "If the backup can no longer catch up, `demote` fails and stops nothing."

Cause (read): `step_down` in crates/operate/backup/src/switch.rs seals the cluster after `look`, which only reads. The one trial of
a write, `ensure_writes_once`, returns at once for a directory. `hand_over` then calls `wait_for_follower` with no limit.
A plain `promote` is spared, since its question has to be written first.

Showed in 3 of 3 runs on 3c6d0995. CONTROL=1 leaves the disk its room. This needs `unshare`.
"""
# Slow set: takes long.
from rig import *

if not os.environ.get("OWN_MOUNTS"):
    words = ["unshare", *["--map-root-user"] * (os.geteuid() != 0), "--mount", sys.executable, *sys.argv]
    os.execvpe("unshare", words, os.environ | {"OWN_MOUNTS": "1"})

with scratch() as folder, Cluster(folder / "primary", gateways=1, journals=1, checkers=1) as c:
    volume, one = folder / "volume", Session(c.url)
    volume.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m", "none", volume], check=True)
    one.must("CREATE TABLE orders (id serial PRIMARY KEY)")
    commands = [subprocess.Popen([BINARY, "backup", "--dir", c.folder, "--to", volume / "b", "--follow"], stdout=subprocess.PIPE,
                                 stderr=open(folder / "follow.log", "w"), text=True)]
    try:
        assert any("Later commits" in line for line in commands[0].stdout)
        if not os.environ.get("CONTROL"):
            for _ in range(6):
                with contextlib.suppress(OSError), open(volume / "ballast", "ab", buffering=0) as ballast:
                    while ballast.write(bytes(4096)):
                        pass
                one.must("INSERT INTO orders DEFAULT VALUES")
                time.sleep(1)
            assert "No space left" in (folder / "follow.log").read_text()
        commands.append(subprocess.Popen([BINARY, "demote", "--dir", c.folder, "--to", volume / "b"]))
        with contextlib.suppress(subprocess.TimeoutExpired):
            commands[1].wait(25)
        if commands[1].poll() != 0:
            expect(one("INSERT INTO orders DEFAULT VALUES"), 1, what="a commit, after a `demote` that has not handed over in 25 s")
    finally:
        for command in commands:
            command.kill()
        subprocess.run(["umount", "--lazy", volume])

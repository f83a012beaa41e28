"""S4: after one load of 70 MB, `backup --follow` stores nothing more, if its link to the object store has 6 Mbit/s. That link carries the load in 100 s.

The command keeps the link full with uploads that it gives up and begins again. No later commit reaches the backup, or a standby.

Promise: D338 (`--follow` stores new commits, and goes on with no commit lost), D190.

Cause: `Archive::open` (crates/operate/backup/src/archive.rs) keeps the default of `object_store`: 30 s for a whole request, however well its
body is moving. `Follower::copy_stream` (follow.rs) sends a piece of 8 MB for each thread at once, and eight is the default with 32 cores.
They share the link, so all run out of time together, and each retry does the same. At 2 Mbit/s, a load of 12 MB is enough. At 12 Mbit/s it held.

Seen: 3 of 3. Control: CONTROL=1 uses one thread on the same link, and catches up in under two minutes. This needs `unshare`, `ip` and `tc`.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _bucket import *
from _machines import in_a_network_of_its_own

in_a_network_of_its_own()


class WholeBodies:
    """A store keeps nothing of an upload that is broken off."""

    def __init__(self, file):
        self.file, self.readline, self.close = file, file.readline, file.close

    def read(self, length):
        if len(body := self.file.read(length)) < length:
            raise TimeoutError
        return body


class Store(Handler):
    def setup(self):
        super().setup()
        self.rfile = WholeBodies(self.rfile)


with cluster(gateways=1) as c:
    one, bucket = Session(c.url), Bucket()
    bucket.server.RequestHandlerClass, bucket.server.handle_error = Store, lambda *_: None
    subprocess.run("ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 6mbit"
                   f" && tc filter add dev lo parent 1: protocol ip u32 match ip dport {bucket.server.server_port} 0xffff flowid 1:1", shell=True, check=True)
    one.must("CREATE TABLE tickets (id int PRIMARY KEY, code text)")
    backup = bucket.start("backup", "--dir", c.folder, "--to", "s3://bucket/monday", "--follow", "--threads", 1 if os.environ.get("CONTROL") else 8)

    def segments():
        return sum(".stream/" in name for name in list(bucket.files))

    try:
        assert any("Later commits" in line for line in backup.stdout)
        one.must("INSERT INTO tickets SELECT g, (SELECT string_agg(md5(g || '-' || h), '') FROM generate_series(1, 32) h) FROM generate_series(1, 70000) g")
        time.sleep(3)
        before, began = segments(), time.monotonic()
        while segments() < before + 3 and time.monotonic() < began + 240:
            time.sleep(1)
        print(f"{segments() - before} new segments after {time.monotonic() - began:.0f} s")
        print(subprocess.check_output("tc -s class show dev lo | grep Sent", shell=True, text=True))
    finally:
        backup.kill()
    print(backup.stdout.read())
    expect(segments() > before, True, what="whether the backup has got any further in four minutes")

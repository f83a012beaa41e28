"""S3: A machine whose clock stands still while it is frozen could use its pass after a REVOKE had returned.

A machine that has lost its power ends its old passes when it is back. One that has been replaced cannot, since the old one may yet wake,
so a superuser does. This needs libfaketime.

Promises: D82, D185.
"""
# Slow set: takes long.
import re

from rig import *
from _machines import *
from _passes import *

[library, *_] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")

with scratch() as folder:
    f = Fleet(folder, (*THREE, "gateway = 1"), ())
    holder, clock = f[3], folder / "clock"
    clock.write_text("+0")
    try:
        f.create(f.machines[:3])
        os.environ.update(LD_PRELOAD=library, FAKETIME_TIMESTAMP_FILE=str(clock), FAKETIME_NO_CACHE="1")
        f.create([holder])
        del os.environ["LD_PRELOAD"]
        assert f.healthy(30)
        admin = Session(f[0].url)
        admin.must(*SCHEMA)

        eve = with_pass(f, holder.url)
        holder.signal(signal.SIGSTOP)
        began = time.monotonic()
        expect(admin(REVOKE), "40003", what="the REVOKE while the holder is frozen")
        revoked = admin.waiting(REVOKE)
        clock.write_text(f"-{time.monotonic() - began:.6f}")
        holder.signal(signal.SIGCONT)
        expect_all(("the REVOKE once it wakes", revoked.result(10), -1), ("the next statement", eve(READ), "42501"))

        for has_its_disk in True, False:
            assert f.healthy()
            admin.must(GRANT)
            eve = with_pass(f, holder.url)
            holder.kill()
            if not has_its_disk:
                shutil.copytree(holder.folder, folder / "copy", ignore=shutil.ignore_patterns(".s.PGSQL*", "*.sock*"))
                holder.folder = folder / "copy"
            expect(admin(REVOKE), "40003", what="the REVOKE while the holder is off")
            holder.start()
            assert f.healthy()
            expect(admin(REVOKE), -1 if has_its_disk else "40003", what=f"the REVOKE once a machine is back, with its own disk: {has_its_disk}")
        [release] = re.findall(r"SELECT ledgerline_release_passes\('\w+'\)", f[0].do("status").stdout)
        expect_all(("passes released", admin(release), 1), ("the REVOKE after that", admin(REVOKE), -1))
    finally:
        for machine in f.machines:
            machine.kill()

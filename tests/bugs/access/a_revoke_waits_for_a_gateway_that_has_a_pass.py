"""S3: A gateway that is paused with a pass could go on reading by a right after its REVOKE had returned.

So the REVOKE, and each repetition of it, must end in 40003 until the gateway wakes or is known to have ended. No other REVOKE may wait.

Promises: D82, D185.
"""
# Slow set: takes long, judges a time.
from rig import *
from _passes import *

with cluster(journals=1, checkers=1) as c:
    admin = Session(c.urls[0])
    admin.must(*SCHEMA)
    holder = c.processes("gateway")[1]

    eve = with_pass(c, c.urls[1])
    send(signal.SIGSTOP, holder["pid"])
    admin.must("REVOKE SELECT ON cards FROM bob", "REVOKE SELECT ON others FROM eve")
    expect_all(("the REVOKE", admin(REVOKE), "40003"), ("its repetition", admin(REVOKE), "40003"))
    expect(f"gateway n{holder['node']} " in admin.complaint, True, what=f"the error names the holder: {admin.complaint}")
    expect(f"a pass of gateway n{holder['node']}," in c.do("status").stdout, True, what="`status` names the holder")
    admin.must("REVOKE SELECT ON cards FROM bob", "REVOKE SELECT ON others FROM eve")
    send(signal.SIGCONT, holder["pid"])
    assert c.healthy()

    for sign, answer in (signal.SIGCONT, "42501"), (signal.SIGKILL, "connection lost"):
        admin.must(GRANT)
        eve = with_pass(c, c.urls[1])
        send(signal.SIGSTOP, holder["pid"])
        revoked = admin.waiting(REVOKE, 1.5)
        expect(revoked.done(), False, what="the REVOKE has returned while the holder was paused")
        send(sign, holder["pid"])
        began = time.monotonic()
        expect(revoked.result(10), -1, what=f"the REVOKE after {sign.name}")
        took = time.monotonic() - began
        print(f"{took:.3f} s after {sign.name}")
        expect(took < 1, True, what=f"it returns within a second of {sign.name}, and took {took:.2f} s")
        expect(eve(READ), answer, what="the next statement")
    time.sleep(1)  # A gateway publishes its metrics ten times a second.
    expect("a pass of" in c.do("status").stdout, False, what="`status` still names a holder")

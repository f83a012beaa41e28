"""S2: During a pause of a consumer's gateway, `pg_drop_replication_slot` still drops its slot, so a job that goes by `active_pid IS NULL` destroys it.

The change makes only `active` NULL. So does a job that tries each drop and relies on 55006. With no pause both leave the slot.

Promises: D76 ("no kill, pause or cut loses a slot"). docs/replication.md allows a takeover, and says nothing of a drop.
Cause (read): `drop_slot` in sql/context/src/replication.rs ignores what `await_other_users` now returns.
Fix: refuse the drop, or wait, while a gateway is silent and has not been declared dead. CONTROL=1 leaves out the pause. 3c6d0995 has it too.
"""
# Slow set: takes long.
from rig import *
from _stream import Stream

with cluster(journals=1, checkers=1) as c:
    admin, gateway = Session(c.urls[0]), next(it["pid"] for it in c.processes("gateway") if it["url"] == c.urls[1])
    admin.must("SELECT pg_create_logical_replication_slot('events', 'test_decoding')")
    stream = Stream(c.urls[1], "events")
    assert admin("SELECT pg_drop_replication_slot('events')") == "55006"
    if not os.environ.get("CONTROL"):
        send(signal.SIGSTOP, gateway)
    threading.Timer(3, send, (signal.SIGCONT, gateway)).start()
    print(admin.rows("SELECT slot_name, pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE active_pid IS NULL"))
    time.sleep(3)
    assert c.healthy()
    expect(admin.rows("SELECT slot_name FROM pg_replication_slots"), [("events",)], what="the slots")

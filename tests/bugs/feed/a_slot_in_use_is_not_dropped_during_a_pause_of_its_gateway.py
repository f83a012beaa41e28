"""S2: While a consumer's gateway is paused for three seconds, `pg_replication_slots` calls its slot inactive, with no warning, and `pg_drop_replication_slot` drops it.

So the usual job that drops inactive slots destroys a live consumer's slot, and that consumer gets 55000 and needs a new copy. With no pause the
slot is active, and the drop gets 55006. `pg_stat_activity` does warn that a gateway is silent, and DROP DATABASE refuses with 40001.

Promises: D76 ("no kill, pause or cut loses a slot"), D2, D398 (a silent gateway costs the views "a second and a warning"), D552.
Cause: that of a_slot_has_one_consumer_after_a_pause_of_its_gateway. `pg_replication_slots` (introspection/src/replication.rs) and
`await_other_users` both discard the `is_complete` of `slots_in_use`.
Seen: 2 of 2 runs on 3c6d0995. CONTROL=1 leaves out the pause.
"""
# Slow set: takes long.
from rig import *
from _stream import Stream

with cluster(journals=1, checkers=1) as c:
    admin, gateway = Session(c.urls[0]), next(it["pid"] for it in c.processes("gateway") if it["url"] == c.urls[1])
    warnings = []
    admin.connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    admin.must("SELECT pg_create_logical_replication_slot('events', 'test_decoding')")
    stream = Stream(c.urls[1], "events")
    assert admin("SELECT active FROM pg_replication_slots") is True

    if not os.environ.get("CONTROL"):
        send(signal.SIGSTOP, gateway)
    threading.Timer(3, send, (signal.SIGCONT, gateway)).start()
    tidied = admin.rows("SELECT slot_name, pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE NOT active")
    time.sleep(3)
    assert c.healthy()
    print("dropped:", tidied, "warnings:", warnings)
    expect(admin.rows("SELECT slot_name FROM pg_replication_slots"), [("events",)], what="the slots, after a job has dropped the inactive ones")

"""S4: an idle listener that closes a prepared statement, with Flush and no Sync, is sent no notification until it runs another statement.

Seen on 042ea50. Cause: `Conversation::run` (crates/sql/gateway/src/conversation.rs) counts the session as busy from the Close on, and no ReadyForQuery ends that.
"""
import struct

from rig import *

with server() as s:
    listener, sender = Session(s.urls[0]), Session(s.urls[1])
    listener.must("LISTEN jobs", "PREPARE old AS SELECT 1")
    with socket.socket(fileno=os.dup(listener.connection.fileno())) as wire:
        wire.settimeout(8)
        wire.sendall(b"C" + struct.pack("!i", 9) + b"Sold\0" + b"H" + struct.pack("!i", 4))
        expect(wire.recv(5)[:1], b"3", what="the answer to Close")
    sender.must("NOTIFY jobs, 'next'")
    expect([it.payload for it in listener.connection.notifies(timeout=8, stop_after=1)], ["next"], what="what an idle listener heard in 8 s")

"""S2: if a login gives a setting both as a parameter and in `options`, the later wins, where in PostgreSQL the parameter does, so the session has another time zone.

JDBC always sends the time zone of its JVM, and its `options` after that.
Promise: D50 and B15.
Cause: `set_from_startup` (crates/sql/context/src/settings.rs) applies them in the order of the message.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and for the other order.
"""
# Expected to fail until its bug is fixed.
from _pipelines import *

ZONE, OPTIONS = "TimeZone\0Asia/Tokyo\0", "options\0-c timezone=UTC\0"

with server() as s:
    look, place, cases = Session(s.url), urlparse(s.url), []
    for number, settings in enumerate([OPTIONS + ZONE, ZONE + OPTIONS]):
        wire = Wire.__new__(Wire)
        wire.socket = socket.create_connection((place.hostname, place.port), timeout=60)
        wire.input = wire.socket.makefile("rb")
        wire.socket.sendall(message(b"", f"\0\3\0\0user\0{place.username}\0database\0{place.path[1:]}\0{settings}\0".encode()))
        wire.answers()
        wire.ask(bind(f"CREATE TABLE day{number} AS SELECT timestamptz '2030-01-01 20:00+00'::date::text"), execute())
        cases.append((f"the day with {settings!r}", look(f"TABLE day{number}"), "2030-01-02"))
    expect_all(*cases)

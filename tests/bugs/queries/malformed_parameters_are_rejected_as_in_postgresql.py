"""S5: a parameter that is unused, or that gets its type only after an `IS NULL`, is accepted, where PostgreSQL fails because it cannot determine the type.

The three malformed binary values are rejected by now.
Promise: D50, D251 (lead L10).
Cause: `parse_binary` (crates/sql/types/src/binary.rs) checks neither a numeric's scale, an array's flags nor a name's length.
A parameter that nothing gives a type is taken for text.
Seen in every run. It holds with ON_POSTGRES=1, and for the sound value.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    wire = Session(s.url).connection

    def code(text, *values, binary=1):
        result = wire.pgconn.exec_params(text.encode(), values, param_formats=[binary] * len(values))
        return (result.error_field(ord("C")) or b"taken").decode()

    expect_all(("a sound array", code("SELECT $1::int[]", bytes.fromhex("00000000 00000000 00000017")), "taken"),
               ("an array's flags", code("SELECT $1::int[]", bytes.fromhex("00000000 00000007 00000017")), "22P03"),
               ("a numeric's scale", code("SELECT $1::numeric", bytes.fromhex("0001 0000 0000 4001 0001")), "22P03"),
               ("a long name", code("SELECT $1::name", b"x" * 70), "42622"),
               ("an unused parameter", code("SELECT $2::int", b"1", b"2", binary=0), "42P18"),
               ("a parameter that gets its type late", code("SELECT $1 IS NULL OR 1 = $1", b"1", binary=0), "42P08"))

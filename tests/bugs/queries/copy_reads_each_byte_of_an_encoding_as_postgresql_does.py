"""S2: COPY with ENCODING 'KOI8U' stores the bytes 0xAE and 0xBE as Cyrillic letters, where PostgreSQL stores parts of a frame. WIN1255 takes a byte that it lacks.

All other bytes of 27 encodings agree.

Promise: D50.
Cause: `Encoding::named` in crates/sql/bulk/src/copy/encoding.rs takes its tables from the web's standard, whose KOI8-U is really KOI8-RU.
Shown 3 of 3. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE notes (body text)")

    def loaded(encoding, byte):
        try:
            with a.connection.cursor().copy(f"COPY notes FROM STDIN (ENCODING '{encoding}')") as copy:
                copy.write(bytes([byte, 10]))
        except psycopg.Error as error:
            return error.sqlstate
        return a("DELETE FROM notes RETURNING body")

    cases = ("KOI8U", 0xAE, "\u255d"), ("KOI8U", 0xBE, "\u256c"), ("WIN1255", 0xCA, "22P05"), ("KOI8U", 0xA4, "\u0454")
    expect_all(*((f"{byte:#x} in {encoding}", loaded(encoding, byte), wanted, "0A000") for encoding, byte, wanted in cases))

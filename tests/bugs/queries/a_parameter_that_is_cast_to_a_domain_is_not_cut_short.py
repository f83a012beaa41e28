"""S2: a bound parameter that is cast to a domain over `varchar(n)` is silently cut to n characters and stored, where PostgreSQL fails with 22001.

In PostgreSQL `$1::code` makes the domain the parameter's type, so the value is read by the domain's input function.
Promise: D50.
Cause (a guess): the binder gives the parameter the base type, which `read_parameters` (crates/sql/session/src/session/exchange.rs) reads with
no length, and the explicit cast then truncates.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1, and for the case without a cast.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    client = Session(s.url)
    client.must("CREATE DOMAIN code AS varchar(4)", "CREATE TABLE vouchers (code code, amount int)", "INSERT INTO vouchers VALUES ('GOLD', 100)")
    expect_all(*[(text, client(text, ("GOLDFISH",)), "22001", "0A000") for text in [
        "INSERT INTO vouchers VALUES (%s) RETURNING code",
        "SELECT amount FROM vouchers WHERE code = %s::code",
        "INSERT INTO vouchers VALUES (%s::code) RETURNING code"]])

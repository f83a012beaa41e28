"""S5: Replacing a plain function fails its callers' open transactions with 40001 if its name is a part of any word in any definer's body.

`rate` is in `generate_series`. No view, policy or definer uses the function. 0.4.0 does not have the bug.
Promise: docs/sql/roles.md lists which changes fail an open transaction.
Cause: `may_use` (crates/sql/catalog/src/revocation.rs) looks for a substring, and not for a word.
Seen 3 of 3 on ab955256. Control: it holds with ON_POSTGRES=1.
"""
from _roles import log_in
from rig import Session, expect, server

with server() as it:
    admin = Session(it.url)
    define = "CREATE OR REPLACE FUNCTION rate() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN {}; END'".format
    admin.must("CREATE USER shop", define(1),
               "CREATE FUNCTION seats() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS 'SELECT count(*) FROM generate_series(1, 2)'")
    shop = log_in(it.url, "shop")
    shop.must("BEGIN", "SELECT rate()")
    admin.must(define(2))
    expect(shop("SELECT rate()"), 1, 2)

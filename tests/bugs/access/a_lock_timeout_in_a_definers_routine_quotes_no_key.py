"""S3: A role with no privilege on a table is told the primary keys of its rows, in the detail of a lock timeout within a SECURITY DEFINER routine.

Vouchers are keyed by their secret codes. A buyer may only call `reserve_voucher()`, which marks a free one and does not tell its code, and which
has a handler for some other error. The buyer calls it in an open transaction, and again in a second session with a short `lock_timeout`.
That gets 55P03 with "Key (code)=(…) of table "vouchers"". The buyer then rolls back, and has the code of a voucher that nobody has paid for.

Promises: D102 and docs/sql/roles.md (an error's detail shows values only to a role that may read the table), D82.

Cause (read, and borne out by the control): `Activation::guarded` in crates/sql/executor/src/routine/exception.rs turns the failure into an error
to see whether a handler wants it. The session then still acts as the routine's owner, so `Failure::into_error` (crates/sql/context/src/report.rs)
finds that it may show the key. No handler matches, and that error goes on to the client.

Suggested fix: match handlers by the failure's SQLSTATE and pass the failure itself on, and give no key while the identity is borrowed.

It showed in 6 of 6 runs. 0.4.1 has it too.
The controls: it holds on PostgreSQL (ON_POSTGRES=1), and with CONTROL=1, where the routine has no handler.
"""
from rig import *

CODE = f"GIFT-{random.randrange(10 ** 8):08}"
HANDLER = "" if os.environ.get("CONTROL") else "EXCEPTION WHEN no_data_found THEN RETURN false;"

with server(gateways=1, journals=1, checkers=1) as running:
    Session(running.url).must(
        "CREATE USER buyer", "CREATE USER shop", "CREATE TABLE vouchers (code text PRIMARY KEY, holder text)", f"INSERT INTO vouchers VALUES ('{CODE}', NULL)",
        f"""CREATE FUNCTION reserve_voucher() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = public, pg_temp AS $$
            DECLARE chosen text;
            BEGIN
                SELECT code INTO STRICT chosen FROM vouchers WHERE holder IS NULL ORDER BY code LIMIT 1 FOR UPDATE;
                UPDATE vouchers SET holder = session_user WHERE code = chosen;
                RETURN true;
            {HANDLER} END $$""",
        "ALTER TABLE vouchers OWNER TO shop", "ALTER FUNCTION reserve_voucher OWNER TO shop")
    first, second = Session(running.url, user="buyer"), Session(running.url, user="buyer")
    assert first("SELECT code FROM vouchers") == "42501"
    first.must("BEGIN", "SELECT reserve_voucher()")
    second.must("SET lock_timeout = 200")
    assert second("SELECT reserve_voucher()") == "55P03", second.complaint
    print(second.complaint)
    expect(CODE in second.complaint, False, what="the error quotes the voucher's code")

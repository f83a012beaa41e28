"""S5: a `CALL` that casts an output of JDBC's `CallableStatement`, as in `call find_seat(?, ?::int)`, fails with 42846.

Promises B15, D50, D244. This is a variant of jdbc_calls_a_procedure_with_a_named_output.py. The output's parameter has the type `void`, as there.
Cause, by reading: `named_arguments` (crates/sql/planner/src/bind/routine.rs) looks only at a bare parameter. PostgreSQL takes one of type `void` for unknown anywhere in a `CALL`.
It shows every time, on the binary before ec87ba7b too. It holds with ON_POSTGRES=1. The call without a cast is the control.
"""
# Expected to fail until its bug is fixed.
from rig import *

INT4, VOID = 23, 2278

with server() as s:
    a = Session(s.url)
    a.must("CREATE PROCEDURE find_seat(seat int, OUT later int) LANGUAGE plpgsql AS 'BEGIN later := seat + 1; END'")

    def call(text):
        answer = a.connection.pgconn.exec_params(text.encode(), [b"1", None], [INT4, VOID])
        return (answer.error_field(ord("C")) or answer.get_value(0, 0)).decode()

    expect_all(*((text, call(text), "2") for text in ("call find_seat($1, $2)", "call find_seat($1, $2::int)", "call find_seat($1, later => $2::int)")))

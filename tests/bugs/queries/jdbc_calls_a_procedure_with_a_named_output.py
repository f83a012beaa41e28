"""S5: a `CALL` that names its arguments still cannot take an output from JDBC's `CallableStatement`: 42883.

Promises B15, D50, D244. This is a variant of jdbc_calls_a_routine_with_an_output.py: `call find_seat(seat => ?, later => ?)`, whose output has the type `void`.
`named_arguments` (crates/sql/planner/src/bind/routine.rs) asks `output_parameter` before it unpacks the `NamedArgExpr`, so it misses the parameter within.
It shows every time, on the earlier binaries too. It holds with ON_POSTGRES=1. The call by position is the control.
"""
from rig import *

INT4, VOID = 23, 2278

with server() as s:
    a = Session(s.url)
    a.must("CREATE PROCEDURE find_seat(seat int, OUT later int) LANGUAGE plpgsql AS 'BEGIN later := seat + 1; END'")

    def call(text):
        answer = a.connection.pgconn.exec_params(text.encode(), [b"1", None], [INT4, VOID])
        return (answer.error_field(ord("C")) or answer.get_value(0, 0)).decode()

    expect_all(*((text, call(text), "2") for text in ("call find_seat($1,$2)", "call find_seat(seat => $1, later => $2)", "call find_seat($1, later => $2)")))

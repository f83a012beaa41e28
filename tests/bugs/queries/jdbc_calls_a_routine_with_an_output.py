"""S5: JDBC's `CallableStatement` cannot call any function or procedure with an `OUT` parameter or a result: 42883, "function f(void, integer) does not exist".

Promises B15, D50, D244. For `{? = call f(?)}` the driver sends `select * from f($1,$2) as result`, and declares each output as a parameter of type `void`.
PostgreSQL leaves those out when it looks for a function (`ParseFuncOrColumn`), and takes them as of unknown type in a `CALL` (`variable_paramref_hook`).
`Session::prepare` (crates/sql/session/src/session.rs) accepts the type, but the binder takes it for an argument. Nothing in the manual says so, and the code is not 0A000.
These are the messages of pgjdbc 42.5.5, which fails in the same way. It shows every time, on 0.4.0 too. It holds with ON_POSTGRES=1.
"""
from rig import *

INT4, VOID = 23, 2278

with server() as s:
    a = Session(s.url)
    a.must("CREATE FUNCTION next_seat(seat int) RETURNS int LANGUAGE sql AS 'SELECT seat + 1'",
           "CREATE FUNCTION seat_after(seat int, OUT later int) LANGUAGE sql AS 'SELECT seat + 1'",
           "CREATE PROCEDURE find_seat(seat int, OUT later int) LANGUAGE plpgsql AS 'BEGIN later := seat + 1; END'")

    def call(text, *types):
        answer = a.connection.pgconn.exec_params(text.encode(), [b"1" if it == INT4 else None for it in types], types)
        return (answer.error_field(ord("C")) or answer.get_value(0, 0)).decode()

    expect_all(("{? = call next_seat(?)}", call("select * from next_seat($1,$2) as result", VOID, INT4), "2"),
               ("{call seat_after(?,?)}", call("select * from seat_after($1,$2) as result", INT4, VOID), "2"),
               ("call find_seat(?,?)", call("call find_seat($1,$2)", INT4, VOID), "2"))

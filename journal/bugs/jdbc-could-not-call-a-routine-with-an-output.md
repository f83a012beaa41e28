# JDBC could not call a routine with an output

Found by the tester of clients and connectors, a model. It is in 0.4.0.

**How it showed.** A `CallableStatement` such as `{? = call f(?)}` failed with 42883, "function f(void, integer) does not exist".

**Cause.** The driver passes a parameter of the type `void` for each output. The binder took those for arguments.

**Fix.** As in PostgreSQL, a call of a function leaves them out, whether that is a user's or built in. In a `CALL` they get their types from the procedure.

**Test.** `queries/jdbc_calls_a_routine_with_an_output.py`.

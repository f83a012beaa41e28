# JDBC could not name an output

Found by a tester of [an earlier fix](jdbc-could-not-call-a-routine-with-an-output.md), a model. It is in 0.4.0.

**How it showed.** `call find_seat(seat => ?, later => ?)` failed with 42883 if `later` was an output.

**Cause.** The binder looked for a parameter of the type `void` before it had taken the name off the argument.

**Fix.** In a `CALL` it looks within a named argument too.

**Test.** `queries/jdbc_calls_a_procedure_with_a_named_output.py`.

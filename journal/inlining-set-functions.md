# Inlining set-returning functions

After a wait, PostgreSQL tests a changed row again with the partner that it had. It does so through a stable SQL function in `FROM` too, because its planner has put the function's query in the place of the call. Here the call hid its conditions, so the row got new partners. Three tests showed that.

| option | verdict |
|---|---|
| Call the function again, and compare its rows | The fix that [was undone](the-fix-of-waiting-joins-that-was-undone.md) did. It cannot tell a new partner from a value that is computed anew |
| Inline in every statement | Changes plans, errors and the time of rights checks at the default level, where nothing needs it |
| Inline only where a row may be tested again | Chosen: in statements that lock or change rows, at PostgreSQL's READ COMMITTED |

Whether a statement locks is known only once it is bound, since a view may have the clause. So such a statement is bound twice, and its first plan stands if the second binding fails. Each body is first tried in a binder of its own, so that one which cannot be inlined stays a call and reports its own errors.

The arguments go into slots of their own. To put them in the place of parameters afterwards would not work: a subquery lists the outer slots that it reads when it is bound.
An inlinable `WITH` query was considered as the boundary that keeps `FOR UPDATE` off the function's tables. But it hides which slots the body reads until the optimizer has run, so the binder remembers the slots of the results instead.

**Cost.** Such a statement takes two to three times the binding, once for each plan, and at most 64 of its calls are inlined. Others pay nothing. An error in an inlined body has no line `SQL function …` in its context, as in PostgreSQL.

**Checks.** `session/tests/set_functions.rs` compares 28 functions, inlined and called. The matrix of waits (`tests/bugs/_lib/_waits.py`) has two of them as partners.

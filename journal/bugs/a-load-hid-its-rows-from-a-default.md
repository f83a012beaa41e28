# A load hid its rows from a default

Found by the developer who fixed routines and domains, a model.

**How it showed.** A stable default called a volatile function that counted the table's rows. In a `COPY`, it stored 0 for each.

**Cause.** A `COPY` into a plain table was a load unless a default was itself volatile, and a load holds its rows back.

**Fix.** It goes the way of an `INSERT` if its defaults may reach a volatile function, and may read the table. They may if a body names the table, a view or a table with policies, has `EXECUTE`, or is a standard one. To do so for every volatile function that is reached was rejected, since unrelated loads would lose their size.

**Cost.** Such a `COPY` has an ordinary transaction's limits, and writes each row before the function's next query.

**Test.** `routines/loops_and_handlers::rare_returns_and_drops_go_as_in_postgresql`

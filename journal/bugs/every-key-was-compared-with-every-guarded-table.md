# Every key was compared with every guarded table

Found by the tester of limits, a model, on 0.4.0.

**How it showed.** `CREATE INDEX` on 3,660 empty partitions froze its gateway's thread for 4 to 5 s at its commit.

**Cause.** To choose each table's guard, `Divider::guard` ranked every key for every table.

**Fix.** A key ranks the same for all tables but its own. So one pass keeps the best rank for others, and finds the key's own table by bisection. The guards chosen are the same.

**Tests.** `tests/bugs/limits/an_index_on_many_partitions_holds_up_no_other_session.py`.

**Cost.** Each commit sorts its few guarded tables.

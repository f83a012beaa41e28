# A lateral subquery gives a changed row a new partner

Found by the tester of the fixes to waiting joins, a model. **It is open.**

**How it showed.** At PostgreSQL's READ COMMITTED, a locking join with `LATERAL (… LIMIT 1)` waited for its outer row, and then joined it anew. The result is that of running after the rival. 0.4.0 has it.

**Cause, by reading.** `is_new_pair` does not look through a limit or a lock.

**Fix.** None was tried, since the release's last checks had begun.

**Test.** `locks/a_changed_row_keeps_its_partner_from_a_lateral_subquery.py` is marked.

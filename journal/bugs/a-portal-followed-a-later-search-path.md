# A portal followed a later search path

Found by the tester of clients and connectors, a model. It is in 0.4.0.

**How it showed.** A portal was bound, the session changed its `search_path`, and the first Execute read or wrote the other schema's table. asyncpg's cursors are bound in this way, so a job that opened one for each tenant got the last tenant's rows from all.

**Cause.** PostgreSQL plans a portal at its Bind. Here it is planned at its first Execute, or before the next write, under the settings of that moment.

**Fix.** A portal keeps the path of its Bind, with `$user` as it was then. If the session's differs, the statement is planned along the old one. It runs under the new one, so its routines look names up as they do in PostgreSQL.

**Cost.** A Bind and an Execute each copy a pointer.

**Tests.** `outcomes/a_portal_keeps_the_tables_that_it_was_bound_to.py` and `outcomes/a_portal_keeps_its_path_however_it_starts.py`. [A later fix](a-portal-followed-a-later-role.md) keeps the role too.

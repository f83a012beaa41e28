# A portal followed a later role

Found by the tester of clients and connectors, and again by a tester of [an earlier fix](a-portal-followed-a-later-search-path.md), both models. It is in 0.4.0.

**How it showed.** A portal that was bound under a tenant's role returned every tenant's rows after `RESET ROLE`. It also read from a schema of its path that only the later role could use.

**Cause.** The earlier fix kept only the path of the Bind. Policies and usable schemas were chosen for the role of the Execute.

**Fix.** A portal keeps the settings of its Bind, and is planned for that role. It runs as the present one, which is what `current_user` gives. PostgreSQL checks a query's rights at its Bind and a write's at its Execute, so a write is planned for the present role too.

**Cost.** After a change of role, a bound write is planned twice, and needs the rights of both roles. PostgreSQL asks only for those of the second.

**Tests.** `outcomes/a_portal_keeps_the_role_that_it_was_planned_for.py` and `outcomes/a_portal_keeps_the_policies_and_tables_of_its_bind.py`.

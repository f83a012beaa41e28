# The gateways reclaimed the work of `upgrade`

Found by the tester of the operator's tools, a model. It is in 0.5.0. Class S5.

**How it showed.** With no fault, `ledgerline upgrade` could not rewrite a table of 400,000 rows. It got 40001, "another session changed the table, or gave this change up".

**Cause.** A lease is reclaimed early if every gateway says that it does not hold it. The command runs its session in its own process, which no survey asks.

**Fix.** From cluster version 11 on, a lease says whether a command holds it. Such a lease is reclaimed only once it has missed three renewals, which is 90 s. `restore --table` gains the same.

**Test.** `backup/an_upgrade_outlasts_the_gateways_search_for_abandoned_work.py`.

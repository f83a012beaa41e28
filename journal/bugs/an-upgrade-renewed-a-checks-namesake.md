# An upgrade renewed a check's namesake

Found by the tester of [the renewal of checks](a-misread-check-emptied-a-restored-table.md), a model.

**How it showed.** A domain over a domain had a check of the same name. Each `upgrade` renewed the outer one, and a dump still restored the table empty.

**Cause.** The table's copy was traced to its domain by name alone.

**Fix.** It is traced by its expression too, with the test that the binder uses.

**Test.** `backup/an_upgrade_renews_a_domains_check_that_has_a_namesake.py`.

# Failed runs of the suite after 0.4.0

## e9aece63

72 of 74 parts passed.

- `with_one_machine_gone_and_another_restarted_an_operator_restores_the_quorum` looked for 40001 in psql's output. The first superuser's login now fails without its catalog, as it should, and psql prints no code for a login.
  The test now looks for that error's text. No second reader has checked that change yet.
- `access/a_view_that_is_dropped_or_narrowed_gives_no_more_rights.py` held while it was marked, and did so in four more runs. The likely reason is that a view which is written through is now guarded like a table. That was not traced, and the test tries only writes.

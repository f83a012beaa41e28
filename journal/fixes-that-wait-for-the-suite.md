# Fixes that wait for the suite

These were written and not merged, because the whole suite had not run on them. Their reproductions are still marked. Apply one with `git apply --3way`, run `scripts/list-known-issues --write` and `make test`, and delete its patch.

- [Pending checks, upserts and families of partitions](patches/pending-checks-and-families-of-partitions.patch)
- [Full disks, drops and purges](patches/full-disks-drops-and-purges.patch)
- [Faults that meet a change of members](patches/faults-that-meet-a-change.patch). It records a failed run of the simulator.
- [An export's claim on its folder, and its time](patches/exports-claim-their-folder.patch)

## A failed run of the suite

On e9aece63, 72 of 74 parts passed.

- `with_one_machine_gone_and_another_restarted_an_operator_restores_the_quorum` looked for 40001 in psql's output. The first superuser's login now fails without its catalog, as it should, and psql prints no code for a login.
  The test now looks for that error's text. No second reader has checked that change yet.
- `access/a_view_that_is_dropped_or_narrowed_gives_no_more_rights.py` held while it was marked, and did so in four more runs. The likely reason is that a view which is written through is now guarded like a table. That was not traced, and the test tries only writes.

# The release of 0.4

**The problem.** Every later release must open what 0.4 has stored, and the last fixes had to pass the whole suite together.
**The decision.** Record a backup and two directories with every new kind of object, and judge the suite on a clean clone and an idle machine.

## The recordings

`tests/backups/0.4.sql` makes each new encoding of an index, partitions, policies, exclusion constraints and the new types. Its check gives the same output on PostgreSQL 18.
The binary of f78fcee7 made the recordings. No encoded type has changed since, and the suite opens them with the binary that it builds.

## Runs of the suite

| commit | load average | outcome |
|---|--:|---|
| 837b046e | 110 to 190 | All 74 parts passed |
| e2ce7619 | about 300 | **Two tests of real clusters failed.** Stocking 48 journals and 300 subscribers got 40003. And the check of 0.4's killed directory printed a warning first |
| b5a9bfa5, a clean clone | about 90 | **That warning came again** |

Two optimised builds ran beside the second, one of them at a higher priority. The 40003 was not traced, and did not recur.

All answers after the warning were right. It was first taken for a silent gateway's, and a second review showed that this query cannot give that one. By elimination it is the first superuser's login, which warns
where it would get 40001 for the catalog. Stopping storage and the sequencer for 2.6 s gives the same output. It did not show in 22 starts by hand, only while the other tests start their clusters, one of them with 500 processes.
So the machine probably stalled, but **why the catalog was late is not known.** The test already began again after a 40001. It now does so too after that warning, if it comes first and every answer is right, as a second review asked.

## PostgreSQL's regression scripts

`scripts/compare-scripts` ran the 23 scripts for this release's features against PostgreSQL 18, on f78fcee7. Of 12,716 statements, 9,616 got its answer, 918 were refused, 1,418 depended on a refusal, and 500 cannot be compared.
The other 264 differ: 93 in the code of an error, 59 in the catalogs, 49 fail only here, 35 fail only there, and 28 have another answer.
Of those 28, nine are plans, fourteen are the type of a catalog's column, three are phrases at position 16,383 for which the script expects our answer, and two follow a statement that only PostgreSQL failed.

One difference was mended: a partition could replace or rename a trigger that it had inherited.

## Left out

Collations under which different strings are equal stay refused. Equality, hashing and grouping all rest on equal strings having equal bytes, in the optimizer too. Each place that was missed would be a wrong answer.

## Second reviews

| change | verdict |
|---|---|
| A quarter of the simulator's seeds have slow flushes | As strict. The new settings are drawn last, and no rule changed. A pinned seed may take another path, as after any change to a role |
| The mutants' runner hunts side by side | As strict. A catch still counts only if its seed or its test passes without the mutant |
| Nineteen mutants name a crate's test | Each must still be caught, but these no longer say anything about the simulator |
| The recorder judges two more waits for health | Stricter. Both used to end the run in silence |

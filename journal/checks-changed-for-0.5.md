# Checks that were changed for 0.5

A test that is changed along with the code may hide the bug that it was meant to find. So a second reader, who had written none of them, read every change to an existing
test, check or mutant since 0.4.1. **Four were weaker than before, and have been made strict again.** The reader was a model, so these verdicts are model-labelled.
They come from reading the diffs. The scripts and reproductions that became stories had another reader, and are not listed here.

## Weaker, and restored

| check | what was lost | now |
|---|---|---|
| The simulator's oracle of locks and grants | It excused the new mark of `FOR SHARE` by its operation. The touch of a shared update has the same one, so that too could rest on a mere read, or pass a `FOR SHARE` | A touch counts as a mark only if its client did not write that key |
| The checker's assertion that generations rise | It became a warning, which is right across two histories. But then no scenario with one history noticed a fall | The checker counts such topologies, and those scenarios demand none |
| The router's stories of machines that are put back | They run at the newest version, so nine left version 9 unnoticed. A cluster has that version's rules until `upgrade` | They run at both |
| The mutant "a start of the whole cluster waits for no store" | It followed a rename, and so took away every witness. A test of gateways alone would have caught it | It takes away only the nodes with data |

## Replaced, since the old one could not stand

| test | was the old one wrong? | as strict? |
|---|---|---|
| `a_primary_that_is_cut_off_from_its_backup…` | Yes. It wanted `promote` to succeed beside a primary that it cannot hear, and that primary to stop. See [the proof](fencing-an-old-primary.md) | Yes. The old check stays if `promote` succeeds, and a refusal has three of its own |
| `an_old_primary_that_was_long_cut_off…` | Yes, likewise | Yes. The primary returns in the same state, and the refusal is a new demand |
| `a_right_that_0_4_0_left_to_a_former_owner…` | Yes. That right is stored like any grant, and another test wants it listed | It promises less, since the operator revokes the right. It demands the refusal, the exact list and 42501 |
| `a_caught_shift_of_keys…` | It held on PostgreSQL, by the order of its heap. Without that order it contradicts another test | It has one exact answer for four cases. That was already the product's answer, so no bug was fixed |
| The `unnest` case of `a_changed_row_gets_no_new_partner_from_a_subquery` | It held on PostgreSQL, which returns a stale value that loses an update if it is stored | It has one exact value, which differs from PostgreSQL's on purpose |
| `a_child_that_has_not_waited…` in `lock_marks.rs` | Yes. It allowed a commit that it should not have | Stricter |
| Nine mutants of the old recheck | The code that they quoted is gone | Their tests remain, and the new rules have their own mutants |

## As strict, or stricter

| change | why |
|---|---|
| `--primary-is-down` in two tests of a promotion | Their primary is killed, or cannot write an answer. Checks and limits are the same |
| `--rights-reviewed` in four tests of `upgrade` | The review has its own test |
| `a_machine_that_returns_with_a_lost_history_does_not_panic` stops the laggard's clock | Otherwise the new rule prevents the fork that it needs. Both checks are the same |
| The exact listing of `pg_locks` in `roles.rs` | It has two more rows, and is still exact |
| `second-history`: fewer cuts get through in one kind, and a fifth of the seeds have version 9 | The same alarm is demanded on less proof |
| The simulator drops an order to stop that is in flight when its process is killed | A real connection ends with its process |
| A topology's version in the oracle may jump to its era's first | It is still one exact number |
| The operator of `out-of-touch` | Only that new scenario has one |
| `verify_rechecks`, the sizes of a staged load, and two variants less in `first_errors.story` | They only add demands |
| The mock's atomic conditional write, and tests that drop `AWS_*` | No check changes |
| The other mutants whose quotes changed | Each plants the same bug |
| `scripts/upgrade-drill.patch` is gone | The drill now has a real older version |

## What nobody had listed

Of these changes, only the router's stories above were weaker. The simulator's workload now marks `FOR SHARE` as SQL does, so it takes a plain shared lock only at READ COMMITTED.

One older weakness remains. `a_former_owner_of_0_4_0_loses_her_columns_by_the_upgrade` checks nothing while the changelog mentions the leftover right.
The test of the review covers that case.

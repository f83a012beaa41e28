# The mutants that survived 0.4.1

**The problem.** Sixteen mutants were not caught in [a run before the release](the-release-of-0.4.1.md#mutants), at 1,500 seeds each. So nothing showed that a test would notice the loss of their rules.
**The decision.** Each now names a test that forces its case. More seeds would cost minutes for each mutant, and any change to a role sends them down other paths.
**The number.** All 16 are caught, each by a test that takes under a second and passes without it. Eleven of those tests are new. None showed a bug in the product, and no mutant's edit was changed or deleted.

## Why each survived

| mutant | why it survived | the test that catches it | what the mutant does there |
|---|---|---|---|
| A partition may change beside its parent | Enforced twice: a command that recurses relies on its partitions itself. One with `ONLY` does not | New: `a_partition_keeps_what_only_its_parent_is_told_to_ask` | A partition drops `NOT NULL` while its parent sets it |
| A REVOKE overlooks a grant from after its snapshot | Enforced twice: a `REVOKE` on a table locks its rights, which brings the news. `ALTER DEFAULT PRIVILEGES`, `DROP OWNED` and `ALTER ROLE` have only this rule | New: `a_revoke_meets_a_grant_although_it_names_no_object` | The right stays |
| A router takes a slice that follows another history's | Enforced twice, by reading: in its story [the sequencer raises the same alarm](bugs/a-second-witness-hid-a-mutant.md) | `a_refilled_journal_is_noticed_by_a_tail_alone` | No alarm |
| A new router shows no digest that the sequencer has kept | Enforced twice, by reading: [a journal shows the sequencer its last batch](bugs/a-lagging-router-hid-a-refilled-journal.md), if it can reach it | New: `a_new_router_notices_a_refilled_journal_that_the_sequencer_cannot_hear` | No alarm |
| A single read keeps its plan whatever the snapshot's schema | Not reached: in its tests the gateway has heard of the change before the read begins | New: `a_single_read_heeds_a_change_that_its_gateway_has_slept_through` | A row is read after a `REVOKE` |
| A large commit is not weighed against the stores' room | The runner deleted the simulator's tests | `a_commit_that_is_larger_than_the_room_is_refused_unless_it_frees_room` | It commits |
| Overloaded stores are sent every read twice | The same | `no_read_is_sent_twice_while_every_replica_is_slow` | Reads are sent again |
| An outcome is told before a journal has its cut | The same | `no_outcome_is_told_until_a_journal_has_its_cut` | It is told |
| A journal appends before any tail has matched | Its hunt ended at [seed 321](#seed-321-of-second-history). It survives the other seeds below 1,500 too | New: `a_new_leader_appends_nothing_until_a_tail_has_matched` | An append is durable at once |
| A store answers a reader of another history | The same | New: `a_reader_of_another_history_is_sent_elsewhere` | It answers with its row |
| Index: a file is copied in the middle of a flush | No seed showed it. A test of the index fails too, but only by asking the mutated function | New: `a_file_that_is_ready_during_a_flush_shows_older_readers_none_of_that_flush` | An old snapshot sees a later row |
| A page of the row log runs past the end of its span | No seed showed it. The reader must ask a node that the range has left | New: `a_page_of_the_row_log_ends_where_its_range_left_the_node` | The page skips a commit |
| Last copy: a peer reads its rows before it has flushed them | No seed showed it, though [seed 265 once did](when-the-redesigns-met.md). A row must go bad as both peers write it | New: `a_damaged_file_is_kept_until_its_peers_have_read_what_they_had_yet_to_flush` | The replica with the only sound copy of a row loses it |
| A waiter moves beyond the epoch of the rows that it was sent | Enforced twice: such a waiter drops those rows, which has a mutant of its own. By reading, this one now costs only a conflict or a round trip. It survived 4,000 seeds | New: `a_waiter_moves_no_further_than_the_rows_that_it_was_sent` | A needless conflict |
| A savepoint forgets the base that it lies within | No seed showed it. A write must be without its lock, and share its snapshot with one that is rolled back | New: `a_write_from_before_a_savepoint_still_rests_on_its_own_snapshot` | A rival's commit is overwritten |
| A spill forgets that the table which it replaced must stay empty | It had no verdict, since seed 41 of `loads` failed without it too | `a_spilled_transaction_loses_to_any_writer_of_a_table_that_it_has_copied_and_to_no_other` | The spill does not lose to a rival's insert |

Whether 50,000 seeds would catch the seven that were left to `storm` and `second-history` was not tried.

## The runner

It removed the simulator's own tests from its copy, to save their build. Three later mutants named those tests, and it said "every test passes" of none. It now builds them, and says "no test was run" if a name matches nothing.

## Seed 321 of `second-history`

It failed without any mutant, with "nothing commits". The scenario had put all but the journals back to older disks. It had also kept the journals from hearing of cuts, so it expected them to have no proof, and commits to go on.
But the topology had changed after those disks were imaged, and journals are told of such a cut at once. All six replicas showed its epoch, 3852, and the cluster stopped. **The alarm was true, and the scenario was wrong.**

The scenario now expects a stop if a journal has kept such a cut, and commits otherwise, as before. Seeds 0 to 1,499 pass, and `make test` runs 321.

# Bugs

Each page tells how one bug showed, its cause, its fix and its test. The open ones are also among [the known issues](../../README.md#known-issues).
`scripts/index-bugs` writes this index.

- ["Sold out" after a rewrite](sold-out-after-a-rewrite.md)
- [`--no-compare` trusted generated columns](no-compare-trusted-generated-columns.md)
- [`backup --follow` dropped its working certificates](a-follower-dropped-its-working-certificates.md)
- [`CREATE TABLE AS` took a variable for a column](create-table-as-took-a-variable-for-a-column.md)
- [`EXPLAIN ANALYZE` counted hidden rows](explain-analyze-counted-hidden-rows.md)
- [`force-rejoin` of an empty replica lost commits](force-rejoin-takes-an-empty-replica.md)
- [`force-rejoin` overlooked the last cuts](force-rejoin-overlooked-the-last-cuts.md)
- [`force-rejoin` overlooked those who had seen more](force-rejoin-overlooked-witnesses.md)
- [`force-rejoin` took a damaged log for a short one](force-rejoin-took-a-damaged-log.md)
- [`force-rejoin` trusted disks that nobody could judge](force-rejoin-trusted-an-image.md)
- [`FOUND` and `ROW_COUNT` were set by statements that leave them alone](found-was-set-by-utility-statements.md)
- [`hostile-statements` counted its own waits as the server's](hostile-statements-timed-its-own-threads.md)
- [`LIKE` copied a check as not valid](like-copied-a-check-as-not-valid.md)
- [`LOCK` of a view asked for no right below it](locking-a-view-asked-for-no-right-below.md)
- [`mode()` counted equal text queries apart](mode-counted-equal-text-queries-apart.md)
- [`NOT IN` implied nothing, and followed from nothing](not-in-implied-nothing.md)
- [`pg_has_role` outlived a REVOKE](pg-has-role-outlived-a-revoke.md)
- [`pg_xact_status` confirmed a commit whose cut no journal had](an-outcome-was-told-before-a-journal-had-its-cut.md)
- [`restore --table` refused a composite type that was only widened](a-restore-refused-a-widened-type.md)
- [`run` did not start on a full disk after a loss of power](run-did-not-start-on-a-full-disk.md)
- [`run` took over a directory that was not its own](run-takes-a-directory-that-is-not-its-own.md)
- [`scale` did not wait for the machines that it added](scale-does-not-wait-for-new-machines.md)
- [`scale` forgot whose places the stand-ins held](scale-forgot-the-stand-ins.md)
- [`scale` left two replicas in one zone](scale-leaves-replicas-in-one-zone.md)
- [`SKIP LOCKED` and `pg_current_xact_id()` waited 2 s for a restarted checker](a-pick-died-with-its-checker.md)
- [`SKIP LOCKED` passed a free row during a scale](skip-locked-passed-a-row-during-a-scale.md)
- [`sslmode=prefer` meant plain text](prefer-meant-plain-text.md)
- [`tsvector_update_trigger` joined its columns before it parsed them](the-vector-trigger-joined-its-columns.md)
- [A `GRANT` of a membership passes an open `REVOKE`](a-grant-of-a-membership-passes-an-open-revoke.md)
- [A `LATERAL` subquery computed from the row as it was before a wait](a-lateral-subquery-computed-from-the-old-row.md)
- [A `MERGE` counted its lost partners once](a-merge-counts-lost-partners-once.md)
- [A `MERGE` from a left join lost an update](a-merge-from-a-left-join-lost-an-update.md)
- [A `MERGE` with a volatile condition acted on a changed row](a-merge-with-a-volatile-condition-acts-on-a-changed-row.md)
- [A `name` that was no column had the database's collation](a-name-had-the-databases-collation.md)
- [A `REVOKE` passes an open `GRANT` on a table](a-revoke-passes-an-open-grant-on-a-table.md)
- [A backfill failed with its checker](a-backfill-failed-with-its-checker.md)
- [A backfill was too large](a-backfill-was-too-large.md)
- [A backslash in a login's options stayed](a-backslash-in-options-stayed.md)
- [A backup held a whole epoch](a-backup-held-a-whole-epoch.md)
- [A backup is not resumed after a move](a-backup-is-not-resumed-after-a-move.md)
- [A backup joined two histories (K7)](a-backup-joined-two-histories.md)
- [A backup loses its end unnoticed](a-backup-loses-its-end-unnoticed.md)
- [A backup of short rows took too much memory](a-backup-of-short-rows-took-too-much-memory.md)
- [A backup stalled on a slow link](a-backup-stalled-on-a-slow-link.md)
- [A backup whose snapshot was lost did not start over](a-backup-did-not-start-over.md)
- [A backup wrote to a bare mount point](a-backup-wrote-to-a-bare-mount-point.md)
- [A bad block took its whole epoch from the row log](a-bad-block-took-its-whole-epoch.md)
- [A bad file in level 0 costs its store](a-bad-file-in-level-0-costs-its-store.md)
- [A batch of an online build copied deleted rows](a-batch-copied-deleted-rows.md)
- [A binary COPY dropped what followed its trailer](a-binary-copy-dropped-what-followed-its-trailer.md)
- [A blind `MERGE` obeyed the policies for `SELECT`](a-blind-merge-obeyed-policies-for-select.md)
- [A block of a sequence outlived setval](a-block-outlived-setval.md)
- [A block took its own unlock for a loss](a-block-took-its-own-unlock-for-a-loss.md)
- [A booking failed with its neighbour](a-booking-failed-with-its-neighbour.md)
- [A borrowed shared lock was exclusive](a-borrowed-shared-lock-was-exclusive.md)
- [A bound copy of a table had an earlier role's rows](a-bound-copy-of-a-table-had-an-earlier-roles-rows.md)
- [A bound insert failed for another partition](a-bound-insert-failed-for-another-partition.md)
- [A bound write followed its table's name](a-bound-write-followed-its-tables-name.md)
- [A bound write follows a partition's name](a-bound-write-follows-a-partitions-name.md)
- [A busy checker skipped its report, and passed for dead](a-busy-checker-skipped-its-report.md)
- [A busy checker's report showed no movement, and it passed for dead](a-busy-checkers-report-showed-no-movement.md)
- [A CALL computed its arguments after each commit](a-call-computed-its-arguments-after-each-commit.md)
- [A cancel between two tries became 40001](a-cancel-between-two-tries-became-40001.md)
- [A cancelled advisory lock stayed taken](a-cancelled-advisory-lock-stayed-taken.md)
- [A cancelled index build went on waiting for a writer](a-cancelled-build-waited-for-a-writer.md)
- [A cancelled member of a group was answered before its locks were free](a-cancelled-member-kept-its-locks.md)
- [A cascade crossed a publication's filter](a-cascade-crossed-a-publications-filter.md)
- [A cascade had a queue for each table](a-cascade-had-a-queue-for-each-table.md)
- [A cascade passed a table whose triggers were disabled](a-cascade-passed-disabled-triggers.md)
- [A cascade ran a stranger's imported trigger as the superuser](a-cascade-gave-an-imported-trigger-more-rights.md)
- [A cascade skipped the triggers of a generated column](a-cascade-skipped-the-triggers-of-a-generated-column.md)
- [A cast did not bound a delta](a-cast-did-not-bound-a-delta.md)
- [A caught shift of keys has no one answer](a-caught-shift-of-keys-has-no-one-answer.md)
- [A caught swap of keys reported a duplicate](a-caught-swap-of-keys-reported-a-duplicate.md)
- [A caught update missed its first error](a-caught-update-missed-its-first-error.md)
- [A caught write in a union returned no row](a-caught-write-in-a-union-returned-no-row.md)
- [A caught write returned no rows](a-caught-write-returned-no-rows.md)
- [A caught write returned unchecked rows](a-caught-write-returned-unchecked-rows.md)
- [A change of a family missed a rival on a partition that it left alone](a-change-missed-a-partition-that-it-left-alone.md)
- [A change of a table did not ask for USAGE on just what it computed](usage-was-not-asked-for-what-was-computed.md)
- [A change of a view failed for its table's own writers](a-change-of-a-view-failed-for-its-tables-writers.md)
- [A change of schema hung at a gateway that was cut off](a-change-of-schema-hung-at-a-cut-off-gateway.md)
- [A change of schema outlived its right](a-change-of-schema-outlived-its-right.md)
- [A change of schema outlives its author's membership](a-change-outlives-its-authors-membership.md)
- [A change of schema that did nothing passed its open rival](a-change-that-did-nothing-passed-its-rival.md)
- [A change of schema was run again for ever](a-change-of-schema-was-rerun-for-ever.md)
- [A change of voters made reads wait for a paused leader](a-change-of-voters-made-reads-wait-for-a-paused-leader.md)
- [A change was sent although its publication left it out](a-change-was-sent-although-it-was-left-out.md)
- [A change was sent by a later definition of its table](a-change-was-sent-by-a-later-definition.md)
- [A changed row got a new partner in a partition](a-changed-row-got-a-new-partner-in-a-partition.md)
- [A changed row got new partners](a-changed-row-got-new-partners.md)
- [A changed row was tested further than in PostgreSQL](a-changed-row-was-tested-too-far.md)
- [A changed view or definer still gave rows](a-changed-view-or-definer-still-gave-rows.md)
- [A checker that was only slow lost its locks](a-slow-checker-lost-its-locks.md)
- [A checker's old news stood for a newer snapshot](old-news-stood-for-a-newer-snapshot.md)
- [A child missed a parent that was newer than its statement](a-child-missed-a-parent-that-was-newer-than-its-statement.md)
- [A child missed the parent that its trigger had seen](a-child-missed-the-parent-that-its-trigger-saw.md)
- [A child was accepted under a parent that was replaced](a-child-was-accepted-under-a-replaced-parent.md)
- [A closed source still drew numbers](a-closed-source-still-drew-numbers.md)
- [A cluster had left the ports on which it was sought](a-cluster-left-the-ports-on-which-it-was-sought.md)
- [A cold start without checkers called no roll](a-cold-start-without-checkers-called-no-roll.md)
- [A column called system_user could not be read](a-column-called-system-user-could-not-be-read.md)
- [A column in an IN list changed the type of its constants](a-column-in-a-list-changed-its-constants-types.md)
- [A column that a trigger names could change its type](a-triggers-column-changes-its-type.md)
- [A column that only a partition generated stopped a cut-over](a-column-that-only-a-partition-generated-stopped-a-cut-over.md)
- [A comment on a view failed its readers](a-comment-on-a-view-fails-its-readers.md)
- [A commit on barely later images of the journals was dropped in silence](barely-later-journals-were-dropped-in-silence.md)
- [A commit waited for a snapshot that was lost](a-commit-waited-for-a-lost-snapshot.md)
- [A concurrent build hung behind a chain of waits](a-concurrent-build-hung-behind-a-chain-of-waits.md)
- [A concurrent change waited for the writers that waited for it](a-concurrent-change-waited-for-its-own-waiters.md)
- [A condition split a group of equal values](a-condition-split-a-group-of-equal-values.md)
- [A copied zero byte was an empty string](a-copied-zero-byte-was-an-empty-string.md)
- [A COPY failed for a row that its trigger waited for](a-copy-failed-for-a-row-that-its-trigger-waited-for.md)
- [A COPY fails after a change of a partition](a-copy-fails-after-a-partitions-change.md)
- [A COPY into a partition missed later parents](a-copy-into-a-partition-missed-later-parents.md)
- [A copy kept asking a dead replica](a-copy-kept-asking-a-dead-replica.md)
- [A copy on a standby lacked row security](a-copy-on-a-standby-lacked-row-security.md)
- [A copy showed a row whose right had been revoked](a-copy-showed-a-revoked-row.md)
- [A copy that started again kept the schema of its first snapshot](an-import-began-again-with-an-old-schema.md)
- [A copy that started again lacked the new partitions](a-copy-that-started-again-lacked-the-new-partitions.md)
- [A COPY was sent a setting](a-copy-was-sent-a-setting.md)
- [A count told a revoked value](a-count-told-a-revoked-value.md)
- [A crowd buried storage](a-crowd-buried-storage.md)
- [A crowd failed idle roles and superusers](a-crowd-failed-idle-roles-and-superusers.md)
- [A cursor FOR UPDATE returned rows that had gone](a-locking-cursor-shows-old-rows.md)
- [A cursor kept tables that it did not read](a-cursor-kept-tables-that-it-did-not-read.md)
- [A cursor kept the table of a join that cannot match](a-cursor-kept-a-join-that-cannot-match.md)
- [A cursor let go of a left join's table](a-cursor-let-go-of-a-left-joins-table.md)
- [A cursor locked rows that it had not fetched](a-cursor-locks-rows-that-are-not-fetched.md)
- [A cursor read a replaced table as empty](a-cursor-read-a-replaced-table.md)
- [A cursor saw what SET CONSTRAINTS wrote](a-cursor-saw-what-set-constraints-wrote.md)
- [A cursor showed half of a transfer](a-cursor-showed-half-of-a-transfer.md)
- [A cursor's table could be dropped](a-cursors-table-could-be-dropped.md)
- [A cut-over kept the values of a replaced field](a-cut-over-kept-a-replaced-field.md)
- [A cut-over overlooked a new cast beside a new NOT NULL](a-cut-over-overlooked-a-new-cast-beside-a-new-not-null.md)
- [A cut-over overlooked a second change of one object](a-cut-over-overlooked-a-second-change-of-one-object.md)
- [A cut-over overlooked another order of fields](a-cut-over-overlooked-another-order-of-fields.md)
- [A cut-over overlooked arguments, results and collations](a-cut-over-overlooked-arguments-results-and-collations.md)
- [A cut-over overlooked the keys of a view's JSON](a-cut-over-overlooked-the-keys-of-json.md)
- [A cut-over overlooked whole kinds of object](a-cut-over-overlooked-whole-kinds-of-object.md)
- [A cut-over refused a change that both sides had made](a-cut-over-refused-a-change-that-both-sides-had-made.md)
- [A cut-over that was called off left both sides closed](a-cut-over-that-was-called-off-left-both-sides-closed.md)
- [A cut-over took the operator's word for a change of schema](a-cut-over-took-the-operators-word-for-a-change-of-schema.md)
- [A cut-over went ahead without a partition's own key](a-cut-over-went-ahead-without-a-partitions-own-key.md)
- [A damaged log was trimmed before it had caught up](a-damaged-log-was-trimmed.md)
- [A damaged note condemned a sound manifest](a-damaged-note-condemned-a-sound-manifest.md)
- [A damaged note of a backup's reach blocked every restore](a-damaged-reach-blocked-every-restore.md)
- [A database in use was dropped](a-database-in-use-was-dropped.md)
- [A dead gateway blocked pollers and `DROP DATABASE` for good](a-dead-gateway-blocked-pollers-for-good.md)
- [A dead name server failed every new connection](a-dead-name-server-failed-every-dial.md)
- [A dead replica waited for an heir that lagged](a-dead-replica-waited-for-a-lagging-heir.md)
- [A deadlock of 65 transactions was never found](a-long-deadlock-was-never-found.md)
- [A deep queue on a slow link fails a long read](a-deep-queue-on-a-slow-link-fails-a-long-read.md)
- [A default kept its column's old precision](a-default-kept-its-columns-old-precision.md)
- [A deferrable constraint refused a swap in the middle of its statement](a-deferrable-constraint-refused-a-swap.md)
- [A deferred check was made of a row that was gone](a-deferred-check-of-a-row-that-was-gone.md)
- [A deferred trigger's notice came with a later statement](a-deferred-notice-came-late.md)
- [A deferred unique key kept its table busy](a-deferred-unique-key-kept-its-table-busy.md)
- [A DELETE through a view checked no right on its table](a-delete-through-a-view-checked-no-right-on-its-table.md)
- [A deleted row stayed in an index after a change of a type](a-deleted-row-stayed-in-an-index-after-a-change-of-a-type.md)
- [A delta passed another although its transaction had learned of that one](a-delta-passed-what-its-transaction-had-learned.md)
- [A delta waited at its commit without limit](a-commit-waits-without-limit.md)
- [A delta was applied twice](a-delta-was-applied-twice.md)
- [A demote reported a switch that had been undone](a-demote-reported-an-undone-switch.md)
- [A demote waited for ever for a lost slot](a-demote-waited-for-a-lost-slot.md)
- [A detached partition's changes were not sent](a-detached-partitions-changes-were-not-sent.md)
- [A discard that was rolled back hid temporary tables](a-discard-that-was-rolled-back-hid-temporary-tables.md)
- [A discarded run set a sequence back in silence](a-discarded-run-set-a-sequence-back.md)
- [A disk counted as slow for good, so a dead replica was never replaced](a-disk-stayed-slow-for-good.md)
- [A disk of an earlier cluster replaced the running one's data](a-disk-of-an-earlier-cluster-takes-over.md)
- [A domain was dumped before the types in its functions](a-domain-was-dumped-too-early.md)
- [A domain was not checked in variables, or in rows read from text](a-domain-was-not-checked.md)
- [A domain was validated beside an open copy of an old value](a-domain-was-validated-beside-an-open-copy.md)
- [A domain's check ran a function that the role might not call](a-domains-function-was-open-to-all.md)
- [A domain's check took its column's collation](a-domains-check-took-its-columns-collation.md)
- [A domain's old value was refused in three more places](a-domains-old-value-was-refused-in-three-more-places.md)
- [A domain's old values were tested again](a-domains-old-values-were-tested-again.md)
- [A domain's unsupported check stopped every cut-over](a-domains-unsupported-check-stopped-every-cut-over.md)
- [A dozing subscriber never reopens its stream](a-dozing-subscriber-never-reopens-its-stream.md)
- [A draw from a sequence made a statement's old rows pass for new](a-draw-made-old-rows-pass-for-new.md)
- [A drill passed for a promotion](a-drill-passed-for-a-promotion.md)
- [A driver's query for types read the catalog for each table](a-drivers-query-for-types-read-the-catalog-for-each-table.md)
- [A drop of an unread view met a change below it](a-drop-of-an-unread-view-meets-a-change-below.md)
- [A dropped root's hidden columns were sent](a-dropped-roots-hidden-columns-were-sent.md)
- [A dropped sequence left its position behind](a-dropped-sequence-left-its-position.md)
- [A dump changed views, or left them out](views-that-a-dump-changed.md)
- [A dump could not give its database away](a-dump-could-not-give-its-database-away.md)
- [A dump disabled a trigger before creating it](a-dump-disabled-a-trigger-before-creating-it.md)
- [A dump forgets the rules of old SQL](a-dump-forgets-the-rules-of-old-sql.md)
- [A dump had a constraint whose statement failed](a-dump-had-a-constraint-that-failed.md)
- [A dump kept its transaction_timeout](a-dump-kept-its-transaction-timeout.md)
- [A dump lost a table whose check calls a function](a-dump-lost-a-table-whose-check-calls-a-function.md)
- [A dump lost a table whose default needs parentheses](a-default-without-its-parentheses.md)
- [A dump put a table before its text search configuration](a-dump-put-a-table-before-its-search-configuration.md)
- [A dump refreshed materialized views by name](a-dump-refreshed-views-by-name.md)
- [A duplicate did not wait for a row whose key was changing](a-duplicate-does-not-wait-for-a-moving-row.md)
- [A failed `REINDEX DATABASE` named no index](a-failed-reindex-named-no-index.md)
- [A failed COPY undid the statement before it](a-failed-copy-undid-the-statement-before.md)
- [A failed export left its summary](a-failed-export-left-its-summary.md)
- [A failed FETCH forgot what its cursor had read](a-failed-fetch-forgot-its-reads.md)
- [A failed load kept the disks full](a-failed-load-kept-the-disks-full.md)
- [A failed start logged no JSON](a-failed-start-logged-no-json.md)
- [A failed statement stopped its transaction's clock](a-failed-statement-stopped-its-transactions-clock.md)
- [A far journal never seemed awake](a-far-journal-never-seemed-awake.md)
- [A fence took sound rows whose keys were long](a-fence-took-sound-rows-with-long-keys.md)
- [A fence took the live rows around deleted ones](a-fence-took-the-rows-around-deleted-ones.md)
- [A fetch was counted for another statement](a-fetch-was-counted-for-another-statement.md)
- [A few loads used up the open files](a-few-loads-used-up-the-open-files.md)
- [A few long rows made a read long](a-few-long-rows-made-a-read-long.md)
- [A field of a whole row was not its column](a-field-of-a-row-was-not-its-column.md)
- [A file that could not be opened cost its store](a-file-that-could-not-be-opened-cost-its-store.md)
- [A file that had not come ended the row log](a-file-that-had-not-come-ended-the-row-log.md)
- [A finished restore stayed marked as unfinished](a-finished-restore-stayed-marked.md)
- [A folder's marker counted as a file (L26)](a-folders-marker-counted-as-a-file.md)
- [A forced drop ended anybody's session](a-forced-drop-ended-anybodys-session.md)
- [A forced drop waits for an open change of schema](a-forced-drop-waits-for-a-change-of-schema.md)
- [A foreign key read a partition's wrong columns](a-foreign-key-read-a-partitions-wrong-columns.md)
- [A foreign key that was added after DISABLE TRIGGER ALL was off](a-later-foreign-key-was-off.md)
- [A foreign key's action ran as a statement on each partition](an-action-ran-as-a-statement-on-each-partition.md)
- [A foreign key's action ran as whoever changed the parent](a-cascade-ran-as-the-parents-writer.md)
- [A foreseen lock made others skip a free row](a-foreseen-lock-was-a-real-one.md)
- [A forgotten move was guessed at](a-forgotten-move-was-guessed-at.md)
- [A former owner kept her rights on columns](a-former-owner-kept-rights-on-columns.md)
- [A former owner kept what it had granted to itself](a-former-owner-kept-its-grants.md)
- [A former owner's rights outlive the upgrade](a-former-owners-rights-outlive-the-upgrade.md)
- [A former serial's sequence passed for the identity's](a-serials-sequence-passed-for-the-identitys.md)
- [A found index passed a swap of its column](a-found-index-passed-a-swap-of-its-column.md)
- [A founder that had flushed nothing vouched for a range that it was joining](an-unflushed-founder-vouched-as-a-joiner.md)
- [A frame's offset could not read an outer column](a-frames-offset-could-not-read-an-outer-column.md)
- [A frozen checker was not replaced for 10 s for each million locks](a-frozen-checker-with-many-locks-was-not-replaced.md)
- [A frozen or dead switch stopped all commits](a-switch-stopped-all-commits.md)
- [A full disk refused a DELETE](a-full-disk-refused-a-delete.md)
- [A full gateway dropped its listeners](a-full-gateway-dropped-its-listeners.md)
- [A function captured a cast](a-function-captured-a-cast.md)
- [A function in a write's condition missed the statement's own changes](a-condition-missed-its-own-changes.md)
- [A function in FROM mixed old and new rows](a-function-in-from-mixed-old-and-new-rows.md)
- [A function of a row could not be written as its column](a-function-of-a-row-was-no-column.md)
- [A function's fractional cost spoilt every dump](a-fractional-cost-spoilt-every-dump.md)
- [A gateway that reached no storage was ready](a-gateway-without-storage-was-ready.md)
- [A gateway whose clock had stood still gave a number twice](a-stopped-clock-repeated-a-number.md)
- [A grant on a sequence opened a table](a-grant-on-a-sequence-opened-a-table.md)
- [A group took in a transaction that could not be run again](a-group-took-in-what-could-not-be-run-again.md)
- [A growing backup was called incomplete](a-growing-backup-was-called-incomplete.md)
- [A half-deleted backup was finished as a new one](a-half-deleted-backup-was-finished.md)
- [A half-made slot refused its retry](a-half-made-slot-refused-its-retry.md)
- [A half-taken advisory lock made a deadlock](a-half-taken-advisory-lock-makes-a-deadlock.md)
- [A handler caught the cast of its function's result](a-handler-caught-the-cast-of-its-result.md)
- [A handler caught the conversion of a returned constant](a-handler-caught-a-returned-constant.md)
- [A handler locked its table again for ever](a-handler-relocked-its-table-for-ever.md)
- [A hedge for a snapshot stayed on a machine that was out of reach](a-hedge-stays-on-a-silent-machine.md)
- [A held cursor kept its catalog](a-held-cursor-kept-its-catalog.md)
- [A held cursor of an enum kept its catalog](a-held-cursor-of-an-enum-kept-its-catalog.md)
- [A holder crawled at a full checker](a-holder-crawled-at-a-full-checker.md)
- [A holder whose gateway was late did not survive a change of checkers](a-late-holder-is-too-old.md)
- [A hot row made one page of all its versions](a-hot-row-made-one-page-of-all-its-versions.md)
- [A huge JSON number was converted](a-huge-json-number-was-converted.md)
- [A huge load failed beside `test_decoding`](a-huge-load-failed-beside-test-decoding.md)
- [A huge page was sent again and again](a-huge-page-was-sent-again-and-again.md)
- [A huge transaction failed beside `test_decoding`](a-huge-transaction-failed-beside-test-decoding.md)
- [A join showed the wrong column of USING](a-join-showed-the-wrong-column-of-using.md)
- [A join was sampled before its lock](a-join-was-sampled-before-its-lock.md)
- [A journal filled its lost positions again, and nobody noticed](a-journal-filled-its-lost-positions-again.md)
- [A key that was declared twice was made twice](a-key-that-was-declared-twice-was-made-twice.md)
- [A key whose column kept its type stayed off](a-key-that-kept-its-type-stayed-off.md)
- [A lagging router hid a refilled journal](a-lagging-router-hid-a-refilled-journal.md)
- [A large `DELETE` took a rival's NULL for no change](a-large-delete-took-null-for-no-change.md)
- [A large delete stopped every stream for good](old-rows-stopped-a-stream.md)
- [A large DELETE was refused by full disks](a-large-delete-was-refused-by-full-disks.md)
- [A large insert met its memory limit sooner](a-large-insert-met-its-memory-limit-sooner.md)
- [A large load was blamed for old orphans](a-load-was-blamed-for-old-orphans.md)
- [A large load was checked against keys that were off](a-load-ignored-that-keys-were-off.md)
- [A large statement stopped its thread's other sessions, and cost them their locks](a-large-statement-took-a-bystanders-lock.md)
- [A large write came as its net effect](a-large-write-came-as-its-net-effect.md)
- [A large write failed for the memory of its locks](a-write-fails-for-its-locks.md)
- [A late error waited for its locks to be freed](an-error-waited-for-its-locks-to-be-freed.md)
- [A late lock failed for what else its transaction had read](a-late-lock-failed-for-what-else-was-read.md)
- [A late snapshot let a read pass its limit](a-late-snapshot-let-a-read-pass-its-limit.md)
- [A later release's record passed for damage](a-later-releases-record-passed-for-damage.md)
- [A later tenure hid the commits that an override had lost](a-later-tenure-hides-an-override.md)
- [A lateral call ran for rows that NOT EXISTS rejects](a-lateral-call-ran-before-not-exists.md)
- [A lateral subquery read another row's WITH query](a-postponed-column-read-another-rows-with-query.md)
- [A leader answered a question about another journal](a-leader-answered-for-another-journal.md)
- [A leader's machine that loses packets delays commits](a-leaders-machine-that-loses-packets-delays-commits.md)
- [A lease was born expired](a-lease-was-born-expired.md)
- [A left join computed nothing from a changed row](a-left-join-computed-nothing-from-a-changed-row.md)
- [A left join counted its lost partners once](a-left-join-counts-lost-partners-once.md)
- [A left join repeated its subquery's volatile filter](a-left-join-drew-its-subquerys-lottery-again.md)
- [A list took its column's new rule for spaces](a-list-took-its-columns-rule-for-spaces.md)
- [A listener and a stream disagreed on the order of commits](a-listener-and-a-stream-disagreed-on-order.md)
- [A literal that is read as two types was refused](a-literal-of-two-types-was-refused.md)
- [A load after a TRUNCATE fails with another machine](a-load-after-a-truncate-failed-with-another-machine.md)
- [A load beside a slot kept a drained node](a-load-beside-a-slot-kept-a-drained-node.md)
- [A load failed for locks that it had not asked for](a-load-failed-for-locks-that-it-had-not-asked-for.md)
- [A load failed with another machine](a-load-failed-with-another-machine.md)
- [A load hid its rows from a default](a-load-hid-its-rows-from-a-default.md)
- [A load lost its table's lock](a-load-lost-its-tables-lock.md)
- [A load lost to another delta](a-load-lost-to-another-delta.md)
- [A load of narrow rows lost to a writer](a-load-of-narrow-rows-lost-to-a-writer.md)
- [A load of slightly fewer rows ran out of memory](a-load-of-slightly-fewer-rows-ran-out-of-memory.md)
- [A load overran a disk that several processes share](a-load-overran-a-shared-disk.md)
- [A load showed a default each row](a-load-showed-a-default-each-row.md)
- [A load stalled on a lagging trio](a-load-stalled-on-a-lagging-trio.md)
- [A load that failed during a move left its range stuck](a-failed-load-left-its-range-stuck.md)
- [A load's rows share one LSN](a-loads-rows-share-one-lsn.md)
- [A load's rows were sent out of order](a-loads-rows-are-sent-out-of-order.md)
- [A lock and its subquery met in the wrong place](a-lock-was-not-passed-into-a-subquery.md)
- [A lock lapsed three seconds early](a-lock-lapsed-three-seconds-early.md)
- [A lock stayed taken after an outage](a-lock-stayed-taken-after-an-outage.md)
- [A lock stayed taken after an undone demotion](a-lock-stayed-taken-after-an-undone-demotion.md)
- [A lock that timed out waited for its cleanup](a-lock-that-timed-out-waited-for-its-cleanup.md)
- [A lock was handed over across a missed generation](a-lock-was-handed-over-across-a-missed-generation.md)
- [A lock's holder left no mark in a database with PostgreSQL's READ COMMITTED](a-holder-at-read-committed-left-no-mark.md)
- [A locking cursor lost a row whose key had changed](a-locking-cursor-lost-a-moved-row.md)
- [A locking cursor missed a row whose key left its condition and came back](a-locking-cursor-misses-a-row-that-came-back.md)
- [A locking cursor moved the snapshot under another cursor](a-locking-cursor-moved-anothers-snapshot.md)
- [A locking cursor returned a row with an outdated stamp](a-cursor-missed-a-new-stamp.md)
- [A locking cursor sorted its rows anew](a-locking-cursor-sorted-its-rows-anew.md)
- [A login passed a drop of its database](a-login-passed-a-drop-of-its-database.md)
- [A login slipped past DROP DATABASE](a-login-slipped-past-drop-database.md)
- [A lone output had no row type](a-lone-output-had-no-row-type.md)
- [A lone REINDEX lost to writers](reindex-lost-to-writers.md)
- [A lone statement that was behind its position was not run again](a-lone-statement-behind-its-position-was-not-run-again.md)
- [A lone txid_current failed at SERIALIZABLE](a-lone-txid-failed-at-serializable.md)
- [A lone update of a counter was too old after a change of checkers](a-lone-counter-was-too-old-after-a-change-of-checkers.md)
- [A lone upsert counted a sale twice](a-lone-upsert-counted-a-sale-twice.md)
- [A long COPY could not start again](a-long-copy-could-not-start-again.md)
- [A long list made a change of type slow](a-long-list-made-a-change-of-type-slow.md)
- [A long outage of a moving range lost its slots](a-long-outage-of-a-moving-range-lost-its-slots.md)
- [A long pipeline's answers were sent before anybody had asked for them](a-long-pipeline-sent-its-answers-early.md)
- [A long row of a COPY was measured with its followers](a-long-row-of-a-copy-was-measured-with-its-followers.md)
- [A long row slowed the scans of other tables](a-long-row-slowed-other-tables.md)
- [A long text could not be searched](a-long-text-could-not-be-searched.md)
- [A long value in a query was copied for each bucket](a-long-value-was-copied-for-each-bucket.md)
- [A look at a drained queue stalled bystanders](a-drained-queue-stalled-bystanders.md)
- [A lookout watched where its backup had been](a-lookout-watched-where-the-backup-had-been.md)
- [A lookup through a view did not read the view](a-lookup-through-a-view-did-not-read-the-view.md)
- [A loop did not test a changed row again](a-loop-did-not-test-a-changed-row-again.md)
- [A loop left out a changed row beside a function in FROM](a-loop-left-out-a-row-beside-a-function.md)
- [A loop locked its rows too soon](a-loop-locked-its-rows-too-soon.md)
- [A loop over a write could commit](a-loop-over-a-write-could-commit.md)
- [A loop passed over free rows](a-loop-passed-over-free-rows.md)
- [A loop's fresh starts shared one bound](a-loops-fresh-starts-shared-one-bound.md)
- [A lost check waited for its deadline](a-lost-check-waited-for-its-deadline.md)
- [A lost lock looked like a broken rule](a-lost-lock-looked-like-a-broken-rule.md)
- [A lost message made reads wait for a paused leader](a-lost-message-made-reads-wait-for-a-paused-leader.md)
- [A lost partner made a row match](a-lost-partner-made-a-row-match.md)
- [A lost slot kept a dead storage node in the cluster](a-lost-slot-keeps-a-dead-node.md)
- [A lost snapshot was asked for again and again](a-lost-snapshot-was-asked-for-again-and-again.md)
- [A lower publication voided a root's filter](a-lower-publication-voided-a-roots-filter.md)
- [A machine could not get past a damaged file, a full disk or an old topology](a-machine-cannot-mend-its-own-files.md)
- [A machine misjudged where its name leads](a-name-was-judged-from-one-side.md)
- [A machine that knew no living node never found the cluster](a-machine-knew-no-living-node.md)
- [A machine that lost packets stopped commits](a-machine-that-lost-packets-stopped-commits.md)
- [A machine that was put back with its memory lost commits](a-machine-is-put-back-with-its-memory.md)
- [A manifest's lost end passed for a torn one](a-manifests-lost-end-passed-for-a-torn-one.md)
- [A materialized view that was never filled was copied as an empty table](an-unfilled-view-was-copied-as-empty.md)
- [A member of a group forgot what its earlier search had found](a-follower-forgot-its-earlier-search.md)
- [A member of a group saw a state that the database never had](a-follower-saw-a-state-that-never-was.md)
- [A MERGE acted on rows that had no action](a-merge-acted-on-rows-that-had-no-action.md)
- [A MERGE skipped a partition's BEFORE trigger](a-merge-skipped-a-partitions-before-trigger.md)
- [A MERGE skipped a row whose volatile condition held](a-merge-skipped-a-row-whose-volatile-condition-held.md)
- [A migration at READ COMMITTED lost a partition](a-migration-at-read-committed-lost-a-partition.md)
- [A migration at READ COMMITTED lost a row](a-migration-at-read-committed-lost-a-row.md)
- [A migration emptied a namesake of the table that it had copied](a-migration-emptied-a-namesake-of-its-table.md)
- [A migration forgot its reads by a dropped index](a-migration-forgot-its-reads-by-a-dropped-index.md)
- [A migration in one query lost all its tries](a-migration-in-one-query-lost-all-its-tries.md)
- [A migration lost a concurrent write](a-migration-lost-a-concurrent-write.md)
- [A migration overlooked the writers of partitions](a-migration-overlooked-the-writers-of-partitions.md)
- [A migration's commit asked about the wrong role](a-commit-asked-about-the-wrong-role.md)
- [A migration's own new role is denied after a stranger's `REVOKE`](a-new-role-is-denied-after-a-strangers-revoke.md)
- [A misread check made a dump restore its table empty](a-misread-check-emptied-a-restored-table.md)
- [A missing key voided a revocation](a-missing-key-voided-a-revocation.md)
- [A missing parent was not a read](a-missing-parent-was-not-a-read.md)
- [A missing publication loses changes](a-missing-publication-loses-changes.md)
- [A missing row put a NULL in a domain](a-missing-row-put-a-null-in-a-domain.md)
- [A move between partitions outlived its undo](a-move-between-partitions-outlived-its-undo.md)
- [A move out of a disabled partition left an orphan](a-move-out-of-a-disabled-partition-left-an-orphan.md)
- [A move to another partition restarted its waiter](a-move-to-another-partition-restarted-its-waiter.md)
- [A moved row could not be told from a new one](a-moved-row-could-not-be-told-from-a-new-one.md)
- [A moved row was inserted before it was deleted](a-moved-row-was-inserted-before-it-was-deleted.md)
- [A moving range lost its row log](a-moving-range-lost-its-row-log.md)
- [A moving row left index entries behind](a-moving-row-left-index-entries-behind.md)
- [A moving row was still in its old partition](a-moving-row-was-still-in-its-old-partition.md)
- [A name beyond ASCII stopped pg_dump](a-name-beyond-ascii-stopped-pg-dump.md)
- [A name that was no role was a superuser](a-name-that-was-no-role-was-a-superuser.md)
- [A nested or replayed procedure was looked up again](a-nested-procedure-was-looked-up-again.md)
- [A new built-in function changed what an old index computes](a-new-built-in-function-changed-an-old-index.md)
- [A new built-in type hid a user's in stored SQL](a-new-built-in-type-hid-a-users-in-stored-sql.md)
- [A new checker failed a lone pipeline](a-new-checker-failed-a-lone-pipeline.md)
- [A new empty column with a foreign key read its whole table](an-empty-column-with-a-key-read-its-table.md)
- [A new materialized view was not audited](a-new-materialized-view-was-not-audited.md)
- [A new member escaped a restrictive policy](a-new-member-escaped-a-restrictive-policy.md)
- [A new partition brought back what an import had skipped](a-new-partition-brought-back-what-an-import-had-skipped.md)
- [A new partition kept a revoked right after an import](a-new-partition-kept-a-revoked-right-after-an-import.md)
- [A new replica waited for ever for a source that had died](a-newcomer-waits-for-a-dead-source.md)
- [A new router streamed a second history to a store of the first](a-new-router-mixed-two-histories.md)
- [A page of one row had all of its transaction's own](a-page-had-all-of-its-transactions-rows.md)
- [A pair was tested half as it was](a-pair-was-tested-half-as-it-was.md)
- [A panic tore a row](a-panic-tore-a-row.md)
- [A parameter that was cast to a domain was cut short](a-domains-parameter-was-cut-short.md)
- [A parameter that was used twice got a narrower type](a-parameter-got-a-narrower-type.md)
- [A parameter was read as its column's old type](a-parameter-was-read-as-its-columns-old-type.md)
- [A parent that moved to another partition obeyed `ON DELETE`](a-moved-parent-obeyed-on-delete.md)
- [A parent whose key was written differently seemed deleted](a-respelled-parent-seemed-deleted.md)
- [A parent's row was read as an index entry](a-parents-row-was-read-as-an-entry.md)
- [A part of a word counted as a call](a-part-of-a-word-counted-as-a-call.md)
- [A partition changed beside its parent](a-partition-changed-beside-its-parent.md)
- [A partition got a new key under a pending check](a-partition-got-a-new-key-under-a-pending-check.md)
- [A partition's default outlasts its parent's `DROP DEFAULT`](a-partitions-default-outlasts-its-drop.md)
- [A partition's old rows got a later default](a-partitions-old-rows-got-a-later-default.md)
- [A partition's own identity was ignored](a-partitions-own-identity-was-ignored.md)
- [A partition's own keys were switched with its table](a-partitions-own-keys-were-switched-with-its-table.md)
- [A partition's own trigger was not replaced](a-partitions-own-trigger-was-not-replaced.md)
- [A partition's owner was not asked](a-partitions-owner-was-not-asked.md)
- [A partition's rows had their root's later columns](a-partitions-rows-had-their-roots-later-columns.md)
- [A partitioned table was restored and exported empty](a-partitioned-table-was-restored-empty.md)
- [A password of rare characters let nobody in](a-rare-password-let-nobody-in.md)
- [A pattern that ignores case folded its letters](a-caseless-pattern-folded-its-letters.md)
- [A peer vouched from its block cache](a-peer-vouched-from-its-block-cache.md)
- [A pipeline drew numbers for statements that had not begun](a-pipeline-drew-for-statements-that-had-not-begun.md)
- [A pipeline was held to answers that nobody had seen](a-pipeline-kept-answers-that-nobody-had-seen.md)
- [A planned restart ended snapshots](a-planned-restart-ended-snapshots.md)
- [A policy's subquery counted as a join](a-policys-subquery-counted-as-a-join.md)
- [A poller skipped a commit that had outlived its session or its gateway](a-poller-skipped-a-commit-that-had-lost-its-session.md)
- [A portal followed a later role](a-portal-followed-a-later-role.md)
- [A portal followed a later search path](a-portal-followed-a-later-search-path.md)
- [A portal saw what was written after its Bind](a-portal-saw-later-writes.md)
- [A portal that was read slowly counted as idle](a-slow-portal-counted-as-idle.md)
- [A prepared parameter of a domain was cut short](a-prepared-parameter-of-a-domain-was-cut-short.md)
- [A prepared query read an index of another time zone](a-prepared-query-read-an-index-of-another-zone.md)
- [A prepared statement lost its member of an enum](a-prepared-statement-lost-its-member-of-an-enum.md)
- [A primary key USING INDEX left NULLs in partitions](a-primary-key-using-an-index-left-nulls.md)
- [A procedure kept its first transaction's locks](a-procedure-kept-its-first-locks.md)
- [A procedure was looked up again after each commit](a-procedure-was-looked-up-after-each-commit.md)
- [A procedure's last part committed without its pipeline](a-procedures-last-part-committed-alone.md)
- [A procedure's loop made all its rows at once](a-procedures-loop-made-all-its-rows.md)
- [A process that kept crashing was healthy](a-process-that-kept-crashing-was-healthy.md)
- [A promotion that failed had sealed the primary](a-failed-promotion-sealed-the-primary.md)
- [A publication had the key of a schema's name](a-publication-had-the-key-of-a-schemas-name.md)
- [A publication missed a partition that was made meanwhile](a-publication-missed-a-partition-made-meanwhile.md)
- [A publication of schemas left partitions out](a-publication-of-schemas-left-partitions-out.md)
- [A query gave up on a replica that was back](a-query-gave-up-on-a-replica-that-was-back.md)
- [A queue of changes of schema never finished](a-queue-of-changes-never-finished.md)
- [A quoted literal took its column's new type](a-quoted-literal-took-its-columns-new-type.md)
- [A range dropped the two replicas that had flushed](a-range-dropped-the-replicas-that-had-flushed.md)
- [A RANGE frame's edge moved back](a-range-frames-edge-moved-back.md)
- [A range with a very long row was never copied](a-long-row-was-never-copied.md)
- [A read beside its statement got a second two seconds](a-read-beside-its-statement-got-a-second-two-seconds.md)
- [A read left no time for its error to arrive](a-read-left-no-time-for-its-error.md)
- [A read of a new long row timed out](a-read-of-a-new-long-row-timed-out.md)
- [A read-only session wrote](a-read-only-session-wrote.md)
- [A reader asked only dead nodes](a-reader-asked-only-dead-nodes.md)
- [A reader of a busy counter starved](a-reader-of-a-busy-counter-starved.md)
- [A reader of a busy table starved](a-reader-of-a-busy-table-starved.md)
- [A reader saw a commit that old images then dropped](a-reader-saw-a-commit-that-images-dropped.md)
- [A real parameter was not read as C reads it](a-real-parameter-was-not-read-as-c-reads-it.md)
- [A rebuilt store never called a snapshot too old](a-rebuilt-store-never-called-a-snapshot-too-old.md)
- [A recheck tested a barrier view's volatile condition last](a-recheck-tested-a-barriers-volatile-condition-last.md)
- [A reduction copied a long row for each of its parts](a-reduction-copied-a-long-row.md)
- [A refilled journal went unnoticed once all routers had restarted](a-refilled-journal-outlasted-its-witnesses.md)
- [A refresh compared only sixteen rows](a-refresh-compared-only-sixteen-rows.md)
- [A refresh found its own view empty](a-refresh-found-its-view-empty.md)
- [A refused message of a failed COPY hung its session](a-refused-message-of-a-failed-copy-hung-its-session.md)
- [A refused partition key left its table behind](a-refused-partition-key-left-its-table-behind.md)
- [A rehearsal filled views from emptied partitions](a-rehearsal-filled-views-from-emptied-partitions.md)
- [A reload failed beside an unrelated `REVOKE`](a-reload-fails-beside-an-unrelated-revoke.md)
- [A removed machine's key, and those who share it](a-removed-machines-key-and-those-who-share-it.md)
- [A rename took no right from an open transaction](a-rename-took-no-right-away.md)
- [A renamed column took no right away](a-renamed-column-took-no-right-away.md)
- [A renewed function fails a check that casts](a-renewed-function-fails-a-check-that-casts.md)
- [A repair did not end while loads went on](a-copy-is-outrun-by-the-holes-that-loads-make.md)
- [A repair never ended beside slow disks](a-repair-never-ended-beside-slow-disks.md)
- [A repair stepped over a sound file between two bad ones](a-repair-stepped-over-a-sound-file.md)
- [A repair waited for a store that was off for maintenance](a-repair-waited-for-a-joiner-under-maintenance.md)
- [A repeated subquery was not known as a key](a-repeated-subquery-was-not-known-as-a-key.md)
- [A replaced function failed its caller](a-replaced-function-failed-its-caller.md)
- [A replaced function read another's table](a-replaced-function-read-anothers-table.md)
- [A replaced machine stopped its successor, or did not stop at all](a-replaced-machine-stops-its-successor.md)
- [A replaced machine woke up and voted again](a-replaced-machine-votes-again.md)
- [A replay believed the page cache after a failed sync](a-replay-believed-the-page-cache.md)
- [A replay compared only rows](a-replay-compared-only-rows.md)
- [A replay that was given up left half a transaction open](half-a-replay-was-left-open.md)
- [A replica with lost commits forgot why it had stopped](a-replica-forgot-why-it-had-stopped.md)
- [A replica's trigger fired after an import](a-replicas-trigger-fired-after-an-import.md)
- [A replication stream outlived its role's right](a-stream-outlived-its-right.md)
- [A request that had committed was told to retry](a-committed-request-was-told-to-retry.md)
- [A reset lost the default role](a-reset-lost-the-default-role.md)
- [A restart of the source undid `--no-compare`](a-restart-of-the-source-undid-no-compare.md)
- [A restore computed stored values again](a-restore-computed-stored-values-again.md)
- [A restore in parts named no privileges to review](a-restore-in-parts-named-no-privileges.md)
- [A restore kept the indexes that 0.4.0 had misread](a-restore-kept-misread-indexes.md)
- [A restore let any user of the machine in](a-restore-asked-for-no-password.md)
- [A restore that is killed at its start is stuck](a-restore-that-is-killed-at-its-start-is-stuck.md)
- [A restored index admitted duplicates](a-restored-index-admitted-duplicates.md)
- [A restored index had no time zone](a-restored-index-had-no-time-zone.md)
- [A restored table filled another type's fields](a-restored-table-filled-another-types-fields.md)
- [A restored table is not in the audit log](a-restored-table-is-not-in-the-audit-log.md)
- [A restored table lacked row security](a-restored-table-lacked-row-security.md)
- [A restored table took another label of its enum](a-restored-table-took-another-label.md)
- [A restored table was opened by default privileges](a-restored-table-had-grants.md)
- [A restored view kept the names of objects as text](a-restored-view-named-objects-in-text.md)
- [A restriction came before an earlier cascade](a-restriction-came-before-an-earlier-cascade.md)
- [A resumed backup mixed two histories](a-resumed-backup-mixed-two-histories.md)
- [A retried pipeline kept its first oids](a-retried-pipeline-kept-its-first-oids.md)
- [A retry filled the gap of an absent gateway](a-retry-filled-the-gap-of-an-absent-gateway.md)
- [A retry found a constraint that then vanished](a-retry-found-a-constraint-that-then-vanished.md)
- [A retry that set its sequence further on failed](a-retry-that-set-its-sequence-further-failed.md)
- [A revision was kept out by its own attempt](a-revision-was-kept-out-by-its-own-attempt.md)
- [A revocation list did not count](a-revocation-list-did-not-count.md)
- [A REVOKE overlooked a newer grant](a-revoke-overlooked-a-newer-grant.md)
- [A REVOKE was late at another gateway](a-revoke-was-late-at-another-gateway.md)
- [A REVOKE was late for the statement behind a COPY](a-revoke-was-late-behind-a-copy.md)
- [A revoked authority kept its connections](a-revoked-authority-kept-its-connections.md)
- [A revoked key got in, by the order of the lists or by a new authority](a-revocation-list-was-overlooked.md)
- [A revoked key kept its connections (K14)](a-revoked-key-kept-its-connections.md)
- [A rewrite computed from the wrong rows](a-rewrite-computed-from-the-wrong-rows.md)
- [A rewrite locked no rows](a-rewrite-locks-no-rows.md)
- [A rewrite was skipped without proof](a-rewrite-was-skipped-without-proof.md)
- [A right that had been taken away went on working](a-lost-right-went-on-working.md)
- [A role with no grant made the catalog unreadable](an-unreadable-catalog.md)
- [A role's turn made a deadlock that nothing noticed](a-roles-turn-made-a-deadlock.md)
- [A rollback to a savepoint hid a draw from `pg_locks`](a-rollback-to-a-savepoint-hid-a-draw.md)
- [A rolling restart took every row lock away](a-restart-took-row-locks-away.md)
- [A rollup held all its rows](a-rollup-held-all-its-rows.md)
- [A rollup made an outer column NULL](a-rollup-made-an-outer-column-null.md)
- [A router held each large commit twice](a-router-held-large-commits-twice.md)
- [A routine failed for a change of a table that it had yet to use](a-routine-outruns-its-catalog.md)
- [A routine read the catalog from before its lock](a-routine-read-the-catalog-from-before-its-lock.md)
- [A routine stays misread for part of a word](a-routine-stays-misread-for-part-of-a-word.md)
- [A routine that has waited fails at a replaced view](a-routine-that-waited-fails-at-a-replaced-view.md)
- [A routine's lock vouched for an older snapshot](a-routines-lock-vouched-for-an-older-snapshot.md)
- [A routine's plain SET lost to its caller's SET LOCAL](a-plain-set-lost-to-a-local-one.md)
- [A routine's query made more rows than PostgreSQL's, or fewer](a-routines-query-made-the-wrong-rows.md)
- [A row lock passed its partition's lock](a-row-lock-passed-its-partitions-lock.md)
- [A row that an `UPDATE` had only looked at stayed locked](a-row-that-was-only-looked-at-stayed-locked.md)
- [A row that left its partitioned table ended a session](a-row-that-left-its-partitioned-table-ended-a-session.md)
- [A row that was given back, and then offered to a pick, stayed locked](a-row-that-was-offered-to-a-pick-stayed-locked.md)
- [A row that was inserted again counted as found](a-row-inserted-again-counts-as-found.md)
- [A row that was kept out counted as updated](a-row-that-was-kept-out-counted-as-updated.md)
- [A row that was waited for lost its place when another index won](a-rival-index-sorted-a-row-by-its-new-value.md)
- [A row was checked from a later snapshot than that of its read](a-row-was-checked-from-after-its-read.md)
- [A row was computed from another row's values](a-row-was-computed-from-another-rows-values.md)
- [A row was left out while its writer was bringing it back](a-row-was-left-out-while-its-writer-brought-it-back.md)
- [A row whose index entry failed could not be deleted](a-row-whose-entry-failed-could-not-be-deleted.md)
- [A row's constructor passed for leakproof](a-rows-constructor-passed-for-leakproof.md)
- [A running statement overlooked setval, if its clock had stood still](a-running-statement-overlooked-setval.md)
- [A sale after a load stalled](a-sale-after-a-load-stalled.md)
- [A scan never got past a purge](a-scan-never-got-past-a-purge.md)
- [A scheduled backup deleted through a link](a-scheduled-backup-deleted-through-a-link.md)
- [A schema collided with an export's claim](a-schema-collided-with-an-exports-claim.md)
- [A schema without USAGE was searched, and its types could be named](a-closed-schema-was-searched.md)
- [A schema's owner could not drop its objects](a-schemas-owner-could-not-drop-its-objects.md)
- [A sealed primary could not say `aborted`](a-sealed-primary-could-not-say-aborted.md)
- [A second command destroys a whole backup](a-second-command-destroys-a-whole-backup.md)
- [A second history took commits while its only witness was away](a-second-history-began-without-its-witness.md)
- [A second history went unnoticed](a-second-history-went-unnoticed.md)
- [A second lost connection failed a long read](a-second-lost-connection-failed-a-long-read.md)
- [A second OR lost the alternative that no index serves](a-second-or-lost-an-alternative.md)
- [A second run could not make portals anew](a-second-run-had-no-portals.md)
- [A second run could not move a held cursor back](a-second-run-could-not-move-a-held-cursor.md)
- [A second run had another statement's time](a-second-run-had-another-statements-time.md)
- [A second run kept the locks of a block that had failed](a-second-run-keeps-its-locks.md)
- [A second run made an open transaction look aborted](a-rerun-gave-back-the-hint-of-an-id.md)
- [A second run saw what the first had done, or did it again](a-second-run-saw-the-first.md)
- [A second update of an orphan passed](a-second-update-of-an-orphan-passed.md)
- [A second witness hid a mutant](a-second-witness-hid-a-mutant.md)
- [A SECURITY DEFINER function could take its caller's role](a-definer-could-become-its-caller.md)
- [A sequence was changed apart from its position](a-sequence-changed-apart-from-its-position.md)
- [A sequence with CACHE 1 did not rise in time](cache-1-did-not-rise.md)
- [A sequence's `last_value` went back](last-value-went-back.md)
- [A sequence's new limits left out its position](a-sequences-limits-left-out-its-position.md)
- [A sequencer that returned with a lost history panicked](a-returning-sequencer-panicked.md)
- [A serializable child conflicted with any update of its parent](a-serializable-child-read-all-of-its-parent.md)
- [A serializable commit compared no rows](a-serializable-commit-compared-no-rows.md)
- [A session went on as if a commit in doubt had failed](a-session-went-on-in-doubt.md)
- [A session's advisory locks went by its statements and transactions](advisory-locks-follow-the-transaction.md)
- [A setval in doubt was reported as not done](a-setval-in-doubt-was-reported-as-not-done.md)
- [A shift under an exclusion constraint stopped a subscriber](a-shift-under-an-exclusion-constraint-stopped-a-subscriber.md)
- [A short scan walked through the truncated table next to it](a-scan-walked-through-a-truncated-neighbour.md)
- [A sick replica that still answered was never replaced](a-sick-replica-that-answers-is-never-replaced.md)
- [A silent gateway passed for a user of a database](a-silent-gateway-passed-for-a-user.md)
- [A slot had two consumers](a-slot-had-two-consumers.md)
- [A slot is lost with moves and repairs](a-slot-is-lost-with-moves-and-repairs.md)
- [A slot missed a middling load into a table with rows](a-slot-missed-a-middling-load.md)
- [A slot's exporter counted as idle](a-slots-exporter-counted-as-idle.md)
- [A slow block ran twice](a-slow-block-ran-twice.md)
- [A slow gateway, a vanished client and a slow disk went unnoticed](slow-peers-went-unnoticed.md)
- [A slow lone update failed for a scale](a-slow-lone-update-failed-for-a-scale.md)
- [A slow sequence skipped numbers](a-slow-sequence-skipped-numbers.md)
- [A slow statement got no turn](a-slow-statement-got-no-turn.md)
- [A slow voter was taken for dead, and one death then stopped the cluster](a-slow-voter-was-taken-for-dead.md)
- [A small rewrite took long beside writers](a-small-rewrite-took-long-beside-writers.md)
- [A snapshot moved past what SKIP LOCKED had read](a-snapshot-passed-what-skip-locked-had-read.md)
- [A snapshot of a silent gateway failed with an error that nobody retries](a-silent-exporter-was-not-worth-a-retry.md)
- [A snapshot that was imported after LOCK TABLE was ignored](a-snapshot-imported-after-a-lock-is-ignored.md)
- [A sort by the key locked too few rows](a-sort-by-key-locked-too-few-rows.md)
- [A sound block between two bad ones was given up](a-sound-block-between-two-bad-ones-is-given-up.md)
- [A sound replica stopped for the pulses of its twin](two-lives-counted-the-same-pulses.md)
- [A spill hid changes from a locking cursor](a-spill-hid-changes-from-a-locking-cursor.md)
- [A stable function hid its statement's rows from a volatile one](a-stable-function-hid-rows-from-a-volatile-one.md)
- [A stable function's handler undid its caller's rows](a-stable-functions-handler-undid-its-callers-rows.md)
- [A stage's buffer ignored the memory limit](a-stages-buffer-ignored-the-memory-limit.md)
- [A staged insert locked no parent](a-staged-insert-locked-no-parent.md)
- [A staged long row was its own rival](a-staged-long-row-was-its-own-rival.md)
- [A staged table's epoch was not held](a-staged-tables-epoch-was-not-held.md)
- [A stale table could be read](a-stale-table-could-be-read.md)
- [A stamp reversed the order of two stocks](a-stamp-reversed-the-order-of-two-stocks.md)
- [A standard body needed no `USAGE` on its tables' schema](a-standard-body-needed-no-usage.md)
- [A standard body took its argument's collation](a-standard-body-took-its-arguments-collation.md)
- [A standard body was bound at each call](standard-bodies-were-bound-at-each-call.md)
- [A standby called a commit aborted](a-standby-called-a-commit-aborted.md)
- [A standby on 0.4.0 followed an upgraded primary](an-old-standby-followed-an-upgraded-primary.md)
- [A standby that waited for its backup let clients in](a-waiting-standby-let-clients-in.md)
- [A standby took forms beyond its version](a-standby-took-forms-beyond-its-version.md)
- [A star in an assigned row was one value](a-star-in-an-assigned-row-was-one-value.md)
- [A statement of several rows stalled beside clients that locked them one by one](a-statement-kept-giving-way.md)
- [A statement started afresh without end](a-statement-started-afresh-without-end.md)
- [A statement that had committed was reported as failed](an-error-after-the-commit.md)
- [A statement that had waited read an index at a snapshot from before its filling](a-statement-read-an-index-at-a-snapshot-before-its-filling.md)
- [A statement that had waited saw its rival's other rows](a-waiting-statement-saw-its-rivals-other-rows.md)
- [A statement that had waited took other rows than PostgreSQL's](a-statement-that-could-not-recheck-took-new-rows.md)
- [A statement that had waited took rows that came later](a-second-run-finds-other-rows.md)
- [A statement that was run again whole took new rows](a-second-run-met-new-rows.md)
- [A statement took memory before its first checkpoint](a-statement-took-memory-before-its-first-checkpoint.md)
- [A statement's rows came partition by partition](a-statements-rows-came-partition-by-partition.md)
- [A store caught up one bucket at a time](a-store-caught-up-one-bucket-at-a-time.md)
- [A store in another region caught up too slowly](a-distant-store-caught-up-too-slowly.md)
- [A store that dropped its backlog never finished a repair](a-store-kept-its-damaged-files-for-30-seconds.md)
- [A store that hovered a few seconds behind never became ready](a-laggard-hovered-for-good.md)
- [A store that was loaded again forgot that it was saving a snapshot](a-reloaded-store-forgot-its-saving.md)
- [A storm accused a node that had not heard of a merge](a-stale-word-fails-a-storm.md)
- [A stranger blocked a domain's owner](a-stranger-blocked-a-domains-owner.md)
- [A stranger dropped columns by an extension that was not there](a-missing-extension-cascaded.md)
- [A stranger's check had her function run as the importer](a-check-hijacked-the-importer.md)
- [A stranger's migration failed one that had lost its checkers](a-strangers-migration-failed-one-without-checkers.md)
- [A stranger's role failed a migration](a-strangers-role-failed-a-migration.md)
- [A stranger's temporary default failed a migration](a-temporary-default-failed-a-migration.md)
- [A stranger's temporary index failed a migration](a-temporary-index-failed-a-migration.md)
- [A stranger's write of a temporary table failed a cascade](a-temporary-write-failed-a-cascade.md)
- [A subquery beside a sorted view lost an update](a-subquery-beside-a-sorted-view-lost-an-update.md)
- [A subquery gave a changed row a new partner](a-lateral-subquery-gives-a-new-partner.md)
- [A subquery locked rows that were not wanted of it](a-subquery-locks-rows-that-are-not-wanted.md)
- [A subquery that noted its transaction kept an old value](a-subquery-that-noted-its-transaction-kept-an-old-value.md)
- [A subquery's column differed from its cast to the same length](a-subquerys-column-differed-from-its-cast.md)
- [A subquery's row did not follow the row type that it was cast to](a-subquerys-row-did-not-follow-its-type.md)
- [A subscriber is sent what nobody did](a-subscriber-is-sent-what-nobody-did.md)
- [A subscriber was sent half of an update](a-subscriber-was-sent-half-of-an-update.md)
- [A subscription without origins was refused](a-subscription-without-origins-was-refused.md)
- [A subtotal lost a key that had a literal](a-subtotal-lost-a-key-with-a-literal.md)
- [A successor was given the console's port](a-successor-was-given-the-consoles-port.md)
- [A superuser drew numbers in a closed source](a-superuser-drew-numbers-in-a-closed-source.md)
- [A swap missed the rows of a new subpartition](a-swap-missed-a-new-subpartition.md)
- [A swap missed the rows of a reloaded partition](a-swap-missed-a-reloaded-partition.md)
- [A swap of a view missed a turn of the view below it](a-swap-missed-a-turn-of-the-view-below.md)
- [A swap of schemas left a row behind](a-swap-of-schemas-left-a-row-behind.md)
- [A swap of unique values was sent with a false NULL](a-swap-was-sent-with-a-false-null.md)
- [A switch stopped the primary although it could not succeed](a-switch-stopped-the-primary-in-vain.md)
- [A table changed under a loop's function](a-table-changed-under-a-loops-function.md)
- [A table changed under its deferred checks](a-table-changed-under-its-deferred-checks.md)
- [A table could not be read once one of its expressions was broken](a-table-that-could-not-be-read.md)
- [A table could not change while stored SQL used its row type](a-row-type-could-not-change.md)
- [A table that lived for one transaction was not sent](a-brief-table-was-not-sent.md)
- [A table was attached without its parent's check](a-table-was-attached-without-its-parents-check.md)
- [A table's key to itself found another table](a-key-to-itself-found-another-table.md)
- [A table's whole row lacked its type](a-tables-whole-row-lacked-its-type.md)
- [A temporary table was set logged](a-temporary-table-was-set-logged.md)
- [A text search configuration ignored its schema and its owner](a-configuration-ignores-its-schema-and-owner.md)
- [A timeout came before a refusal](a-timeout-came-before-a-refusal.md)
- [A transaction committed though it had lost a lock](a-lost-lock-goes-unnoticed.md)
- [A trigger of a generated column did not fire](a-trigger-of-a-generated-column-did-not-fire.md)
- [A trigger rewrote its own row](a-trigger-rewrote-its-own-row.md)
- [A trigger was not switched in partitions](a-trigger-was-not-switched-in-partitions.md)
- [A trimmed row log was never fetched again](a-trimmed-row-log-was-never-fetched-again.md)
- [A TRUNCATE undid its trigger's change of the catalog](a-truncate-undid-its-triggers-change-of-the-catalog.md)
- [A truncation had a later column list](a-truncation-had-a-later-column-list.md)
- [A truncation lost its options](a-truncation-lost-its-options.md)
- [A truncation named a root's partitions](a-truncation-named-a-roots-partitions.md)
- [A turn used up a lock timeout](a-turn-used-up-a-lock-timeout.md)
- [A type hid a table](a-type-hid-a-table.md)
- [A type in a partition key could not be dropped](a-type-in-a-partition-key-could-not-be-dropped.md)
- [A type without a length was named with one](a-type-without-a-length-was-named-with-one.md)
- [A unique array of text queries admitted an equal one](a-unique-array-of-text-queries-admitted-an-equal-one.md)
- [A unique text query admitted an equal one](a-unique-text-query-admitted-an-equal-one.md)
- [A user's collation or an extension's type blocked a table's restore](a-users-collation-blocked-a-tables-restore.md)
- [A user's function stood in for `nextval` or an advisory lock](a-function-that-stood-in-for-nextval.md)
- [A validated check missed a writer that had its old function](a-validated-check-missed-an-old-function.md)
- [A validation missed an orphan that was loaded with keys off](a-validation-missed-a-loaded-orphan.md)
- [A variable that is declared like a composite column had no fields](a-variable-like-a-composite-column-had-no-fields.md)
- [A variable took the wrong part of a row](a-variable-took-the-wrong-part-of-a-row.md)
- [A view hid its use of a call's column](a-view-hid-its-use-of-a-calls-column.md)
- [A view of `pg_authid` needed no right of its owner](a-view-of-pg-authid-needed-no-right.md)
- [A view of a default partition stopped a cut-over](a-view-of-a-default-partition-stopped-a-cut-over.md)
- [A view that locks its rows could not be written](a-view-that-locks-could-not-be-written.md)
- [A view was changed past those who wrote through it](a-view-changed-past-its-writers.md)
- [A view's column gives a new partner in a second join](a-views-column-gives-a-new-partner-in-a-second-join.md)
- [A view's column was computed again from another row](a-view-was-computed-again-from-another-row.md)
- [A view's column was described as its table's](a-views-column-was-described-as-its-tables.md)
- [A violation did not name its schema](a-violation-did-not-name-its-schema.md)
- [A volatile call was made for each constant of a list](a-volatile-call-was-made-for-each-constant.md)
- [A volatile condition on computed rows was multiplied by a join](a-volatile-condition-on-computed-rows-was-multiplied.md)
- [A volatile condition on one table ran for each joined row](a-volatile-condition-ran-for-each-joined-row.md)
- [A volatile condition on recursive rows was multiplied by a join](a-volatile-condition-on-recursive-rows-was-multiplied.md)
- [A volatile condition on returned or unnested rows was multiplied by a join](a-volatile-condition-on-returned-rows-was-multiplied.md)
- [A volatile condition on two tables was multiplied by a third](a-volatile-condition-on-two-tables-was-multiplied.md)
- [A volatile cursor locked all its rows, and a sequence was altered under its users](a-volatile-cursor-locked-all-its-rows.md)
- [A volatile join condition was multiplied beside an outer join](a-volatile-join-condition-was-multiplied-beside-an-outer-join.md)
- [A volatile WITH query ran past its reader's LIMIT](a-with-query-ran-past-its-readers-limit.md)
- [A wait for a row hid what an advisory lock guarded](a-wait-for-a-row-hid-what-an-advisory-lock-guarded.md)
- [A wait for a snapshot ignored the timeout](a-wait-for-a-snapshot-ignored-the-timeout.md)
- [A waiter kept its outdated plan](a-waiter-kept-its-outdated-plan.md)
- [A waiter kept its place at a later row, and stalled its rivals for 0.8 s](a-waiter-kept-its-place-at-a-later-row.md)
- [A waiter read a moved row as one of its old partition](a-waiter-read-a-moved-row-in-its-old-partition.md)
- [A waiter was neither named nor passed](a-waiter-was-neither-named-nor-passed.md)
- [A waiting insert held none of its earlier rows' parents](a-waiting-insert-held-no-earlier-parents.md)
- [A waiting write missed a row whose key was changing](a-waiting-write-missed-a-moving-row.md)
- [A watcher overtook a commit](a-watcher-overtook-a-commit.md)
- [A wave was bounded in rows only](a-wave-was-bounded-in-rows-only.md)
- [A wide hole in one file silenced its store](a-wide-hole-silenced-a-store.md)
- [A widened identity kept its setval after a rollback](a-widened-identity-kept-its-setval.md)
- [A woken gateway called a snapshot invalid](a-woken-gateway-called-a-snapshot-invalid.md)
- [A woken gateway's cache outgrew its memory](a-woken-cache-outgrew-its-gateway.md)
- [A worker that did not wait passed every turn](a-worker-that-did-not-wait-passed-every-turn.md)
- [A write from before its publication came as its net effect](a-write-from-before-its-publication-came-as-its-net-effect.md)
- [A write needed the right to a function that it did not call](a-write-needed-a-function-that-it-did-not-call.md)
- [A write never caught up with moving rows](a-write-never-caught-up-with-moving-rows.md)
- [A write that had waited left out rows of its own snapshot](a-write-that-waited-left-out-new-rows.md)
- [A write that read no column needed SELECT](a-blind-write-needed-select.md)
- [A write that waited for a key took new rows](a-write-that-waited-for-a-key-took-new-rows.md)
- [A write that waited twice missed a moved row](a-write-that-waited-twice-missed-a-moved-row.md)
- [A write that was only foreseen counted as a lock](a-foreseen-write-counts-as-a-lock.md)
- [A write through a view multiplied a volatile condition](a-write-through-a-view-multiplied-a-volatile-condition.md)
- [A write to a transition table hit its namesake](a-write-to-a-transition-table-hit-its-namesake.md)
- [A write under a limit ended too early](a-limited-write-ends-too-early.md)
- [A write with a join, or in a routine, took new rows after a wait](a-waiting-write-starts-afresh.md)
- [A young snapshot was lost with the storage that `scale` removed](a-young-snapshot-is-lost-with-its-storage.md)
- [A zone never got its roles back](a-zone-never-got-its-roles-back.md)
- [Abandoned work kept all helper threads](abandoned-helpers-were-not-counted.md)
- [ACCESS SHARE locked only one name](access-share-locked-only-one-name.md)
- [Added storage did not relieve full disks](added-storage-did-not-relieve-full-disks.md)
- [Advisory locks that were freed counted against the limit](freed-advisory-locks-count-against-the-limit.md)
- [AFTER triggers were judged and fired too late](after-triggers-came-too-late.md)
- [All storage saved a snapshot at once](all-storage-saved-a-snapshot-at-once.md)
- [An `http://` endpoint failed without a hint (L26)](an-http-endpoint-failed-without-a-hint.md)
- [An access list was text, and an empty "char" was padded](an-access-list-was-text.md)
- [An added column was computed in its writers' sessions](an-added-column-was-computed-in-its-writers-sessions.md)
- [An admin's `REVOKE` passes an open `GRANT`](an-admins-revoke-passes-an-open-grant.md)
- [An advisory lock came back with a backup](an-advisory-lock-came-back-with-a-backup.md)
- [An advisory lock had two holders after a stall](an-advisory-lock-had-two-holders-after-a-stall.md)
- [An advisory lock outlasted its savepoint](a-borrowed-advisory-lock-outlasts-a-rollback.md)
- [An aggregate forgot its domain](an-aggregate-forgets-its-domain.md)
- [An aggregate's sort key repeated a volatile call](an-aggregates-sort-key-repeated-a-volatile-call.md)
- [An applied change of schema was reported as failed](an-applied-change-was-reported-as-failed.md)
- [An array of dates equalled one of times](an-array-of-dates-equalled-one-of-times.md)
- [An array of integers lost its bits](an-array-of-integers-lost-its-bits.md)
- [An earlier schema hid only functions of equal signatures](an-earlier-schema-hid-only-equal-signatures.md)
- [An empty file was a password](an-empty-file-was-a-password.md)
- [An entry that was never committed condemned its machine](an-uncommitted-entry-condemned-a-machine.md)
- [An error showed a row of a closed partition](an-error-showed-a-row-of-a-closed-partition.md)
- [An exclusion's keys were listed in their stored order](an-exclusions-keys-were-listed-in-stored-order.md)
- [An expired authority went on vouching](an-expired-authority-went-on-vouching.md)
- [An expired password opened the console](an-expired-password-opened-the-console.md)
- [An export encoded its prefix](an-export-encoded-its-prefix.md)
- [An export named too early a time](an-export-named-too-early-a-time.md)
- [An export wrote a time that Parquet cannot hold](an-export-wrote-the-end-of-a-day.md)
- [An expression of some hundred terms was a syntax error](a-deep-expression-was-a-syntax-error.md)
- [An extension hid a user's function that came before it](an-extension-hid-a-users-function.md)
- [An extension ignored its schema's rights](an-extension-ignored-its-schemas-rights.md)
- [An extension ignored the search path](an-extension-ignored-the-search-path.md)
- [An identity column could have a domain](an-identity-column-could-have-a-domain.md)
- [An idle listener was taken for busy](a-listener-was-taken-for-busy.md)
- [An implied cast was lost with its column's type](an-implied-cast-was-lost-with-its-columns-type.md)
- [An import carried over routines that could not run](an-import-carried-routines-that-could-not-run.md)
- [An import changed the order of text without a word](an-import-changed-the-order-of-text-silently.md)
- [An import computed checks and indexes in UTC](an-import-computed-checks-and-indexes-in-utc.md)
- [An import could not attach a partition after a new check](an-import-could-not-attach-a-partition-after-a-new-check.md)
- [An import could not cut over after a detach or an attach](an-import-could-not-cut-over-after-a-detach-or-an-attach.md)
- [An import could not finish for a materialized view](an-import-could-not-finish-for-a-materialized-view.md)
- [An import could not log in where libpq could](an-import-could-not-log-in-where-libpq-could.md)
- [An import could not validate a key that a partition had twice](an-import-could-not-validate-a-key-that-a-partition-had-twice.md)
- [An import deleted a row that looked alike](an-import-deleted-a-row-that-looked-alike.md)
- [An import did not compare generated columns](an-import-left-generated-columns-uncompared.md)
- [An import doubled the backslashes of a schema](an-import-doubled-backslashes.md)
- [An import dropped a full replica identity](an-import-dropped-a-full-replica-identity.md)
- [An import dropped lines of constants](an-import-dropped-lines-of-constants.md)
- [An import ended at its source's limit on files](an-import-ended-at-its-sources-limit-on-files.md)
- [An import failed at a row that had outlived its check](an-import-failed-at-a-row-that-had-outlived-its-check.md)
- [An import fails on an index whose function calls another](an-import-failed-on-an-index-with-a-nested-function.md)
- [An import filled materialized views wrongly or not at all](an-import-filled-materialized-views-wrongly-or-not-at-all.md)
- [An import filled views without the source's order of dates](an-import-filled-views-without-the-sources-order-of-dates.md)
- [An import followed changes by a key that the stream does not have](an-import-took-a-part-of-a-key-for-the-whole.md)
- [An import gave a role's rights to any namesake](an-import-gave-a-roles-rights-to-any-namesake.md)
- [An import gave a superuser the objects of a predefined role](an-import-gave-a-superuser-the-objects-of-a-predefined-role.md)
- [An import kept rights that its source had revoked](an-import-kept-rights-that-its-source-had-revoked.md)
- [An import kept rows that its source had lost](an-import-kept-rows-that-its-source-had-lost.md)
- [An import kept the old name of a partition](an-import-kept-the-old-name-of-a-partition.md)
- [An import left out a table for its default or check](an-import-left-out-a-table-for-its-default-or-check.md)
- [An import left out an extension's table](an-import-left-out-an-extensions-table.md)
- [An import left out roles in silence](an-import-left-out-roles-in-silence.md)
- [An import let everybody run functions as the superuser](an-import-opened-functions-to-all.md)
- [An import let in a role that could not connect to its source](an-import-let-in-a-role-that-could-not-connect-to-its-source.md)
- [An import lost a grant that listed MAINTAIN](an-import-lost-a-grant-that-listed-maintain.md)
- [An import missed a partition's truncation](an-import-missed-a-partitions-truncation.md)
- [An import missed a renamed label of an enum](an-import-missed-a-renamed-label-of-an-enum.md)
- [An import missed that its source went back](an-import-missed-that-its-source-went-back.md)
- [An import missed the rows that the stream does not carry](an-import-missed-what-the-stream-does-not-carry.md)
- [An import mixed up columns of one name](an-import-mixed-up-columns-of-one-name.md)
- [An import published tables that it did not carry](an-import-published-child-tables.md)
- [An import read its roles only once](an-import-read-its-roles-only-once.md)
- [An import refused a policy that named a superuser](an-import-refused-a-policy-that-named-a-superuser.md)
- [An import rounded the values of a widened column](an-import-rounded-the-values-of-a-widened-column.md)
- [An import showed old rows beside new ones](an-import-showed-old-rows-beside-new.md)
- [An import showed parts of a large transaction](an-import-showed-parts-of-a-transaction.md)
- [An import skipped the changes that its slot had passed](an-import-skipped-what-its-slot-had-passed.md)
- [An import split a quoted name in a search path](an-import-split-a-quoted-name-in-a-search-path.md)
- [An import stopped at a large update under a deferrable key](an-import-stopped-at-a-large-update-under-a-deferrable-key.md)
- [An import took pg_database_owner for a superuser](an-import-took-pg-database-owner-for-a-superuser.md)
- [An import's check passed over a pattern in the data](an-imports-check-passed-over-a-pattern-in-the-data.md)
- [An import's publication broke the source's updates](an-imports-publication-broke-the-sources-updates.md)
- [An import's source compiled its catalog queries](an-imports-source-compiled-its-catalog-queries.md)
- [An import's target had foreign keys and triggers at the wrong time](an-import-had-the-wrong-keys-and-triggers.md)
- [An imported partition lost its table's identity](an-imported-partition-lost-its-tables-identity.md)
- [An imported role bypassed the policies of other databases](an-imported-role-bypassed-the-policies-of-other-databases.md)
- [An imported role escaped its group's restrictive policy](an-imported-role-escaped-its-groups-restrictive-policy.md)
- [An imported role turned off foreign keys in every database](an-imported-role-turned-off-foreign-keys-everywhere.md)
- [An importer ended at a partition that had come and gone](an-importer-ended-at-a-partition-that-had-come-and-gone.md)
- [An importer failed because another had finished its import](an-importer-failed-when-another-finished.md)
- [An importer ran a stranger's default](an-importer-ran-a-strangers-default.md)
- [An importer waited for a vanished gateway](an-importer-waited-for-a-vanished-gateway.md)
- [An index build's deadlock with a writer was not found](a-builds-deadlock-was-not-found.md)
- [An index had an invented operator class](an-index-had-an-invented-operator-class.md)
- [An index kept its old entries when its meaning changed](an-index-whose-meaning-changed.md)
- [An index kept the time at which it was made](an-index-kept-the-time-at-which-it-was-made.md)
- [An index missed a change of a search configuration that a standard body named](an-index-missed-a-configuration-in-a-standard-body.md)
- [An index missed a concurrent change of what its function used](an-index-missed-what-its-body-named.md)
- [An index on a safe cast missed a new label](an-index-on-a-safe-cast-missed-a-label.md)
- [An index printed values in another style than its reader](an-index-printed-in-another-style.md)
- [An index was read in the wrong time zone](an-index-was-read-in-the-wrong-time-zone.md)
- [An index was replaced without the right to create one](an-index-was-replaced-without-the-right.md)
- [An inlined function found names in a schema that its caller may not use](an-inlined-function-used-a-closed-schema.md)
- [An inlined function tested an old value](an-inlined-function-tested-an-old-value.md)
- [An inlined function used its caller's search path](an-inlined-function-used-its-callers-path.md)
- [An INSERT that had waited copied newer rows](an-insert-that-waited-copied-newer-rows.md)
- [An interrupted upgrade left a check unvalidated in silence](an-interrupted-upgrade-left-a-check-unvalidated.md)
- [An old index kept its table from new partitions](an-old-index-kept-its-table-from-new-partitions.md)
- [An old index kept its wrong reading, and passed it on](an-old-index-kept-its-wrong-reading.md)
- [An old orphan kept every partition from going](an-old-orphan-kept-every-partition.md)
- [An old orphan stopped a detach](an-old-orphan-stopped-a-detach.md)
- [An old primary met the seal only with its next segment](an-old-primary-met-the-seal-late.md)
- [An old primary that had lost its slot was never sealed](an-old-primary-without-its-slot-was-never-sealed.md)
- [An old primary without its `backup --follow` was never sealed](an-old-primary-without-its-follower-was-never-sealed.md)
- [An old routine forbade its own temporary table](an-old-routine-forbids-its-temporary-table.md)
- [An old routine passed over its temporary table](an-old-routine-passed-over-its-temporary-table.md)
- [An old standard body still followed its caller](an-old-standard-body-followed-its-caller.md)
- [An old table that is keyed by a text query does not restore](a-table-keyed-by-a-text-query-does-not-restore.md)
- [An old unique index judged by its author's time](an-old-unique-index-judged-by-its-authors-time.md)
- [An online build could not see temporary objects](a-build-could-not-see-temporary-objects.md)
- [An OR applied one alternative's limit to all](an-or-applied-one-alternatives-limit-to-all.md)
- [An OR over wide rows lost some, and doubled others](an-or-forgot-the-keys-that-were-put-off.md)
- [An orphan that its transaction had written was not checked again](an-own-orphan-was-not-checked-again.md)
- [An outage of the store lost its times](an-outage-of-the-store-lost-its-times.md)
- [An outer column had to be grouped](an-outer-column-had-to-be-grouped.md)
- [An overload made an old snapshot too old](an-overload-made-an-old-snapshot-too-old.md)
- [An override left replicas with two histories](an-override-leaves-two-histories.md)
- [An owned sequence could leave its table's schema](an-owned-sequence-left-its-table.md)
- [An owner took names in a schema without the right](an-owner-took-names-without-the-right.md)
- [An undo missed a promoted standby](an-undo-missed-a-promoted-standby.md)
- [An undone switch sealed the primary again](an-undone-switch-sealed-the-primary-again.md)
- [An undone write still guarded its table](an-undone-write-still-guarded-its-table.md)
- [An unfinished change had lasting effects](an-unfinished-change-had-effects.md)
- [An unfinished check was copied](an-unfinished-check-was-copied.md)
- [An unnamed statement failed for a new column](an-unnamed-statement-failed-for-a-new-column.md)
- [An unnamed statement got its types at its Bind](an-unnamed-statement-got-its-types-at-its-bind.md)
- [An update did not lock its parent's table](an-update-did-not-lock-its-parents-table.md)
- [An update through a root lacked its old row](an-update-through-a-root-lacked-its-old-row.md)
- [An update through a view took the table's default](an-update-through-a-view-took-the-tables-default.md)
- [An update was too large to write, and too small to rewrite](an-update-was-too-large-to-write-and-too-small-to-rewrite.md)
- [An upgrade fired an owner's trigger as the superuser](an-upgrade-fired-an-owners-trigger-as-the-superuser.md)
- [An upgrade left a machine behind](an-upgrade-left-a-machine-behind.md)
- [An upgrade passed over unused domains, generated columns and partition keys](an-upgrade-passed-over-domains-columns-and-keys.md)
- [An upgrade ran a function of a database's owner as the superuser](an-upgrade-ran-an-owners-function.md)
- [An upgrade renewed a check's namesake](an-upgrade-renewed-a-checks-namesake.md)
- [An upsert judged by rows that were gone](an-upsert-judged-by-rows-that-were-gone.md)
- [An upsert missed its partial index by a parameter](an-upsert-missed-its-partial-index-by-a-parameter.md)
- [An upsert missed the rows of its own statement](an-upsert-missed-its-own-statement.md)
- [An upsert skipped the triggers of generated columns](an-upsert-skipped-the-triggers-of-generated-columns.md)
- [An upsert went by an unfinished constraint](an-upsert-went-by-an-unfinished-constraint.md)
- [Another session's temporary sequence could be moved by its oid](another-sessions-temporary-sequence-could-be-moved.md)
- [Any change of schema let a waiting statement take new rows](any-change-of-schema-let-new-rows-in.md)
- [Any recent moment could be imported as a snapshot](a-snapshot-that-nobody-exported.md)
- [Any role could make itself a superuser](the-founder-owned-what-nobody-listed.md)
- [At READ COMMITTED a routine kept its caller's snapshot](a-routine-shares-its-callers-snapshot.md)
- [ATTACH adopted an unfinished index](attach-adopted-an-unfinished-index.md)
- [Blame ended between two lapses](blame-ended-between-two-lapses.md)
- [Bookings a year apart met](bookings-a-year-apart-met.md)
- [Casts to a length hid keys](casts-to-a-length-hid-keys.md)
- [Catching up crawled through dropped tables](catching-up-crawled-through-dropped-tables.md)
- [Certificates lost the cluster's name, and failed under a reset clock](certificates-lose-their-names-or-their-dates.md)
- [Changes of two groups' members deadlocked](changes-of-two-groups-deadlocked.md)
- [Changes were refused for a name in a function's body](changes-were-refused-for-a-name-in-a-body.md)
- [Checks and triggers read columns that were not recorded](checks-read-columns-unrecorded.md)
- [Clients that paused in a COPY held up other writers](clients-that-paused-in-a-copy-held-up-other-writers.md)
- [Clients that retried their deadlocks never committed](the-oldest-never-finishes.md)
- [Commits on later images of the journals were dropped in silence](later-journals-were-dropped-in-silence.md)
- [Constants in many statements stayed, and nobody was charged](constants-in-many-statements-stayed-uncharged.md)
- [COPY read three bytes as the web does](copy-read-three-bytes-as-the-web-does.md)
- [COPY took a carriage return for data](copy-took-a-carriage-return-for-data.md)
- [COPY took an end marker with any ending](copy-took-an-end-marker-with-any-ending.md)
- [Crowds that sent much took a gateway past its limit](the-allocators-waste-was-ignored-below-half.md)
- [DEFAULT was rejected beside a star](default-was-rejected-beside-a-star.md)
- [Deleted rows kept their disk for a week](deleted-rows-kept-their-disk.md)
- [Deleting a parent with a NULL removed another row's index entry](a-null-parent-took-another-entry.md)
- [Deltas overflowed a check's sum](deltas-overflowed-a-checks-sum.md)
- [Deltas overran full disks](deltas-overran-full-disks.md)
- [Detaching an empty partition stopped a sale](detaching-a-partition-stopped-a-sale.md)
- [Diagnostics told of hidden rows](diagnostics-told-of-hidden-rows.md)
- [Doubtful names and locks were misjudged](doubtful-names-and-locks-were-misjudged.md)
- [DROP INDEX took a partition's primary key](drop-index-took-a-partitions-primary-key.md)
- [DROP … CASCADE emptied a table](a-cascade-that-emptied-a-table.md)
- [DROP … CASCADE took a domain's columns, or left a foreign key without its index](a-cascade-that-took-too-much.md)
- [Dropped roles and rights left rows](dropped-roles-and-rights-left-rows.md)
- [Each database's catalog listed the whole cluster](each-databases-catalog-listed-the-whole-cluster.md)
- [Each look at the sessions copied every lock of a large `DELETE`](a-look-at-sessions-copied-every-lock.md)
- [Each lookup of a read had two seconds](each-lookup-had-two-seconds.md)
- [Each statement of a function had two seconds](each-statement-of-a-function-had-two-seconds.md)
- [Each wipe sorted all the others](each-wipe-sorted-all-the-others.md)
- [Equal text queries differed within rows and arrays](text-queries-differed-within-rows-and-arrays.md)
- [Equal text queries fell into several groups](equal-text-queries-fell-into-several-groups.md)
- [Equal text queries went to two partitions](equal-text-queries-went-to-two-partitions.md)
- [Every change to fewer checkers freed locks](fewer-checkers-free-locks.md)
- [Every key was compared with every guarded table](every-key-was-compared-with-every-guarded-table.md)
- [Every replica sent each long row](every-replica-sent-each-long-row.md)
- [FOR UPDATE of a join with an alias locked nothing](a-join-with-an-alias-is-not-locked.md)
- [Foreign keys could be switched without a superuser](keys-were-switched-without-a-superuser.md)
- [Four gaps of over a second on busy machines](gaps-on-busy-machines.md)
- [Frequent elections put off every repair](elections-put-off-every-repair.md)
- [Full stores were sent more](full-stores-were-sent-more.md)
- [Grants had no weight](grants-had-no-weight.md)
- [Grouping by a cast grouped its column](grouping-by-a-cast-grouped-its-column.md)
- [Grouping sets mistook their keys](grouping-sets-mistook-their-keys.md)
- [Handlers confused the gateway's errors with a routine's](handlers-confused-whose-error-it-was.md)
- [Idle connections kept old catalogs](idle-connections-kept-old-catalogs.md)
- [Idle sockets held up the console (L25)](idle-sockets-held-up-the-console.md)
- [INSERT on a table opened its sequences](insert-opened-a-sequence.md)
- [JDBC cannot cast an output](jdbc-cannot-cast-an-output.md)
- [JDBC could not call a routine with an output](jdbc-could-not-call-a-routine-with-an-output.md)
- [JDBC could not name an output](jdbc-could-not-name-an-output.md)
- [Keys that were given back filled the gateway](keys-that-were-given-back-filled-the-gateway.md)
- [Keys were checked only after the whole cascade](keys-were-checked-after-the-cascade.md)
- [Keywords of later PostgreSQL versions could not be names](later-keywords-were-no-names.md)
- [Lagging stores kept saving snapshots](lagging-stores-kept-saving-snapshots.md)
- [Large epochs were applied too slowly](large-epochs-were-applied-too-slowly.md)
- [Later syntax was accepted](later-syntax-was-accepted.md)
- [Lines of the log mixed in a pipe](lines-of-the-log-mixed-in-a-pipe.md)
- [Listeners' queues were not counted](listeners-queues-were-not-counted.md)
- [Literals in stored SQL came to mean something else](literals-in-stored-sql-were-read-again.md)
- [Literals were stored as their old type](literals-were-stored-as-their-old-type.md)
- [Loads crawled through a tiny journal](loads-crawled-through-a-tiny-journal.md)
- [Loads that ended together overran the disks](loads-that-ended-together-overran-the-disks.md)
- [LOCK TABLE fixed the snapshot, and could be passed](lock-table-does-too-little-and-too-much.md)
- [Locks were lost between two quick generations](locks-were-lost-between-two-quick-generations.md)
- [Locks were sent to their next checker only once](locks-were-sent-only-once.md)
- [Logs that were damaged in different places were not joined](damaged-logs-were-not-joined.md)
- [Long rows outran their replay](long-rows-outran-their-replay.md)
- [Long work failed without a rival](long-work-failed-without-a-rival.md)
- [Looking ahead hid a store that was slower than its writers](looking-ahead-hid-a-slow-disk.md)
- [Maintenance held up repairs and `scale`, and did not protect a slow disk](maintenance-held-up-placement.md)
- [Malformed binary parameters were taken](malformed-binary-parameters-were-taken.md)
- [Many keys stopped a stream](many-keys-stopped-a-stream.md)
- [Many long keys were lost in a hand-over](many-long-keys-are-lost-in-a-hand-over.md)
- [Millions of locks cost a checker its seat](millions-of-locks-unseat-a-checker.md)
- [Missing forms of functions were unknown](missing-forms-of-functions-were-unknown.md)
- [Names and values in strings were misread](strings-were-misread.md)
- [Names in stored SQL came to mean something else](names-in-stored-sql-were-looked-up-again.md)
- [Narrow rows were too many for a load](narrow-rows-were-too-many-for-a-load.md)
- [nextval failed in a stall that its block would have outlasted](nextval-failed-in-a-stall.md)
- [No bug: a concurrent build beside a commit in doubt](a-concurrent-build-and-a-commit-in-doubt.md)
- [No test made an index's filling meet a second writer](no-test-forced-a-filling-to-lose-twice.md)
- [Nothing warned of an expiring certificate (L25)](nothing-warned-of-an-expiring-certificate.md)
- [Notifications of one epoch came in any order](notifications-of-one-epoch-came-in-any-order.md)
- [Odd values change on their way out](odd-values-change-on-their-way-out.md)
- [Old rows filled storage's memory](old-rows-filled-storages-memory.md)
- [Old rows were treated as new](old-rows-were-treated-as-new.md)
- [Old versions filled the disks](old-versions-filled-the-disks.md)
- [One commit filled the listeners' queues](one-commit-filled-the-listeners-queues.md)
- [One crash beside a machine that was down stopped the group](a-crash-beside-a-dead-machine-stops-the-group.md)
- [One failed request ended a continuous backup](one-failed-request-ended-a-backup.md)
- [One full range held everybody back](one-full-range-held-everybody-back.md)
- [One journal's leader that was put back stopped the whole cluster](one-leader-that-was-put-back-stopped-the-cluster.md)
- [One large insert stopped everybody](one-large-insert-stopped-everybody.md)
- [One role filled the gateways with its catalog](a-catalog-filled-the-gateways.md)
- [One role used up a thread's SQLSTATEs](the-sqlstates-ran-out.md)
- [One role used up the oids for ever](the-oids-ran-out.md)
- [One role's crowd failed other roles' small statements](a-crowd-failed-other-roles-statements.md)
- [One tenant's call locked a row of another tenant](one-tenants-call-locked-anothers-row.md)
- [One value aborted a gateway, and stopped replication for good](a-vector-with-a-null.md)
- [Only 64 transactions of a thread kept their snapshots](only-64-transactions-kept-their-snapshots.md)
- [Open: statistics views show NULL for what is not kept](statistics-views-show-null-for-what-is-not-kept.md)
- [Opening a store deleted the files that its manifest did not list](opening-a-store-deleted-unlisted-files.md)
- [Operands were counted as levels of nesting](operands-were-counted-as-levels.md)
- [Options overrode a startup parameter](options-overrode-a-startup-parameter.md)
- [Partitions could be made unlike their parents](partitions-could-be-made-unlike-their-parents.md)
- [pg_dumpall failed](pg-dumpall-failed.md)
- [pg_sequences waited for a change](pg-sequences-waited-for-a-change.md)
- [Placement counted crashes by itself, and wrongly](placement-counted-crashes-by-itself.md)
- [Placement waited for a quiet moment that never came](placement-waits-for-a-quiet-moment.md)
- [Rare keys, records and loops were run](rare-keys-records-and-loops-were-run.md)
- [Rare statements were misjudged](rare-statements-were-misjudged.md)
- [READ ONLY refused writes of temporary tables](read-only-refused-temporary-tables.md)
- [Reads waited beside huge commits](reads-waited-beside-huge-commits.md)
- [REINDEX DATABASE ignored its name](reindex-ignored-the-databases-name.md)
- [REINDEX failed on an old descending primary key](reindex-failed-on-a-descending-primary-key.md)
- [REINDEX took a partitioned table for a plain one](reindex-took-a-partitioned-table-for-a-plain-one.md)
- [Replicas stayed crowded in a zone, or alone outside a lost one](replicas-stayed-crowded-in-a-zone.md)
- [Restoring a table gave up at a pause](restoring-a-table-gave-up-at-a-pause.md)
- [RETURN NEXT gave a NULL for a row](return-next-gave-a-null-for-a-row.md)
- [RETURNING drew a number, and others' sequences were listed](returning-drew-a-number-and-others-sequences-were-listed.md)
- [ROLLBACK TO ended a pipeline's retries](a-rollback-to-ended-a-pipelines-retries.md)
- [Routines, triggers and cascades wrote a locked table](a-locked-table-is-written.md)
- [ROW_COUNT ignored an expression with a subquery](row-count-ignored-an-expressions-subquery.md)
- [Rows arrived where nothing could refuse them](rows-arrived-where-nothing-could-refuse-them.md)
- [Rows beyond the first 16,384 were not locked](rows-beyond-a-limit-are-not-locked.md)
- [Rows that held each other were changed together](rows-that-held-each-other-were-changed.md)
- [Rows that were fetched by key came all at once](rows-fetched-by-key-came-all-at-once.md)
- [Rows that were locked after a change of checkers could not be committed](rows-locked-after-a-change-of-checkers-could-not-commit.md)
- [Rows were locked that nobody fetched](rows-are-locked-before-they-are-fetched.md)
- [Rows were taken until every store died](rows-were-taken-until-every-store-died.md)
- [Savepoints filled the gateway](savepoints-filled-the-gateway.md)
- [Scheduled backups deleted each other](scheduled-backups-deleted-each-other.md)
- [Search met changes of schema and the feed](search-met-changes-of-schema-and-the-feed.md)
- [Serial ids did not rise in time](serial-ids-did-not-rise.md)
- [SET CONSTRAINTS forgot pending checks](set-constraints-forgot-pending-checks.md)
- [SET TRANSACTION outlasted its savepoint](set-transaction-outlasted-its-savepoint.md)
- [setval changed which sequence lastval speaks of](setval-changed-whose-lastval-it-is.md)
- [setval waited ten seconds for a frozen gateway](setval-waited-for-a-frozen-gateway.md)
- [Seven of PostgreSQL's settings for its planner were refused](some-settings-of-the-planner-were-refused.md)
- [Several writes did not take turns](several-writes-did-not-take-turns.md)
- [Short waits for snapshots did not add up](short-waits-for-snapshots-did-not-add-up.md)
- [SKIP LOCKED passed over free rows, and locked too little](skip-locked-passes-free-rows.md)
- [Small differences from PostgreSQL were admitted, and not mended](small-differences-were-admitted.md)
- [Snapshots did not ask a voter that was leaving](snapshots-did-not-ask-a-leaving-voter.md)
- [Some commits were not timed](some-commits-were-not-timed.md)
- [Some definitions were judged otherwise than in PostgreSQL](definitions-were-judged-otherwise.md)
- [Some literals reached the statistics of statements](a-literal-reached-the-statistics.md)
- [Some loads of narrow rows replaced their table](some-loads-of-narrow-rows-replaced-their-table.md)
- [Some losses fired no alert](some-losses-fired-no-alert.md)
- [Some pipelines are not retried](some-pipelines-are-not-retried.md)
- [Some prepared writes did not wait for a new type](some-prepared-writes-did-not-wait-for-a-new-type.md)
- [Some statements that had waited still took other rows](some-waiting-statements-took-other-rows.md)
- [Splitting a JSON array read its elements](splitting-a-json-array-read-its-elements.md)
- [statement_timestamp() moved within a query string](statement-timestamp-moved-within-a-query-string.md)
- [Storage answered with commits that an override had lost](storage-answers-with-lost-commits.md)
- [Stored patterns heeded case after their column became citext](stored-patterns-heeded-case-on-citext.md)
- [Stored SQL was not what had been written](stored-sql-was-not-what-was-written.md)
- [Stores held several huge commits at once](stores-held-several-huge-commits-at-once.md)
- [Swapped labels did not count as a REVOKE](swapped-labels-did-not-count-as-a-revoke.md)
- [systemd gave up on a machine after five quick failures](systemd-gave-up-on-a-machine.md)
- [Temporary tables failed other sessions' changes of schema](temporary-tables-failed-others-migrations.md)
- [test_decoding sent unlogged tables](test-decoding-sent-unlogged-tables.md)
- [The audit log left out a new member](the-audit-log-left-out-a-new-member.md)
- [The audit log showed the string of a setting](the-audit-log-showed-a-settings-string.md)
- [The cache of statements filled a small gateway](the-cache-of-statements-filled-a-small-gateway.md)
- [The catalogs forgot options that have no effect](the-catalogs-forget-options-without-effect.md)
- [The catalogs misdescribed sequences and indexes](the-catalogs-misdescribed-sequences-and-indexes.md)
- [The check of a schema passed over policies and materialized views](the-check-of-a-schema-passed-over-policies-and-materialized-views.md)
- [The check of rows accused a default partition](the-check-of-rows-accused-a-default-partition.md)
- [The cluster's first password could not be retired](the-first-password-came-back.md)
- [The commit went by the modes of constraints](the-commit-went-by-the-modes-of-constraints.md)
- [The console logged no failed login](the-console-logged-no-failed-login.md)
- [The console logged no successful login](the-console-logged-no-successful-login.md)
- [The console showed the keys of rows to any member of `pg_monitor`](the-console-showed-keys-to-any-monitor.md)
- [The console took a retired password in an outage (K14)](the-console-took-a-retired-password-in-an-outage.md)
- [The constants of routines and wide tables stayed uncharged](constants-of-routines-and-wide-tables-stayed-uncharged.md)
- [The current LSN was ahead of its transaction's snapshot](the-current-lsn-was-ahead-of-the-snapshot.md)
- [The cut-over compared the two sides after it had opened the target](the-cut-over-compared-too-late.md)
- [The default text search configuration followed the search path](the-default-search-configuration-followed-the-path.md)
- [The fault test blamed a commit that was rightly in doubt](the-fault-test-blamed-a-commit-in-doubt.md)
- [The fault test passed with gaps](the-fault-test-passed-with-gaps.md)
- [The filling of an index failed the table's writers](the-filling-of-an-index-failed-its-writers.md)
- [The first batch of a rewrite never got through](a-first-batch-never-got-through.md)
- [The first copy applied a void filter](the-first-copy-applied-a-void-filter.md)
- [The first sale waited for cold stores](the-first-sale-waited-for-cold-stores.md)
- [The first superuser's login lacked its defaults](a-login-lacked-its-defaults.md)
- [The folded constants of checks stayed, and nobody was charged](folded-constants-stayed-uncharged.md)
- [The gateway gave locks away as if they were hints](locks-are-given-away-as-hints.md)
- [The gateway's cache did not count keys](the-gateways-cache-did-not-count-keys.md)
- [The gateways reclaimed the work of `upgrade`](the-gateways-reclaimed-an-upgrades-work.md)
- [The last copies of a range were erased for two bad bytes](the-last-copies-were-erased.md)
- [The late commits lacked a table that was loaded across the backup's end](the-late-commits-lacked-a-loaded-table.md)
- [The memory limit left out code and waste](the-limit-left-out-code-and-waste.md)
- [The model's clients had no keepalives](the-models-clients-had-no-keepalives.md)
- [The nullable side of an outer join could be locked](the-nullable-side-of-a-join-is-locked.md)
- [The order of joins decided how often a lateral subquery ran](the-order-of-joins-moved-a-volatile-subquery.md)
- [The package gave the service's user a way to root](the-package-gave-a-way-to-root.md)
- [The planner panicked at a partition with its columns in another order](a-guess-mixed-up-a-partitions-columns.md)
- [The recorder's course for zones took silence for a spread cluster](the-zones-course-took-silence-for-health.md)
- [The right to a check's function depended on who used the table first](rights-of-whoever-used-a-table-first.md)
- [The row log of a long row was never copied](the-row-log-of-a-long-row-was-never-copied.md)
- [The schema in a column's name was ignored](a-columns-schema-was-ignored.md)
- [The simulated disk waited for its own lock](the-simulated-disk-waited-for-its-own-lock.md)
- [The simulator left a scan no room to finish](the-simulator-left-a-scan-no-room.md)
- [The source took writes after the cut-over](the-source-took-writes-after-the-cut-over.md)
- [The switch to READ COMMITTED missed a new table](the-switch-to-read-committed-missed-a-new-table.md)
- [The switches kept breaking a long answer off](the-switches-kept-breaking-a-long-answer-off.md)
- [The time of a refusal told a revoked value](the-time-of-a-refusal-told-a-revoked-value.md)
- [The type json rejected values that it need not read](json-rejected-what-it-need-not-read.md)
- [Those who waited for a session's advisory lock were in no queue](a-sessions-lock-is-in-no-queue.md)
- [Three damaged manifests needed a backup](three-damaged-manifests-needed-a-backup.md)
- [Three damaged replicas never healed](three-damaged-replicas-never-healed.md)
- [Three fixes changed what old indexes compute](three-fixes-changed-what-old-indexes-compute.md)
- [Three kinds of load were misjudged](three-kinds-of-load-were-misjudged.md)
- [Three kinds of name did not follow the search path](names-missed-the-search-path.md)
- [Three small differences from PostgreSQL](three-small-differences-from-postgresql.md)
- [Tiny sessions added up](tiny-sessions-added-up.md)
- [Truncations in a row were sent as one](truncations-in-a-row-were-sent-as-one.md)
- [Two alerts about disks could not fire](alerts-about-disks-cannot-fire.md)
- [Two backups share a slot](two-backups-share-a-slot.md)
- [Two changes altered an index between them](two-changes-altered-an-index-between-them.md)
- [Two empty voters waited for each other](two-empty-voters-wait-for-each-other.md)
- [Two exports mixed their snapshots](two-exports-mixed-their-snapshots.md)
- [Two kinds of statement did not wait for a key](keys-are-not-waited-for.md)
- [Two machines at one address both ran on](two-machines-at-one-address-both-ran-on.md)
- [Two migrations that find nothing to do can deadlock](two-idle-migrations-deadlock.md)
- [Two migrations that found an index and renamed it deadlocked](two-migrations-that-rename-a-found-index-deadlock.md)
- [Two more kinds of `REVOKE` missed a grant](two-more-revokes-missed-a-grant.md)
- [Two quadratic loops had no checkpoint](two-loops-had-no-checkpoint.md)
- [Two rights were not asked for](two-rights-were-not-asked-for.md)
- [Two sizes were not told](two-sizes-were-not-told.md)
- [Two sound replicas could outdate each other's replies for ever](two-replies-outdated-each-other.md)
- [Two starts from one image shared a generation](two-starts-shared-a-generation.md)
- [Two stops that `status` did not explain](two-stops-that-status-did-not-explain.md)
- [Two waits of a delta had no limit](two-waits-of-a-delta-had-no-limit.md)
- [Two writes of a statement pick one row](two-writes-of-a-statement-picked-one-row.md)
- [Unfinished messages added up](unfinished-messages-added-up.md)
- [Unfinished rows of a COPY fill the gateway](unfinished-rows-of-a-copy-fill-the-gateway.md)
- [Unflushed rows counted as durable after damage to a saved snapshot](unflushed-rows-counted-as-durable.md)
- [Unlike records, and rare casts and locks, were run](unlike-records-and-rare-casts-and-locks-were-run.md)
- [Unlogged tables were published](unlogged-tables-were-published.md)
- [Unread notifications filled the gateway](unread-notifications-filled-the-gateway.md)
- [Unread writes came in the order written](unread-writes-came-in-the-order-written.md)
- [USAGE on a schema was asked for at the wrong time](usage-was-asked-for-at-the-wrong-time.md)
- [Valid groupings were rejected](valid-groupings-were-rejected.md)
- [Very many locks were lost in a hand-over](many-locks-are-lost-in-a-hand-over.md)
- [Views were accepted that PostgreSQL rejects](views-were-accepted-that-postgresql-rejects.md)
- [Volatile calls were multiplied through views and correlated WITH queries](volatile-calls-were-multiplied-through-views.md)
- [Volatile expressions ran too often, too seldom or out of order](volatile-expressions-ran-too-often-or-too-seldom.md)
- [Waiters for one row got other writers refused](waiters-for-one-row-got-other-writers-refused.md)
- [Waiters for the catalog formed a convoy](waiters-for-the-catalog-formed-a-convoy.md)
- [Waiters kept their holder from going on](waiters-kept-their-holder-from-going-on.md)
- [Without IPv6, two machines at one address both ran on](two-machines-at-one-address-needed-ipv6.md)
- [Writers passed a waiting change of their table](writers-passed-a-waiting-change-of-their-table.md)

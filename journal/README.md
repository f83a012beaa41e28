# The journal

One page for each key decision: the problem, the options with their measurements, and what we guessed wrong.
A page tells how things stood when it was written. [ARCHITECTURE.md](../ARCHITECTURE.md) tells how they stand now.
[`patches`](patches) has the code of the designs that lost or [are not yet merged](built-and-not-merged.md), [`figures`](figures) the plots, and [`results`](results) the raw figures of earlier releases.
Every *tester*, *developer* and *reader* on these pages is a language model, and so is the author of every *review*, who worked separately from the work under review.
*The target* is the load that Ledgerline is built for: 150,000 commits and 1,500,000 reads a second within 100 ms, over 3 TB, with 48 journals and 300 subscribers.

## Read these ten first

1. [The watermark](the-watermark.md): order comes after durability, so nobody waits for a paused journal
2. [Keys and guards](keys-and-guards.md): how rows are spread, and how a schema change is an ordinary transaction
3. [Hot rows](hot-rows.md): why a counter's updates do not queue
4. [Subscriptions](subscriptions.md): how one stream reaches hundreds of readers
5. [A replica that comes back](a-replica-that-comes-back.md): why an empty or old disk loses nothing
6. [Half the round trips](half-the-round-trips.md): what a checkout waits for
7. [The switch](the-switch.md): why packets, and not bytes, are the cost of a wide cluster
8. [Admission](admission.md): what happens in a rush
9. [The simulator](the-simulator.md): how we know that it is right
10. [Where the time goes](where-the-time-goes.md): the target on real machines, beside what the hardware allows

## Versions

- [Version 0.1](version-0.1.md): the textbook rules, beside PostgreSQL
- [Earlier figures](earlier-figures.md): every published run of 0.2 and 0.3
- [The figures of 0.4](figures-of-0.4.md): what its manual gave for one machine
- [Earlier checks](earlier-checks.md): what the recorders, the simulator and the fuzzers found up to e0bd83f0
- [The recorder's first runs](the-recorders-first-runs.md): runs 1 to 169, with each breach
- [The release of 0.4](the-release-of-0.4.md): its recordings, the last runs of the suite, and what was left out
- [The release of 0.4.1](the-release-of-0.4.1.md): its last checks, and each run that failed
- [The last check of 0.4.1](the-last-check-of-0.4.1.md): which promises held under faults, and which did not
- [A search for siblings](a-search-for-siblings.md): a review and a stress of what only real threads and files exercise
- [What breaks first](what-breaks-first.md): at the target, at 1,000 machines and at ten times the load

## The fixes of 0.5.1

- [Testing 0.5.1](testing-0.5.1.md): what each wave of testers found, the runs that failed, and what the fixes cost
- [What became of the leads on 0.5.0](what-became-of-the-leads-on-0.5.0.md): the suspicions of loss and of holes, and which are still untried
- [What a scheduled backup may delete](what-a-scheduled-backup-may-delete.md): only older backups, and only their own files
- [A prepared statement is at first a draft](drafts-of-prepared-statements.md): its parameters are read again when its catalog moves

## The decisions of 0.5

- [Readers off the buyers' path](readers-off-the-buyers-path.md): a replica, a cycle and relays for readers, why gateways strayed, and no magic widths
- [The defaults are the fast settings](the-defaults-are-the-fast-settings.md): pinning, caches that take turns, the batching knobs, and `plan --rate`
- [Gathering on calm gateways](gathering-on-calm-gateways.md): what a starved gateway costs, and why using fewer gains more than steering faster
- [A gateway's packets](a-gateways-packets.md): every packet by peer, and three kinds that served nobody
- [What a checker's move costs](what-a-checkers-move-costs.md): the locks had waited for a summary
- [A bad day](a-bad-day.md): what each starved role costs, and steering that fills no gateway
- [A generator of scenes](a-generator-of-scenes.md): random concurrent transactions, a judge that replays them, and a blind count of the bugs that it finds
- [One corpus of stories](one-corpus-of-stories.md): SQL tests with several sessions, in six configurations, and how the reproductions became stories
- [A head start](a-head-start.md): a call or a pipeline waits once before its append
- [The pass](the-pass.md): a busy role's privileges cost no round trip, and a `REVOKE` waits for the holder instead
- [Waits that have not ended](waits-that-have-not-ended.md): how `status` finds the session that stops a sale
- [Changes that writers cannot notice](changes-that-writers-cannot-notice.md): comments, validations and concurrent builds beside checkouts
- [Announced rows](announced-rows.md): a change of schema says which rows of the catalog it writes, and others read only those
- [Checks that were changed for 0.5](checks-changed-for-0.5.md): a second reading, and four that were made strict again
- [Giving up version 8](giving-up-version-8.md): no gates for 0.4.0, and what lifting a stored version would have got wrong
- [A crowd at the door](a-crowd-at-the-door.md): logins that stopped a gateway, a stalled log, and a balancer that held on
- [A catalog that tells the truth](a-catalog-that-tells-the-truth.md): each column is filled or refused, and `pg_locks` shows open writers
- [The order of a statement's steps](the-order-of-a-statements-steps.md): which error comes first, and which rows a lock takes after its statement's own write
- [Inlining set-returning functions](inlining-set-functions.md): only where a row may be tested again
- [What an upgrade leaves behind](what-an-upgrade-leaves-behind.md): a mark on SQL that keeps its old meaning, and a review of privileges
- [One recheck, at the lock](one-recheck-at-the-lock.md): what a statement does with a row that changed while it waited
- [Waiting behind a copy](waiting-behind-a-copy.md): how a statement keeps to its rows when a large transaction replaces their table
- [Testing the recheck](testing-the-recheck.md): random histories beside PostgreSQL, and the four wrong answers that were found
- [The order of deltas](the-order-of-deltas.md): a lock before a draw, and what `SKIP LOCKED` found absent
- [Waiters that held up their row](waiters-that-held-up-their-row.md): a wrong forecast made a hot row ten times as slow
- [Groups on a hot row](groups-on-a-hot-row.md): whole transactions share one turn and one commit
- [Long turns](long-turns.md): naming them, telling busy from dead, and those that remain
- [What the shortcuts earn](what-the-shortcuts-earn.md): groups, head starts and ids drawn ahead, each beside its repair in 0.5.1
- [A writer until its outcome](a-writer-until-its-outcome.md): how `pg_locks` accounts for a commit that has lost its session or its gateway
- [Other queues of a checkout](other-queues-of-a-checkout.md): dry sequences, exclusion constraints, partial losers, and why an update is no delta
- [Deltas in any statement](deltas-in-any-statement.md): a choice for each update, and a "sold out" that takes no lock
- [What logs and traces tell](what-logs-and-traces-tell.md): no hidden row in a trace, and no blank line in the log
- [Fencing an old primary](fencing-an-old-primary.md): `promote` waits for proof that it has stopped, and there is no lease
- [Marks under locks](marks-under-locks.md): how the next holder sees what was done under `FOR SHARE`, or with a new child
- [Testing the locks of parents and deltas](testing-parents-and-deltas.md): what held under stress, and the cycles of waits that did not
- [The hold of a seat](the-hold-of-a-seat.md): hop by hop and timer by timer, beside its floor
- [The collapse at the checkers](the-collapse-at-the-checkers.md): a flight to a worse machine, queues that fed themselves, the way back after a stall, and relays that left the routers
- [A checker behind a full link](a-checker-behind-a-full-link.md): a second ping, which goes the gateways' way
- [Half the tick](half-the-tick.md): most of its gain was an error of the model, and a tick of 3.6 ms gains 3% for about as many packets as one of 5
- [The least busy journal](the-least-busy-journal.md): journals report their delay, and a thread keeps one alternative in view
- [Recovering uncovered entries](recovering-uncovered-entries.md): why a commit needs no second sync, with the rule, its argument and a planted bug for each condition
- [Every witness of a second history is heard](every-witness-is-heard.md): four rules, what they cost an operator, and what three replicas cannot tell apart
- [What the fixes of 0.5 cost a checkout](the-cost-of-the-fixes-of-0.5.md): about a tenth more processor time, on a noisy host
- [Failed runs of 0.5](failed-runs-of-0.5.md): each run of the suite or the drill that failed, and why
- [Built, and not yet merged](built-and-not-merged.md): the patches that wait, if any do
- [Testing the new commit path](testing-the-new-commit-path.md): what an independent reader found in passes, head starts, groups and files, and records under faults
- [Checking every new promise](checking-every-new-promise.md): the recorder's new clients, eight mutants that survived, and a load that stops other commits
- [The last records of 0.5](the-last-records-of-0.5.md): reads that pacing held for eight seconds, a slot that a crash took, and the runs on the release
- [A record with faults](a-record-with-faults-for-0.5.md): runs under faults, a stalled sync that needed an operator, and a replica that vouched for two images

## The fixes since 0.3

- [Bugs](bugs/README.md): a page for each, with its cause, its fix and its test. Those that are open are the [known issues](../README.md#known-issues)
- [The fixes of 0.3, one by one](the-fixes-of-0.3.md): each change of behaviour, and its price
- [What the fixes cost](what-the-fixes-cost.md): the on-sale before and after
- [What the fixes of 0.4 cost](what-the-fixes-of-0.4-cost.md): the on-sale and the four shops, as an ordinary role
- [Checks, read a second time](checks-read-a-second-time.md): those that had been loosened, and the strictness that was put back
- [Checking rows against their catalog](checking-rows-against-their-catalog.md): a check in plain SQL, and ORs across indexes in `twins`
- [Following the runbook](following-the-runbook.md): each procedure beside a sale, and what was left out
- [The fix of waiting joins that was undone](the-fix-of-waiting-joins-that-was-undone.md): it closed ten wrong answers, and lost updates
- [A record of 0.4.0](a-record-of-0.4.0.md): six runs under faults, and a verdict for each promise that they could judge
- [A record after the first fixes](a-record-after-the-first-fixes.md): eleven runs under faults, and the leads that testers had no time for
- [A second](a-second-record-after-0.4.0.md), [a third](a-third-record-after-0.4.0.md), [a fourth](a-fourth-record-after-0.4.0.md) and [a fifth record](a-fifth-record-after-0.4.0.md): later runs, and what testers made of each promise
- [What the fixes after 0.4.0 cost](what-the-fixes-after-0.4.0-cost.md): rate, processor time and round trips
- [Failed runs after 0.4.0](failed-runs-after-0.4.0.md): each run of the suite that failed, and why
- [What differs in the regression scripts](what-differs-in-the-regression-scripts.md): two runs, sorted by cause
- [Rare differences from PostgreSQL that stay](differences-that-stay.md): the marked reproductions of queries, and why
- [The states of a switch](the-states-of-a-switch.md): how two clusters that share only a store agree on which one goes on
- [Where the leads ended](where-the-leads-ended.md): what was seen on 95cb781 and had no reproduction, and four caveats

## The commit path

- [Keys and guards](keys-and-guards.md): where the hash goes, and schema changes as transactions
- [Hot rows](hot-rows.md): from an abort storm to 14,000 commits a second on one row
- [Deltas beside locks](deltas-beside-locks.md): keeping the order of the client's locks, and times that ride with a counter
- [Claims](claims.md): on every write, and beside the read
- [Precision locks](precision-locks.md): a scan depends on the rows that match, and checkers test new rows against its filters
- [Intention locks](intention-locks.md): queueing at the read, for transactions that read a row and then write it
- [READ COMMITTED](read-committed.md): a weaker level that the checkers know nothing of, and locks that last
- [Hand-overs](hand-overs.md): the queue for a pair of seats at the target, in simulated time, and the collapse when it cannot keep up
- [A checker that is behind](a-checker-that-is-behind.md): a window for each checker, and deadlocks that were not
- [The hot checker](the-hot-checker.md): one slot for each key, and three checkers in place of five
- [Seats by load](seats-by-load.md): dividing the hot event among checkers, and previews that kept one down
- [Round trips](round-trips.md): what a checkout waits for on separate machines
- [Fewer hops](fewer-hops.md): followers that see for themselves what is committed, and the waits between hops
- [Half the round trips](half-the-round-trips.md): five steps, what each gained, and why real machines showed less of it
- [Early slices](early-slices.md): routers get an entry while the journal replicates it
- [A direct line](a-direct-line.md): snapshots and cuts without a router between
- [A grant is a refresh](a-grant-is-a-refresh.md): tentative snapshots, and checks ahead of COMMIT
- [Hand-over by preview](hand-over-by-preview.md): a waiter reads the holder's verdict off the cuts
- [A lone commit](a-lone-commit.md): every hop of one transaction on an idle cluster
- [Fewer wake-ups](fewer-wake-ups.md): threads taken out of a commit's way, and five things that gained nothing
- [The beat](the-beat.md): batches, cuts and snapshots that wait for company, a sequencer of sixty gateways, and nodes that doze
- [Cold caches](cold-caches.md): why a statement costs what it does, and the three of twelve remedies that stayed
- [A recorded profile](a-recorded-profile.md): an optimised build that needs no training, and fewer threads in a gateway
- [Three versions, and PostgreSQL](three-versions.md): the figures of 0.4 on one machine, beside 037626a, e0bd83f0 and PostgreSQL 18
- [What a commit costs](what-a-commit-costs.md): every run beside version 0.3 and PostgreSQL 18, and the aims that they miss
- [The conveyor](the-conveyor.md): a thread's connections in batches, and why the size of a batch matters more than anything in it
- [Short statements](short-statements.md): lowered queries, and reads without a transaction
- [Short writes](short-writes.md): lowered writes, locks and routines, cheaper predictions, and why a third was out of reach
- [The price of the shorter path](the-price-of-the-shorter-path.md): 204 commits a second for each core on calm hosts, and why starved ones give less than before
- [Too many packets](too-many-packets.md): why the shorter path gained nothing on real machines, until it sent less
- [The watermark](the-watermark.md): cuts that do not wait for a paused journal
- [Subscriptions](subscriptions.md): a ring, cursors, and one replay for all laggards
- [Admission](admission.md): waiting is free, and refusing is not
- [Five rules for overload](five-rules-for-overload.md): a part that is full is sent less
- [A short run queue](a-short-run-queue.md): one limiter, and why commits fell during a surge
- [A few base times](a-few-base-times.md): fewer tuned constants, how they are counted, and the mechanisms that went
- [Losing a machine](losing-a-machine.md): five waits that ran one after the other
- [Losing a zone](losing-a-zone.md): stand-ins that go home, ranges that wait, and a second fault
- [Losing a region](losing-a-region.md): a standby that never finishes restoring, and limits that follow the distance
- [Slow is worse than dead](slow-is-worse-than-dead.md): a stalling gateway, a vanished client and a slow disk
- [One way around a slow peer](one-way-around-a-slow-peer.md): one selector, credit, token bucket and back-off, and a count of what is left
- [Levelling off](levelling-off.md): why memory and disk kept growing, and what still does
- [Cut links](cut-links.md): going around by way of a third machine
- [The Raft log](the-raft-log.md): why we keep our own files
- [A replica that comes back](a-replica-that-comes-back.md): keeping Raft safe with an empty or old disk
- [One history, whatever comes back](one-history.md): machines that were replaced, and disks of other clusters
- [A second history is noticed](a-second-history.md): timelines, who shows which cut, and why the alarm is never false
- [The roll call](the-roll-call.md): why a start of the whole cluster waits for every machine with data
- [Reads beside copies](reads-beside-copies.md): a round trip for each bucket, and the price of saving a snapshot
- [Outlines](outlines.md): a row of 40 MB travels beside the stream, and holds up nobody
- [Large write sets](large-write-sets.md): 255 MiB through a system that is sized for a few hundred bytes
- [Checkouts come first](checkouts-come-first.md): one share for a thread's long work, set by how the whole cluster's clients fare
- [Resting beside traffic](resting-beside-traffic.md): long work takes small steps and rests, for the sake of a sale's p99
- [Heavy neighbours](heavy-neighbours.md): sizing one client's work by what it costs the others

## Storage

- [A cache at the gateway](a-cache-at-the-gateway.md): the most read tables, kept current by the stream
- [Hot parts in the cache](hot-parts-in-the-cache.md): one bucket of a huge table, found by the misses that repeat
- [A stale profile cost a fifth](a-stale-profile-cost-a-fifth.md): the cost of the fixes after 0.5.0, and why the gateway got no cheaper
- [Old versions](versions-as-snapshots.md): RocksDB's snapshots, behind an ordered cache
- [One index in memory](one-index-in-memory.md): what replaced those, and RocksDB's write buffer
- [The last copy](the-last-copy.md): what a replica does with damaged files, and when it may delete them
- [Copies](copies-ride-the-stream.md): filling a replica from the live stream, with no checkpoint
- [The change log](the-change-log.md): a replica that was away fetches only what changed, and a table is emptied by one commit
- [Laggards stay out of the way](laggards-stay-out-of-the-way.md): a store that skips to the present, replays on another thread, and moves beside a slot
- [A trial over terabytes](a-trial-over-terabytes.md): a starting state from nothing, why `verify` gave no verdict, and what the audit costs
- [The sale over three terabytes](the-sale-over-three-terabytes.md): a quarter of the target, a load that needed an operator, and hot stores that were full
- [Lent tables](lent-tables.md): a new replica takes its peers' files as they are
- [The row log](the-row-log.md): logical replication from storage, so that a slow consumer costs only disk
- [Unknown is not empty](unknown-is-not-empty.md): why placement moved ranges for ever during a large load
- [Copies must be earned](copies-must-be-earned.md): the other reason, and a bound on what heat may move
- [Three hundred gigabytes](three-hundred-gigabytes.md): a tenth of the target's data, on 74 cores
- [Three terabytes, attempted](three-terabytes.md): what limits a load on 200 machines, and why it ended at 1.7
- [Beyond memory](beyond-memory.md): copies as sorted files, reads that wait for the disk elsewhere, and Zstandard
- [Saved snapshots](saved-snapshots.md): a fork of the store, rewound, so that a long dump survives restarts
- [Hot and cold machines](hot-and-cold-machines.md): small tables on few machines, and a new order's lookup through a relay
- [Placement](placement.md): one stateless planner, and slivers before replicas
- [Scaling in steps](scaling-in-steps.md): reaching the cluster file from whatever repairs have left
- [Restoring to a moment](restoring-to-a-moment.md): folding the stream, telling the time without a clock in the commit path, and old backups

## SQL and clients

- [Values without types](values-without-types.md): and how we know that they are PostgreSQL's
- [The executor](operators-as-coroutines.md): coroutines over one frame
- [The governor](the-governor.md): so that one client cannot hurt the others
- [Routines](routines.md): a call is part of its statement, and a variable is a parameter
- [A notification is a key](notifications.md): LISTEN and NOTIFY with no new message
- [Collations as sort keys](sort-keys.md): Unicode, with nothing below the binder knowing of it
- [Text search](text-search.md): PostgreSQL's stems from two releases of Snowball
- [Inverted indexes](inverted-indexes.md): an entry for each term and row, in sixteen buckets
- [Row security](row-security.md): a policy is part of the scan
- [Partitions](partitions.md): each is an ordinary table
- [COMMIT in procedures](commit-in-procedures.md): the call is suspended, and resumed as a new statement
- [Exclusion constraints](exclusion-constraints.md): a booking reads its two neighbours
- [Temporary tables](temporary-tables.md): ordinary tables, in a schema that is held by a lease
- [Ranges as records](ranges-as-records.md): a new type with no new kind of value, and what PostgreSQL's own scripts say of us
- [What a value forgets](what-a-value-forgets.md): the wrong answers among those, which had one cause, and the differences that remain
- [The rest of the regression scripts](the-rest-of-the-regression-scripts.md): every statement that neither agrees nor is refused, by its cause
- [Planning without statistics](planning-without-statistics.md): and how we know that answers are right
- [Reductions](reductions.md): work that storage may do for a scan, without knowing SQL
- [Samples on demand](samples-on-demand.md): planning by cost with no stored statistics, and only where rules fail
- [Indexes that compete](indexes-that-compete.md): a scan tries its indexes as it runs
- [Pages in order](pages-in-order.md): stripes, merges and guesses in place of 256 scans
- [Everyday queries that read too much](quadratic-queries.md): long lists, moving totals, unions, partitions and the catalog
- [Free rooms, and catalogs that are amended](free-rooms-and-amended-catalogs.md): a search for overlaps that ends by itself, and a change of schema beside other databases
- [Other spellings](other-spellings.md): casts of times, skip scans, outer joins and rankings
- [Applications on eight cores](applications-on-eight-cores.md): eleven workloads beside PostgreSQL 18, and why most are behind
- [Applications on 32 cores](applications-on-32-cores.md): the same beside the last release, each interface, and what is still behind
- [Old snapshots in the cache](old-snapshots-in-the-cache.md): forgetting by key, and why versions are not kept for longer
- [One way to spill](one-way-to-spill.md): whatever does not fit is sorted
- [Changes of schema](changes-of-schema.md): guards in place of locks
- [Independent changes of schema](independent-changes-of-schema.md): names as keys, so that only the users of an object notice its change
- [The catalog is stored by field name](the-catalog-by-name.md): frozen formats, and why an unreadable object stops everything
- [Stored SQL is bound once](stored-sql.md): text with a table of what each name meant
- [Dependencies from the binding](dependencies-from-the-binding.md): an index depends on what the catalog was asked, and what inlining PL/pgSQL gains
- [The ends of foreign keys](the-ends-of-foreign-keys.md): what `DISABLE TRIGGER ALL` turns off, and where a write asks
- [Online builds and restores](builds-and-restores.md): what others may do between the transactions of one long job
- [Bulk loads](bulk-loads.md): many commits under a hidden id, and one that publishes it
- [A load that ends by itself](a-load-that-ends-by-itself.md): builders wait for slow stores, and repeat only what is lost
- [Moves that pay](moves-that-pay.md): placement leaves a sale's ranges where they are
- [Loads through files](loads-through-files.md): `COPY`, imports and index builds are sorted on the gateway, and their rows cross a journal compressed
- [Sorted files](sorted-files.md): bulk rows are sorted and compressed once, and all replicas attach them at one epoch
- [Covering indexes, and cheaper loads](covering-indexes-and-cheaper-loads.md): included columns, and one scan in place of a bucket's lookups
- [Large transactions](large-transactions.md): a write set that outgrows one entry is spilled to staged storage
- [Rewrites beside writers](rewrites-beside-writers.md): the cheap copy first, and a second form of the table if that loses
- [Importing](importing.md): moving a PostgreSQL database in while it sells
- [What an insert waits for](what-an-insert-waits-for.md): sequences that are busy only in sum, and constraints that share a round trip
- [One owner for a sequence](one-owner-for-a-sequence.md): ids that rise in real time, for one round trip at most
- [Leads on snapshots and locks](leads-on-snapshots.md): which were bugs, and which were not settled
- [Needless failures](needless-failures.md): three kinds of 40001 that PostgreSQL would not give
- [Three failures explained](three-failures-explained.md): a row of 30 MB, deadlocks between transfers in order, and inserts under overload
- [Seeing every session](seeing-every-session.md): asking all gateways on demand, and rights that end when they are revoked
- [Silent differences](silent-differences.md): hunts for wrong answers, the groups of a pattern, cursors, and databases
- [Where a field ends](where-a-field-ends.md): dates, intervals and templates cut as PostgreSQL cuts them, and its scripts as a test
- [The client's side of a gateway](the-clients-side-of-a-gateway.md): one read and one write for each statement

## Processes

- [The driver](driver.md): one write for each peer, and a timer of its own
- [The switch](the-switch.md): one connection for each pair of machines
- [Attacking the switch](attacking-the-switch.md): what a hostile review found, and what held
- [A wide cluster](a-wide-cluster.md): where a round trip goes, and a budget that could not count
- [Starved machines](starved-machines.md): moving the two roles that nobody can go around, and a gateway's clients
- [Heirs](heirs.md): warm standby checkers, and leaving a starved host sooner
- [Why attempts went void](why-attempts-went-void.md): a deadline that a checker's stall used up
- [Starved stores](starved-stores.md): which starved role costs the p99 most, and leaving a machine's stores together
- [Two questions for real machines](two-questions-for-real-machines.md): what a beat costs a round trip, and whether steering settles
- [The REVOKE waits](the-revoke-waits.md): a lease in epochs, so that an ordinary role's writes ask nobody
- [The last waits of a checkout](the-last-waits-of-a-checkout.md): an older tentative snapshot, the less busy of two journals, and a slow checker
- [A beat for each link](a-beat-for-each-link.md): the parts of a round trip, and which traffic a switch may hold
- [The cost of width](the-cost-of-width.md): rings in shared memory, deferred wake-ups, and journals in shifts
- [Two weights for a gateway](two-weights.md): steering that settles, two pools, and the load generator
- [The wide run](the-wide-run.md): what sets the p99 with 48 journals and 300 subscribers
- [The full attempt](the-full-attempt.md): what holds on 60 and on 99 machines, through faults and the rush
- [Small trials for 0.5](small-trials-for-0.5.md): whether waits fall with fewer peers, and the rehearsal of a large load
- [Where the time goes](where-the-time-goes.md): the target on 99 and 124 machines, beside what the hardware allows
- [A thousand machines](a-thousand-machines.md): the promises through faults on 1,000 machines
- [Figures on one machine](figures-on-one-machine-for-0.5.md): round trips, processor time and the spellings, on the way to 0.5
- [The figures of 0.5](the-figures-of-0.5.md): the release on one machine, beside 0.4.1, 0.1 and PostgreSQL 18
- [The release of 0.5](the-release-of-0.5.md): the drill, the recordings, and how much of the last checks finished
- [Fewer and fuller threads](fewer-and-fuller-threads.md): what larger batches and shared cores save a gateway, and what they cost
- [Room at the checkers](room-at-the-checkers.md): more partitions, and shorter holds of contested rows
- [Calm machines first](calm-machines-first.md): gateways that choose their pools, and spares for the sequencer
- [A thousand hosts](a-thousand-hosts.md): topologies as differences, and what else grew with the square
- [Slow routers](slow-routers.md): races between twins, and copies of requests for snapshots, both since removed
- [One machine is many](one-machine-is-many.md): how `up` hosts a cluster
- [Formats that last, and upgrades without a stop](upgrades.md): the encoding by name, the cluster version, and the tests that remember each release
- [An auditor's controls](an-auditors-controls.md): host rules, the PROXY protocol, wrong passwords, operators' logins and commands, and a removed machine's key
- [Audits and certificates](audits-and-certificates.md): when a change is logged, and how certificates are renewed
- [Processor time](processor-time.md): a flat profile, and the turns that were too long

## Testing and measuring

- [The simulator](the-simulator.md): and what it found
- [A newcomer's reading](a-newcomers-reading.md): what could not be followed in the manual, and a second tenth of the stories beside their originals
- [All mutants in one build](all-mutants-in-one-build.md): and the ten that had survived
- [The mutants that survived 0.4.1](the-mutants-that-survived-0.4.1.md): why each did, and the test that now catches it
- [A replica that is behind must gain on the writes](a-laggard-that-never-caught-up.md): one stall with six causes
- [The fault test](the-fault-test.md): holding real processes to the promises
- [One time limit for a read](one-limit-for-a-read.md): a read that waited as a write does, and writers that waited for a dead replica
- [Answers that came too late](answers-that-came-too-late.md): storage that asked again for ever, and never caught up
- [When a snapshot is taken](when-a-snapshot-is-taken.md): a stale read that only stock drivers could see, and the protocol fuzzer
- [The load generator](the-load-generator.md): figures that do not flatter the database
- [Other people's checkouts](other-peoples-checkouts.md): what brought ordinary applications level with PostgreSQL, and what still bounds them
- [Ten times the clients](ten-times-the-clients.md): what a crowd made the locks and the gateway do, and what was the load generator's fault
- [The standard suites](standard-suites.md): workloads that we did not design
- [Locks that went unnoticed](locks-that-went-unnoticed.md): four ways past a held lock, none of which needed a fault
- [An ORM's statement](an-orms-statement.md): comments that defeated the plan cache, tables too quiet to be cached, and the snapshot that remains
- [Real applications](real-applications.md): seven of them, the bugs that they found, and the rate that we missed
- [PostgreSQL's isolation specs](isolation-specs.md): which give the same output, and why the others do not
- [When the redesigns met](when-the-redesigns-met.md): the failed runs of the whole suite, and their causes
- [A quicker loop](a-quicker-loop.md): five crates for one, one program for SQL's tests, and the parts of `make test` side by side
- [Repeating the tests](repeating-the-tests.md): what a clean clone and a crowded machine found

## Old words

The earlier pages, and the reproductions in `tests/bugs`, use words of our own that the code has since given up for the field's.
A newcomer had to learn each, and some meant several things: a seat was a ticket too. [The glossary](../docs/glossary.md) defines the new ones.

| On those pages | Now | Files that were renamed |
|---|---|---|
| seat, seating | checker partition, its owner, assignment | `seats.rs` → `partitions.rs`, `seating.rs` → `assignment.rs` |
| legacy (of a checker) | inherited history | `legacy.rs` → `inherited.rs` |
| footprint | read and write set | `footprint.rs` → `read_write_set.rs` |
| life | process, process nonce | |
| tenure (in Raft) | incarnation | `group/tenure.rs` → `group/incarnation.rs` |
| pulse | rollback counter; of an advisory lock, heartbeat | `pulse.rs` → `rollback_counter.rs` |
| twin, sister, keeper | replica, peer; in Raft's tests, duplicate | `group/twins.rs` → `group/duplicates.rs` |
| patience | timeout; of a lock request, wait limit | `patience.rs` → `timeouts.rs` |
| barren | empty-range cache | `barren.rs` → `empty_ranges.rs` |
| claim, claimant | lock request, requester | `claims.rs` → `lock_table.rs`, and in the simulator `lock_requests.rs` |
| place (in a lock's queue) | queue entry | `locks/positions.rs` → `locks/queue_entries.rs` |
| turn (at a lock) | lock grant | `locks/turns.rs` → `locks/advisory.rs` |
| tenure (of locks) | lock lease id | `claims/tenure.rs` → `lock_table/lease_id.rs` |
| vigil, inquiry | lock wait, pending request | |
| shyness | lock back-off | `shyness.rs` → `backoff.rs` |
| errand | internal transaction | |
| deed | non-transactional effect | |
| trail | logical change list | `trail.rs` → `change_list.rs` |
| remark | table event | |
| audience | slot scope | |
| lap | oid wraparound | |
| sight | catalog view | |
| circumstances | plan cache key | `circumstances.rs` → `plan_cache_key.rs` |

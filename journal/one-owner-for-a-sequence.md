# One owner for a sequence

**The problem.** Each gateway thread took blocks of a busy sequence, so [a later row could get a lower id](bugs/serial-ids-did-not-rise.md). The cure, `CACHE 1`, made each call a commit on one hot row.
**The decision.** The checker that has a sequence's key hands out its numbers from memory, below a stored high-water mark. A snapshot shows that it had not been replaced.
**The number.** With ids in order, 64 clients made 350 prepared inserts a second, and now make about 3,400. Blocks, which keep no order, made about 3,900. A shop that inserts in a loop lost about 30% on three busy cores, and [about 6% on 32 idle ones](what-the-fixes-of-0.4-cost.md).

## Options

Only the first two and the last have been built.

| who hands out the numbers | why not |
|---|---|
| Each thread, from a block | No order. It stays for `CACHE` above 1 |
| A commit for each call, shared within a thread | Five round trips under one row's lock. See the timings |
| The sequencer's leader, along with a snapshot | Free for a lone insert, but its machines are the scarcest, and it would have to know of rows |
| One gateway, elected by a row | It needs an election, a failure detector and a way around cut links. A gateway also runs clients' long statements |
| The checker of the sequence's key | Chosen. It has all three already, and each snapshot names the generation of checkers |

A checker has no disk and makes no commits. So when it runs low it says so in an answer, and that gateway *reserves* about a second's worth, in the background, and *supplies* it.
The stored row is as it was. A position that an earlier release left with blocks lent is simply a mark that is past all of them.

## Why numbers rise

Suppose that call A has returned before call B begins, and that nobody sets the sequence back.

1. A's answer names a generation. A checker knows only committed topologies, so that generation had begun before A returned.
2. B's gateway has a snapshot that it asked for after B's statement arrived, which therefore names that generation or a later one. It refuses an answer from an earlier generation than it knows of.
3. If one checker has had the key throughout, both numbers came from one queue. It takes supplies only by rising *turn*, which each commit of the position raises.
4. Otherwise B's owner gained the key in a later generation than A's. It made a random *ticket* after that, and takes only supplies that show it. So B's number was reserved after that generation began.
5. A gateway supplies a reservation only if a snapshot, asked for after its commit, still names the generation in which the owner called for it. So A's number was reserved before B's owner gained the key.
6. Reservations write one row, so they commit one after another, and the later has the later numbers.

No step uses a clock. Step 2 does not need the snapshot to come after the answer, so the two travel together, and a transaction's first statement has it already. Snapshots are shared as ever, and the sequencer gets no new kind of message.

**Batches.** A statement uses a batch until it has *news*: a lock, a newer snapshot, a sleep, or an exchange with its client. Without news nothing can show that its later calls did not come at the time of the first.
What is left goes back only if it is the end of the owner's latest draw, and nobody has read `last_value` since.

**`setval` and `ALTER`** recall the owner's numbers before they commit, and from then on the owner refuses supplies of the turn that they read. A reservation in between makes the commit conflict.
To recall after the commit would be wrong: a gateway that died in between would leave an owner that counts on, and then repeats its numbers.

**Drawing beside the snapshot** is allowed only to a transaction that reads no rows. Otherwise a call could draw 5, a rival could draw 6 and commit, and the snapshot would show row 6 to the writer of row 5. In PostgreSQL the snapshot comes first.

## Timings

`benchmarks/sequences`, on a whole cluster with two gateways that shared three cores with its clients. The machine had a load of 50 to 80 on 32 cores, so runs of one build differ by a factor of two, and smaller differences mean little.
Old and new ran in turn. Old is e0bd83f0. New is this design before the two fixes below, which add no message to these cases.

| transactions a second | clients | old, with blocks | old, `CACHE 1` | new |
|---|--:|--:|--:|--:|
| One insert, simple | 1 | 96, 214, 163 | 10 | 117, 188, 147 |
| | 64 | 3,027, 4,881, 3,135 | 112 | 2,862, 3,665, 3,636 |
| One insert, prepared | 1 | 101, 244, 134 | 62 | 118, 138, 170 |
| | 64 | 2,615, 6,236, 3,931 | 350 | 2,804, 3,432, 3,789 |
| Five inserts, prepared | 1 | 84, 173, 85 | 20 | 79, 96, 146 |
| | 64 | 1,546, 2,233, 1,008 | 81 | 1,154, 1,113, 1,478 |
| Five inserts, pipelined | 1 | 113, 165, 125 | 22 | 160, 114, 125 |
| | 64 | 1,984, 3,088, 3,527 | 58 | 2,534, 1,642, 2,464 |
| **seconds** | | | | |
| `COPY` of a million rows | 1 | 15.0, 14.1, 9.9 | 12.8 | 13.8, 13.1, 12.3 |
| A routine's loop of 10,000 inserts | 1 | 5.9, 3.0, 3.6 | 71.0 | 2.4, 2.2, 2.3 |

Loopback hides round trips, so `crates/sql/session/tests/serials.rs` counts them in simulated time. A lone insert waits for none more. Each further insert of a transaction waited for its number and then for the lookup of its key,
[until the two were sent together](#lookups-beside-the-draw). With blocks that lookup was made ahead, so such an insert had two round trips where it had had one, or in a pipeline none.

That shows in the shop that inserts in a loop while it holds a hot row. It was slower in each of three pairs of runs, by 24 to 36%. These are `benchmarks/applications/run --rounds 3` with 32 clients, on the same three cores, and all audits were clean.

| checkouts a second | old | new |
|---|--:|--:|
| `box-office` | 174, 149, 133 | 130, 95, 100 |
| `storefront` | 53, 40, 61 | 58, 45, 52 |

A pipeline's statements could share batches, since they have no news between them. That is not built: it would skip more numbers under load, and the lookups would remain.

## Lookups beside the draw

An insert of one row now starts its lookups before it has its number. That halves its round trips, but **no timing has shown a gain**, so the shop's 30% must still count as lost.

| round trips of an insert in a transaction | blocks | owner | owner, with lookups beside the draw |
|---|--:|--:|--:|
| A serial key | 1 at most | 2.00 | 1.03 |
| With `RETURNING` | 1 at most | 1.97 | 1.01 |
| With a second unique key | 1 | 1.96 | 1.02 |
| With a foreign key | 1 | 1.96 | 1.03 |
| With all three | not counted | 1.93 | 1.04 |

The first column is read from e0bd83f0's traces and code. The others are a lone client's simulated time, over that of a `nextval`.

| how to spare the second wait | verdict |
|---|---|
| Look the key up at `COMMIT` | Not built. 23505 would leave its statement |
| Draw the later inserts' numbers with the first, as blocks do | Not built. Ids would not rise in time |
| Scan for keys above the last number | Not built. Keys are hashed, so that is 256 scans |
| Have the owner vouch that the key is free | Not built. It would have to hear of every explicit id, which other checkers guard |
| Guess the number, and read its key ahead | Chosen. The write still makes every lookup, so a wrong guess changes no answer |

A thread remembers how far each of its last eight draws lay beyond the number that it had seen before. If most were within eight, it reads that many keys ahead, and otherwise none. A lone client wastes no lookup.
So a sequence that dozens of threads share evenly gains nothing. For that case the owner would have to forward the lookup to storage, which would make three hops of four.

The hint on a second unique value is requested beside the draw too. It is withdrawn before the draw waits for another transaction, which may want that value.
The test of that passes without the withdrawal as well, because a blocked lock request leaves all other queues anyway.

These runs took turns, with one lightly optimized build in which guessing was switched off or on. The whole cluster and its clients shared three cores, and the machine's load was 75 to 300. All audits were clean.

| a second | off | on |
|---|--:|--:|
| `box-office`, 32 clients | 83, 112, 132, 104, 96 | 104, 98, 124, 135, 84 |
| The same, under more load | 111, 82, 93, 57, 85 | 117, 77, 85, 83, 58 |
| Five inserts, 1 client | 127, 150, 90, 108, 102 | 110, 129, 116, 127, 114 |
| 2 clients | 234, 235, 257, 316, 191 | 252, 218, 204, 164, 256 |
| 32 clients | 764, 1,323, 1,217, 1,375, 989 | 999, 1,073, 758, 1,093, 1,468 |

The change saves waits and no work, and wrong guesses add lookups, so busy cores on loopback may well gain nothing or lose a little. It remains to time it over a real network, and to count how often the shop's guesses hit.
Three tries failed. The kernel had no `netem` for a run with delays. The five inserts were meant for two gateways, but the script had the second's port wrong, so they used one. And a new test's story had an empty line.

A second review ran one script, once each, on a build that guesses, on d930aa90, which does not, and on PostgreSQL 18. It used one gateway, and warmed the sequence with ten inserts.
At three isolation levels it tried ids that exist, `setval` back, rivals for a unique value, an open `ALTER SEQUENCE`, failed constraints, savepoints, `EXCEPTION` blocks and a parent's counter.
At the default level it tried a missing right, a new column and index between inserts, a dump and the feed. The two builds' 1,319 lines of output were the same.
With 3 and then 16 clients, none of 2,365 transactions of three inserts failed. Triggers, `COPY`, changes of schema during an insert and faults were not tried.

Both builds differ from PostgreSQL in two ways. If a rival takes the id or deletes the parent after the snapshot, `COMMIT` fails with 40001, where PostgreSQL fails the insert.
And an insert that waits for a rival's unique value, and loses, skips one more number.

## What went wrong

- **`last_value` went back.** A review found that it showed the end of a batch whose rest was then given back, and the stored mark while a supply was on its way. A job that takes the rows up to `last_value` missed 5 of 25.
  Now what has been shown is never handed out, and a recall that moves the mark back commits only in its own generation.
- **A stall of 3.5 s failed an open transaction's `nextval`** with 40001. We had given that reproduction a `CACHE`, as a test of blocks, and a second review saw that this hid a loss. Both kinds now wait ten seconds.
- **The mutant without the snapshot survived** two searches from seed 0, of 70 and 150 s. Simulated sessions never said that they had waited for their clients, so the snapshot was never asked for, and no storm noticed.
  Now they say so in this scenario, and an ambush cuts off the owner together with one gateway.
- **A refused `setval` skipped 31 numbers,** having recalled them. `outcomes::a_replay_does_not_set_a_sequence_back…` caught it. It now stores the position that it recalled.
- **A lone insert paid 0.94 round trips** if its table had no key, because the hidden row id counted as a read.
- Two tests of blocks failed until they had a `CACHE`, and two new ones had a syntax error.

## What is left

A restart skips up to 48 numbers of a slow sequence, even a clean one. To give them back when idle would make each slow call a commit again.
Step 5 and the recall's rule about its generation guard races that no test forces, and have no mutant. The ticket has a unit test.

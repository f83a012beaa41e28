# The simulator, and what it found

The promises have to hold while the protocol keeps changing for speed. Real processes give one fault
every few seconds, and no replay. So every role is a state machine without I/O, and one thread drives them all from
a seed. [docs/testing.md](../docs/testing.md) says how to use it.

## How the oracle learns the truth

| option | for | against |
|---|---|---|
| Search the clients' history for a valid order | Needs no inside knowledge | Blind to what no client read, and late. `ledgerline faults` does this already |
| Subscribe to the whole key space | A few lines | Believes the routers, so a wrong verdict or merge becomes the truth. Falls behind and is trimmed in just the runs that matter |
| **Listen to Raft's messages and the cuts** | Knows each epoch before any router does, so every batch and read is checked as it is sent | Must decode a journal's entries |

Only the third was built. It judges the routers instead of believing them: the mutants of the verdict rule and of
merging all die as `wrong stream`, within the first 20 seeds, before any client could have seen a thing.

## Cost

A storm seed averages 3.8 simulated seconds, 16,000 turns, 7 faults and 99 commits, and takes 61 ms of CPU. So 100,000
took 15 minutes on 12 cores, of a machine whose load average was over 100. Clients are nearly idle between faults
and crowd around them, since a commit costs turns and most bugs need one in flight. The profile is flat: the agenda's heap, at 7%, is the most that could be won in one place.

Two runs of 100,000 each found something new: one seed failed on ece5dda, and four on b348786, for two reasons. All
five were stalls, and their causes are fixed below. Expect the next rule that is added to bring its own.

A third, stopped after 65,000, found two more stalls. The fourth, on e224782, found two again, and the fifth a read that
failed 70 ms too late. Then 5 of 60,000 stalled, for four reasons. All are fixed below.

**On fedf17b, 100,000 fresh seeds passed** (from 10,000,000). On 8de11d8 so did 15,000 more, and 3,000 each of `on-sale`, `failover`,
`cut-link` and `nonsense`. It is the first clean run in eight, so expect rarer stalls to remain. Another 100,000 passed on 8055956 (from 9,000,000).

A fix sends its seed down another path, so that seed's passing may prove nothing. Where the paths parted early, we switched the fix on
only in mid-stall, and watched the stall end. That showed one plausible cure for the laggards, larger fetches, to be none.

## The bugs

**None gave a wrong answer or lost data.** We had expected the opposite. The commit protocol had been
model-checked before it was written, and Raft has storms of its own, which had found their bugs first (all [but one](a-replica-that-comes-back.md#a-leaver-that-helps-to-commit)). What nobody
had checked was progress, and nearly everything here is a stall that no unit test would have shown: two parts, each
reasonable alone, waiting for each other.

| symptom | cause | fix |
|---|---|---|
| A stream ran half a second late with no fault at all | A router allowed a smaller window than the subscriber asked for, and the subscriber renewed only after a quarter of its own | 1a6f85c |
| A commit went round for ever, and hid a deadlock | A full checker let a claimant through unqueued, and then refused its attempt because it was not in the queue | f075ff4 |
| A spare checker sat in its seat without knowing | It had no subscription, and asked for the topology once a second | f075ff4 |
| A new generation every 300 ms, for ever | A new checker's position goes *back* to replay history. The sequencer took that for a stall and unseated it, and the next did the same | 894ec89 |
| A large entry moved one window each 100 ms | Credit came back only with a cut, and no cut can fall inside an entry | 78e04e1 |
| Every attempt went void, long after the faults | Deadlines follow the latency of commits, so once nothing committed nothing was learned. Doubling ended with each transaction. TCP has the same problem, and Karn's cure | 9c606ea |
| A router stayed a second behind, so commits were throttled for good | It asked for one page of missed cuts for each new cut | 248ad73 |
| A failover took 1.2 s, in 1 of 6,000 | A router was sent to a new leader before that could serve, and then ignored its greeting as old news | 98a7292 |
| No checker for good | Placement had put them all on one machine, and counted silent nodes where it meant machines | 154546d |
| A row stayed locked for good, in 1 of 100,000 | A machine could send but not receive. Its gateway waited at a deposed checker on the same machine, and kept renewing its claims at the others | 950aa99 |
| A member was never replaced | A newcomer to a Raft group died before it could vote. Placement waited for the others to be ready, and they waited for the newcomer | 61054b8 |
| A gateway never found the cluster again, in 2 of 100,000 | While it was cut off, all the routers and sequencers that it knew were replaced or lost, and it asked nobody else | It asks storage too |
| Three panics by overflow | Garbled messages. Two came from visitors who spoke as members, which drivers now refuse | c878bbc |
| Two commits went round for ever, in 1 of 65,000 | With a lease shorter than its renewal, each kept losing its row to the other, and every wait in a queue restarted its patience | e224782 |
| A journal never recovered, in 1 of 65,000 | Placement replaced all three members while the old leader, no longer listed, still led | It replaces a dead member only while a listed one leads |
| Placement never came to rest, in 1 of 100,000 | A hot node shed its ranges in each burst of reads, and was refilled in each lull for being too empty. As shipped, a model of 1 GB then copied 1.9 GB every 200 s, and now copies none | b69defc |
| A slow scan got slower | Storage did it again each time that it was asked again. And `verify` ignored any answer that took over a second | 81f45e7 |
| A read failed after 2.07 s | Only the first in the queue for a snapshot was timed, and one behind it had waited for admission before | 200665c |
| Two laggards never caught up | They took turns, so each chunk was built twice, which made replay slower than the sale | The one ahead [waits](subscriptions.md) |
| A dead replica was never replaced | The copy for a drain had the last free machine, and could not end while a replica was dead | The repair takes it over |
| Nor was another | The only machine left had been given up for dead a moment before, and had come back | It is used as a last resort |
| A deaf checker kept its seat for good | It had never got a stream, and only a position that stood still counted as a stall | No position counts too |
| Gateways stalled while one link was cut | [Three causes](cut-links.md) | Detours |
| A router sent a batch that could not be decoded | It resumed a large epoch at whatever byte a garbled subscription named, even inside a change | b348786 |
| XX000 for `COPY … (FORMAT)` | An option without its value | bc77d59 |

Six of the first seven showed under a shrunken setting. As shipped they would have needed a small router, 65,536
claimants, a huge transaction or an overload.

## Where the simulator was wrong

Each correction had an independent review.

- It called it a lost update when a transaction added to a row, was refreshed past another's delta, read the row
  and replaced it. That is correct, so the rule now starts at the snapshot under which the row was locked or replaced.
- It complained when one transaction asked for its own id twice.
- A sync that was set to fail could fire after the faults had stopped, which made "one machine lost" two.
- Pieces of 30 bytes cannot carry a 50 KB change of schema within any deadline. The SQL scenario has larger ones.
- Placement was left out of its host's partitions.
- The closing audit asked again every 50 ms under a new id, so it never accepted a page that took 73 (d6cae60).

## Settings that the workload outgrew

A seed may shrink a journal to 3 KB, or a copy to one key for each round trip. The stories of SQL came later, and need hundreds of commits and empty tables
of 256 keys each. So about one of their seeds in 500 advanced steadily and still missed the 30 s for recovery: one by 0.6 s, at 2.7 commits a second.
We first blamed the test for the full journals, and stopped its clock while they were (767a94f). That was wrong: a bulk load meets the same stall, and a journal
that is short of room now asks storage to flush. We made the same mistake for slow copies (9801a04), and a review rejected it: a longer limit is a weaker test. The 30 s hold for every seed again.
A page of missed changes was as small as a scan's turn, and is now as large as any page.

About one `loads` seed in 200 still missed the limit after that, for [six reasons](a-laggard-that-never-caught-up.md).

## What the mutants taught

Of the first 57, random faults missed four in 6,000 seeds, and needed thousands of seeds for several more. Each miss was
a gap in the simulator, or a rule that is not needed alone.

| mutant | seeds to catch it, at first | after | what changed |
|---|---|---|---|
| A refresh leaves the statement's writes in place | missed | 3 | No story wrote before it locked |
| Journals are trimmed past what one replica has made durable | missed | 379 | An ambush: stall two disks, wait, lose the third |
| A replica whose log does not match the cut serves it | 4,394 | 115 | An ambush: depose a leader, then restart the routers |
| A deposed sequencer gives snapshots | 1,294 | 88 | Partitions from one role only, and storms aimed at one group |
| A restarted replica hears from only one peer | 894 | 0 | An ambush: commit with one follower, then wipe it |

These are the number of the first failing seed, one run each, so read them as orders of magnitude. The lesson is that
passing seeds say little about a rule until its mutant dies: a storm of independent faults almost never builds the three
steps that the rules for old disks exist for.

The list has since grown to 85. On 82865fc all 85 were caught, the most stubborn at seed 5,022. It now has over 200, which are [planted in one build](all-mutants-in-one-build.md).

Two mutants were dropped from the list, uncaught: that a restarted replica takes the highest term as voted in, and
that a leader forgets what a follower held in an earlier life. With three voters and one lost disk we could not
construct a history that needs either, because a replica must first copy the best log of both peers. Each has a story of its own
in `consensus` instead ([a-replica-that-comes-back.md](a-replica-that-comes-back.md)).

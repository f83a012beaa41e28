# A load that ends by itself

**The problem.** Over 3 TB, [one lagging trio stalled `generate` for good](the-sale-over-three-terabytes.md#the-load-took-12-minutes-and-needed-an-operator). Builders took slow for dead and attached rows again, and each repeat cost that trio a compaction.
**The decision.** Keys are attached again only if their rows are lost. Builders show that they are alive, wait for the slowest replica that answers, and are dealt spans in all buckets.
**The number.** With one of two trios running a fiftieth of the time, 0.5.0 gave each of its stores 151 files for 128. Now it is 128.

## Repeats

| option | verdict |
|---|---|
| Longer timeouts | They only move the size at which it happens |
| A store skips a file whose rows it has | It would have to know that nothing has written those keys since. Not built |
| **A run that finds a claim waits for those rows,** whoever attached them, and moves the cursor itself | **Kept.** An attachment now succeeds only on the claim that its builder has seen, so of two rivals one attaches. The wait for a rival, which had cured their spoiling each other's claims, is gone |
| The same, with no sign of life | Helpers would still build and send every span of a slow trio again, every 20 s, and a file that is never attached takes disk for ten minutes |
| **A builder changes its cursor's row every 5 s** | **Kept.** Only a row that has stood for 20 s is taken over, and taking it changes the row, so one helper does |

Rows count as lost once most replicas have answered and none has them. If one has them and the others have not copied them after 90 s, they are attached again all the same.
A piece of a file may take two minutes, as long as its store answers other questions. It had 5 s, and a hundred builders' syncs can take longer on one disk.

A builder also waits until every replica that answers has taken in the earlier files, for up to 30 s. A third replica that nobody waits for falls behind without a bound, and in a rehearsal one then copied 16 GB again.

## Dealing

A part used to have neighbouring buckets, so the 18 parts on larger machines all served three trios. Spans are now dealt in turn, a span of each bucket at a time, and a part that is done takes untouched spans of 16 others.
So all stores fill at one pace, whoever is quick. The price is that a thread talks to more stores: three for each of its files.

- **A span is one file of 128 MB,** where it was six of 64. A store takes in files one after another, at a flush each, so it now has half as many. And the last span of a slow machine takes a third as long.
- **A thread builds one file at a time,** and has up to three more on their way. It used to build three side by side, which then waited side by side.
- **Builders have the priority of compaction.** They used to have ten times its share, on the machines of the stores that they waited for.
- **Gateways' machines build too,** in `benchmarks/fleet/host.py`. Over 3 TB that is about 1,200 cores in place of 660.
- The search for an id in the right bucket was a quarter of a builder's time. It now hashes the id's first bytes once.

## The small tables go straight to the hot machines

Placement makes a table hot once it has stopped growing, and remembers growth for a minute. It also needs a word on every bucket from a store that keeps up, which the lagging trio did not give. That is from reading.
`generate` knows its sizes, so it now moves the tiers' edge itself while the ranges are empty, and loads the small tables halfway through. Nothing is copied, and the hot stores have time to warm. `restore` still leaves it to placement.

That move was also the likely cause of the tail. In a rehearsal with 179 million orders, one cold machine wrote 36 GB for its 19, and one of its stores took a core and a half for 100 s after the others had ended.
A range that leaves a store is deleted there, which sets off a wide compaction. Files that come meanwhile land in level 0, and set off the next. So a store now deletes nothing when it drops a range without rows.

## On loopback

Each is one run of a build with little optimization, on fifteen hosts that shared 24 busy cores. Three were hot and nine cold, with two stores each, and ten parts had a thread each.

| run | result |
|---|---|
| 9 million orders | All parts ended together after 32 s. Nothing was copied, and no file was attached twice |
| 4 million. A cold host and two parts, one of them part 0, were killed after 15 s | The cluster opened by itself after 106 s, healthy. Other work starved the builders, and this run still had the small tables first, so they were copied |
| The sizes of 3 TB, stopped after 45 s | The cluster closed with its 27,000 or so cursors, and the edge moved with nothing to copy |

**What a router pays.** Each thread is a subscriber, and cost about 100 batches a second in that rehearsal. Twice the threads at half the files should leave the routers under their knee, which is reckoned and not measured.

# Pages in order

**Problem.** Keys are spread by a hash, so a page in order scanned 256 buckets. And an index that began with a status sent a third of all writes to one range.

**Decision.** Three ways, each where it is best: eight stripes for an index of times, guesses for the rows after an id, and a merge in storage for the rest.

**The number.** A page after an id went from 534 a second to 9,734, where reads by key make 19,149.

## The ways

| way | for | against |
|---|---|---|
| **Stripes.** The whole index lies in eight buckets, and keeps its order within each | Eight scans, however wide the cluster | A rising key has eight hot ends, each with an eighth of the inserts. So primary keys and unique indexes, which are looked up one by one, stay as they are |
| **A merge.** One request to each run of buckets with the same replicas | Serves every index, also those of format 7 | Storage still seeks 256 times, and the requests grow with the number of ranges |
| **Guesses.** Look up the next twenty integers | No scan at all, and the gateway's cache can answer | Needs a starting id, and dense ids. After a step that finds under half, a merge goes on |

One bucket in place of eight was not built: it would put all of an index's inserts on one checker and one range.

A merge is an offer. It reads a few rows of each bucket from memory, and shrinks the range as soon as it has enough. If it meets the disk, wide rows or keys that it does not hold, plain scans take over.

The entries of a status are striped too, but around the status's own bucket. An index is as a rule made on an empty table, so types have to tell what is a status: a boolean, an enum, or a word before a time.
`(cart_id text, created_at)` therefore pays eight scans for nothing, and an index on a text status alone is not striped.

## Measurements

Queries a second on a million rows, with 32 clients as an ordinary role and no gateway cache. Cluster and clients shared eight cores of a busy machine, with three storage processes. Runs were 2 or 3 s long.
The second build also had storage's new index in memory, which the controls show.

| query | way | before | after |
|---|---|--:|--:|
| by key, as a control | | 20,461 | 19,149 |
| `id BETWEEN` twenty values, as a control | | 7,524, 7,537 | 12,901, 12,967 |
| `id > $1 ORDER BY id LIMIT 20` | guesses | 587, 534 | 9,734, 9,834 |
| `created_at > $1 ORDER BY created_at LIMIT 20` | stripes | 636 | 6,494 |
| `ORDER BY created_at DESC LIMIT 20` | stripes | 2,003, 2,195 | 10,981, 10,226 |
| `ORDER BY id DESC LIMIT 20` | merge | 2,080 | 8,418 |
| `status = 'open' ORDER BY created_at DESC LIMIT 20` | stripes | 10,934, 10,922 | 10,669, 11,780 |

The last three are flattered, since clients that ask the same at once share their lookups.

**Inserts** of rising times into that table made 3,534 a second before and 2,163 after, but the machine's load had risen from about 100 to 1,200 in between. So one build was then tried on two tables in turn, with 128 clients.
With two hashed indexes it made 10,540, 9,776 and 10,368 a second, and with two striped ones 10,380, 10,382 and 9,897.

**Not measured:** hundreds of subscribers, and reads beside inserts.

## Rows that are read and written back

A contested query queued only for a single row found by key. With 32 clients on ten rows, a list of two rows cost 0.49 retries for each commit and a short range 0.70, against 0.01 by key. Both now queue.
They then cost 0.02, and make 846 and 828 commits a second, beside 896 by key and 1,001 with `FOR UPDATE`. A query whose rows are not all written earns no credit, or it would make writers of different rows take turns.

## The mutants of `gates`

The six new mutants were planted by hand behind a switch in one build (the first in an equivalent form), and
not through the mutants' own runner. Without the switch, seeds 0 to 59 pass. With it:

| Mutant | First seed that fails | What it breaks |
|---|---|---|
| Checkers take no note of a committed stamp | 4 | "a lost day" |
| A pending stamp lets readers pass | 9 | "a lost day" |
| A stamp despite a CHECK that ties its column | 29 | "closed before it opens" |
| The path that a scan took is not tracked | 6 | "two guards" |
| A merge counts as a read of its first bucket only | 4 | "a number twice" |
| A merge passes over a bucket that it cannot read | 22 | the oracle's answer |

# One corpus of stories

**Problem.** Testers found about 80 bugs after each batch of fixes, although 700 reproductions had been added. Each guarded one statement in one configuration.
The 81 recorded SQL scripts had one session, and sent simple queries as the first superuser. A sale sends prepared statements as an ordinary role, which is another path, and that path is about to be rewritten.

**Decision.** One text format with several sessions and exact answers, and one runner that takes each story through six configurations, on the simulator or on any server. The scripts and 521 reproductions were converted by recording.
See [tests/stories](../tests/stories).

**The number that decided it.** About 640 of 1,529 reproductions seemed to need only sessions, and each started a cluster of processes. As stories, 421 of them took 40 processor-seconds on the simulator, in one configuration.

## Options

| choice | taken | not taken, and why |
|---|---|---|
| Format | The scripts' own, with `[session]`, `waits` and variants added | `goldenscript` was not tried. With the old format kept, each script was only renamed, so it has its history, and edits that were under way still merged |
| Harness | `libtest-mimic`: each story is a test, with Cargo's filters and output, so the mutants' runner needed two lines | One `#[test]` for all, as before, names no story |
| Configurations | Six that hold every pair of six choices, chosen so that one is the old plain one and one is the sale's | All 64 would take ten times as long |
| Prepared statements | Constants that are compared, assigned or inserted become parameters | Preparing the text as it is would plan with constants, which no driver does. Running the same configuration on PostgreSQL shows that the rewrite keeps the meaning |
| A wait | A step. The statement must stay unanswered for 500 simulated ms, or on a real server until `pg_blocking_pids` shows it | A sleep, as 472 reproductions have. On the simulator a wait costs no real time, and is the same in every run |
| An open bug | The wrong answer, as a variant `--[bug]>` beside the right one | A mark on the whole story would pass for any failure, and guard none of its other steps |
| Recording | A shim under the rig's `Session`, which also saw sleeps, threads and the names of variables | A proxy sees every driver, but cannot tell a wait from a race |

Whether sessions share a gateway thread became a sixth choice, because six configurations have room for up to ten.

## Why a story is as strict as its reproduction

A reproduction's verdict is a function of the answers that it gets. Each was run unchanged, and only a run in which it held was kept. The story demands exactly that run's answers, so whatever passes the story would have passed the reproduction.
It is often stricter: many reproductions took 0A000 as well as the right answer, and ignored the answers to their set-up.

The order of rows is kept wherever the reproduction could have seen it, unless PostgreSQL gives another order and the reproduction holds there too.
The recorder refused any reproduction that reads a message, a notice or a clock, starts a process, or lets two statements race. Those stay in Python, as do the marked ones, and two whose timeout is their check.

| released binary | reproductions that show their bug on it | stories of those that fail on it |
|---|---|---|
| 0.4.0 (088d0b04) | 194 | 194 |
| Format 7 (e0bd83f0) | 106 | 106 |
| Either | 200 | 200 |

For the other 321 this was not shown. Their bugs came and went between releases, or before the oldest binary, or that binary lacks what they set up. For them there is only the argument above.

[A second reader](a-newcomers-reading.md#the-stories) repeated this for a random tenth.

On PostgreSQL 15, 453 of them give exactly the recorded answers. 53 have variants for it, and 15 are exempt, mostly because PostgreSQL waits where Ledgerline does not.
A model read the first differences of each. In most, PostgreSQL commits where Ledgerline gives 40001, or has another SQLSTATE, or runs what Ledgerline refuses.
37 need a superuser, 60 are only for PostgreSQL's READ COMMITTED and 11 only for the default, and 3 are exempt from tiny sizes. None is exempt from `prepared`, `general` or `together`.

## What the configurations found

| configuration | finding | now |
|---|---|---|
| `rc-postgresql` | A caught `RETURN QUERY` lost its earlier rows if an index's expression failed. The keys of new rows were computed once more at that level, before the write that notes which row is to blame | Fixed |
| `ordinary` | `SET default_text_search_config` did not pin its value to a schema, so `to_tsvector` later took another configuration. The search path was judged by a catalog that `SET` had not loaded | Fixed |
| On PostgreSQL | `ALTER DOMAIN … OWNER` had the tag `ALTER TYPE` | Fixed |
| `tiny` | An `UPDATE` that waited for a transaction which rewrote the table starts again, and takes its new rows too. The result is the serial one | Marked |
| `rc-postgresql` | A cursor that calls `nextval` is refused once another statement has run | Marked |
| `prepared` | A write that is prepared beside an uncommitted change of type gets 42804 | Marked |
| `ordinary` | A needless 40001 under an exclusion constraint, after a temporary table | Marked |

`general` and `together` found nothing.

## Wrong guesses

- The scripts' first pass took 450 processor-seconds, which looked like the price of six configurations. But one script loads 30,000 rows, which took 45 s with tiny sizes and 2.5 s without. It is now exempt.
- The scripts were thought to hold on PostgreSQL. They held on no single version: three needed 18, and about twenty needed 15. Variants now say which.
- The scripts' runner trimmed the end of each line, so eleven answers had never compared their last spaces.

## Cost

A pass of 636 stories took 690 processor-seconds at optimization level 1, which was 261 s on four cores of a busy machine. It was not timed with the release build, which is two to three times faster.

The simulator has no sockets, threads or RocksDB, which each reproduction had. So `make test` also runs the stories on a real cluster, one after another, with [each meaning of READ COMMITTED](checks-changed-for-0.5.md#the-reproductions-that-became-stories).
Parameters are sent as text, and a story cannot yet check a notice. The stories that `crates/sql/session/tests` tells in Rust, at three isolation levels, have not been converted.

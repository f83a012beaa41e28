# A newcomer's reading of the manual, and a second tenth of the stories

**Problem.** The manual had been written by those who knew the code, and its sentences were short because their nouns had been taken out. [The stories](one-corpus-of-stories.md) had replaced 521 reproductions, and nine tenths of them had been compared with nothing.

**Decision.** A reader who had seen none of the code read the manual first, and noted what it could not follow. Only then did it look up what was meant, and rewrite that. It also compared a further tenth of the stories with their originals, and ran both on old releases.
The reader was a language model, so all the verdicts here are model-labelled. No person has read the manual for this purpose.

**The numbers.** The reading gave 154 notes, which led to about 280 edits. None of the 53 stories was weaker than its original.

## The manual

The reader knew PostgreSQL. It read README.md, ARCHITECTURE.md and 45 of the 48 pages of `docs` at a3655d89, about 70,000 words. It left out the list of metrics and the two pages of results.
It read the glossary first, which a person might not do. A note may stand for a paragraph or a table, and one stands for about 25 entries of the known issues.

| where | edits |
|---|--:|
| ARCHITECTURE.md | 51 |
| The known issues, which come from the tests' summaries | 42 |
| Transactions | 22 |
| Promises | 20 |
| Deployment | 19 |
| The runbook | 12 |
| The README and 31 other pages | 113 |

| kind | it said | it now says |
|---|---|---|
| A missing noun | "All of these lose to any other writer of the table" | "All of these fail with a conflict if another transaction writes the table meanwhile" |
| A missing noun | "Take these steps at a standby first: one of 0.4.0 stops following" | "Upgrade a standby before its primary: a standby that still runs 0.4.0 stops following" |
| A common word with a private meaning | "The latest machines go first" | "The machines with the greatest lateness shed their clients first", after a definition of lateness |
| The same | "A rewrite beside writers" | "if the table is being written meanwhile". *Beside* had meant "next to", "compared with" and "at the same time as" |
| A missing reason | "So a commit leaves a *mark* at each key that it has locked and not written" | It first says that a lock's next holder must see all that was committed under the lock |
| A missing example | "A checkout has four statements and a `COMMIT`" | The statements are shown. They had been on no page of the manual |
| A missing example | "An outer join's column of `USING` is taken for its side's" | "In `bids LEFT JOIN asks USING (price)`, `price` counts as `bids.price`" |
| A figure of speech | "Readers sit out a stall of theirs" | "Queries wait through a short stall of their replica" |

The glossary had every term of the mechanism, and lacked the words that its authors no longer noticed: *store*, *sale*, *checkout*, *fan*, *load*, *draw*, *sent whole* and *child*.
The hardest passages were those on weights for load balancers, on machines that go back in time, and on groups at a hot row.

**Looking up a meaning found two statements that were wrong.** The architecture said that all three of the sequencer's replicas send a cut to the gateways, and only the followers do. The page on transactions listed three cases in which a retry fails for a sequence, and there are four.

**A rewrite can be wrong too.** The reader took "beyond 10 ms and twice the usual time" for the greater of the two, and the code adds them. That was found by checking the rewrite against `sequencer/src/delays.rs`.
The rewrites of which it was unsure were checked against the code or the journal. The others were not, and nobody else has read them.

The shortfalls in docs/promises.md still cite past runs, because each is a limit that nobody has shown to be gone.

### Following it literally

| what was typed as written | outcome |
|---|---|
| The README's `demo`, `up` and `psql`, and the example shop | They work. The shop may leave a seat unsold while it tells fans that none is free, which its page now explains |
| The five steps of deployment, on three network namespaces with credentials; the console, the port for balancers, maintenance, and growing by a machine | They work. While `run` waits for other machines, `status` says only that there is no cluster, and the page now says where to look |
| Seven of the examples of `plan` | They work, and gave the counts that the pages state |
| A continuous backup, `--check`, `--table`, `--keep`, `--stop`, a whole restore, `export`, `verify`, `scale` and `restart` | They work. The page did not say that `--stop` makes `--follow` exit with an error |
| An import with `--follow` and a cut-over, opening the source again, and a PostgreSQL subscriber | They work |
| Every block of SQL in `docs` | All run, but for three statements that name a table or a role of the reader's own |

Not followed were the package, systemd, Kubernetes, S3, Prometheus, HAProxy and the standby. Other tests cover some of those.

## The stories

[An earlier reader](checks-changed-for-0.5.md#the-reproductions-that-became-stories) had compared 52 by reading alone. These 53 are others: Python's `random.Random(75).sample`, from the sorted paths of the remaining 469.

**All 53 have the statements, sessions and order of their originals, and demand every answer that those did.** Many demand more, since an original often took 0A000 as well.

| binary | originals that show their bug | stories of those that fail | other stories that fail |
|---|--:|--:|--:|
| 0.4.0 (088d0b04), built without optimization | 12 | 12 | 2 |
| 0.4.1 (da644a2b) | 0 | | 0 |

The stories ran on a real cluster, with each meaning of READ COMMITTED. Of the two others, one demands a wait that its original only allowed, and one needs a feature that 0.4.0 lacks.
The other 41 originals show their bug on neither release, so for them there is only the comparison of the texts. Older releases were not tried.

The 84 files that were renamed from the SQL scripts lost 24 lines in that commit. Each of those had only gained the marks for its last spaces.

### On PostgreSQL

The whole corpus of 671 stories ran on PostgreSQL 18. 644 held, 25 were exempt, and **two failed.** Nothing runs the corpus there but a person or a model who asks for it, so such failures go unnoticed.

| stories | what was wrong | now |
|---|---|---|
| Two of `schema/lock_levels` | They were exempt from `rc-postgresql`, where the writer waits. That does not exempt a story from PostgreSQL itself | Variants have the wait and its outcome |
| Four that guard a loss or a wrong answer, one of them in the sample | They were exempt from PostgreSQL and from `rc-postgresql`, because a writer waits there. So they were as strict as their originals, but checked nothing at that level | The same. Their answers were written before they were run, and held at the first try |
| One in the sample | Its table `line` is a built-in type in PostgreSQL, so a variant there had hidden its third case | The table is renamed |

These seven hold on the simulator, on a real cluster, and on PostgreSQL 15 and 18. Eight stories of a loss or a wrong answer are still exempt from PostgreSQL because it waits, and would need their steps in another order there.

Two stories call `pg_sleep`, for 10 ms and 1.1 s, because what they check depends on the clock. On the simulator that takes no real time.
Recording has unrolled some loops: one story polls a lock 49 times, and one opens 240 sessions. They are as strict as before, and tedious to read.

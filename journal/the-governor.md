# The governor

**Problem.** One statement could hold a gateway's thread for minutes, take it to 23 GiB, or abort it with all its sessions.
**Decision.** Sessions run on fibers, and an allocator counts their memory. At cheap checkpoints a statement is preempted, or stopped by unwinding. Long library calls go to a helper thread.
**Number.** The fibers cost about 630 instructions a statement, and the worst of 1,181 hostile statements ended 1.4 s late on a machine with four times more work than cores.

## How we knew

Five statements from an outside attack each beat the old defence, which was a pause every 4,096 rows and a count of the rows that
operators held. None of them spent its time or memory on rows. They spent it inside one function, or in the parser or planner,
which are synchronous code and had no way to pause.

## The options

Only the last was built, so the others have reasons and no numbers.

| option | why not |
|---|---|
| A meter that returns an error | It must be threaded through `Ord`, `Hash`, `Clone` and `Display`, which cannot fail. And it can stop a statement but not pause it, so one without a timeout still holds the thread |
| Make the planner and functions `async` | The same traits, and an allocation for each level of recursion in every short statement |
| A thread for each session | Sessions share plans, catalogs and batches of requests without locks, which is where the gateway's speed comes from. The simulator could not replay it |
| Preempt from a signal, or from the allocator | It would strike while shared state is borrowed, and an allocator may not unwind |
| **Fibers, checkpoints and unwinding** | Chosen. A checkpoint needs no handle and returns nothing, so it fits into a comparison |

Checkpoints are in the few things that everything else is made of: a row, an expression, a function call, and comparing, hashing,
printing or parsing a value. Allocating 256 KB also brings the next one on, so a loop that allocates fast is checked often.

Two kinds of code cannot have checkpoints. PostgreSQL's parser is C, and a hundred string functions are one call to a library each.
Both go to a helper thread when their input is long, at one place each. The statement then ends at once when it is told to, and
the helper is abandoned. Regular expressions could not be left to a helper, since one search can take hours. We now step the
library's lazy DFA ourselves, and lose its prefilters. 6,007 random matches agreed with PostgreSQL afterwards.

## What it costs

Instructions for each statement of `statement_cost`, by cachegrind. Other changes landed between the two builds, so the last two rows are upper bounds.

| | before | after |
|---|--:|--:|
| Entering and leaving fibers | 0 | 630 |
| Allocating, for the gateway and the whole simulated cluster | 4,570 | 6,010 |
| The rest of SQL, with its calls of `work` | 11,740 | 13,080 |

By the clock, two runs of the same build differed more than the two builds did, on a busy machine.

## What the tests found, and our wrong guesses

- **The crash was an overflow.** A record's size was estimated as twice its fields', so 64 levels made 2⁶⁴.
- **Unwinding is not quite an early return.** A statement that was stopped while its row was being printed left half a message
  in the socket's buffer, because the cleanup was on the path of errors.
- **The cache of plans was bounded by the length of their text.** But `repeat('x', 400000)` folds into a constant.
- **The lexer is quadratic** in a run of operator characters. An abandoned helper spent two minutes on nested comments. Such text is now refused.
- **A token takes 1,000 bytes to parse.** We had guessed 400, and one statement reached 2.6 GB under a limit of one.
- **Counting is not enough.** With large statements stopped at 2 GB, the process reached 3.9 GB, in copies of growing vectors and in
  pages that the allocators kept. Huge blocks now go straight to the system, threads give pages back, and the system's own count
  stops large statements too. A run of 90 s then reached 3.1 GB.
- **An hour found what minutes had not**: 14 late statements in 19,077. `to_char` was quadratic in its pattern, `format` padded to any width without
  a checkpoint, a split compared a huge delimiter unpaced, and an error quoted its whole input. An error's message is now cut at 1 MB. The next hour had
  [one late statement](earlier-figures.md#hostile-statements). The first hour's timeouts came while the machine's load was 780, but we did not prove that to be their cause.

## The longest stretch without a checkpoint

The late statement of the second hour was harmless in itself. It shared its thread with two other attackers, and waited for them. To see such stretches apart from the machine's load, we sent empty queries
to a gateway of one thread beside one attacker, and counted the thread's processor time until each answer.

| | statements | over 0.1 s | over 0.3 s | the longest |
|---|--:|--:|--:|--:|
| before | 212 | 23 | 4 | 0.55 s |
| after, from the same seed | 303 | 29 | 0 | 0.28 s |

We had looked for loops without a checkpoint, and found one, which joined the members of a JSON object. Nearly all the rest was *freeing*, and much of that was the system's, unmapping pages.
Now a statement's huge blocks ask for huge pages, a large parse tree is freed by a helper, and JSON is joined piece by piece. We measured the three together.

The third hour failed all the same, with [six late statements](earlier-figures.md#hostile-statements). We had given it four cores at `nice -15`, but Linux shares processors among sessions first,
and the gateway's threads waited 1.4 to 1.6 s for each second that they ran. Replayed one at a time, the 521 statements that the other attackers sent around the first failure had no stretch over 0.29 s of processor time, which took up to 1.5 s
by the clock. So we believe that the machine was the cause, and have not shown it. Seven minutes from the same place on six other cores were worse still, with 8 of 1,656 late and 4,287 of the sale's requests timed out.
There even the undisturbed sale had a p99 of 150 ms.

The longest stretches that remain are the allocator's, when a thread gives its free pages back, and those that copy or free a huge array or string.

## What is left

Copying or freeing one value of hundreds of megabytes has no checkpoint, and holds its thread for up to 0.3 s. The sale's
p99 shows it. A session's count is an estimate, since rows from storage are allocated while it waits, so operators still count their rows too.
And a preempted statement takes its turns as an equal: nothing yet puts short statements first.

# How long the queue for a pair of seats gets

## The problem

At 150,000 commits/s each contested pair is asked for 37 times a second and changes hands 19 times, and a claim is held
for some 30 ms. Queueing theory for a server that is two thirds busy gives a p99 of several holds. No machine that we
could test on reaches that rate, but the queue depends only on how often *one* pair is asked for.

So `cargo run --release -p simulator --bin contention` runs peak's SQL on the simulated cluster, with 40 pairs that are
each as contested as one of the real 2,000. Processors are infinitely fast there. Round trips take 3 ms, give or take a
third, which makes an uncontested checkout 39 ms, about what we measured on separate machines.

## The guess was wrong

The queue does not grow, because nobody who is in it stays for long. A checkout waits only while the pair is free, and
leaves at the first change. A refund waits at worst for the rest of one checkout, and then for one other refund, after
which it finds nothing to refund. So the tail is **two holds**, at any rate, and a higher rate only puts more requests
in it. What matters is the number of round trips in a hold and in a hand-over.

## What we did

A waiter used to hear only that the row had changed. It then read the row from storage and claimed it again, while
everyone behind it waited too. Now the *news* carries the rows and says whether it is the waiter's turn, and the waiter
moves its snapshot to exactly the checker's epoch. The checker keeps no rows for this. It keeps the last megabyte of its
stream as it came, and each key's offset in it. A row that has scrolled away, or that changed by a delta, is read from
storage as before.

Round trips one after another, the client's aside, and messages to and from checkers:

| | round trips before | after | messages before | after |
|---|---|---|---|---|
| a checkout that meets nobody | 9.5 | 9.5 | 12 | 8 |
| a refund that meets nobody | 11.5 | 11.5 | 14 | 12 |
| a checkout that finds the seats sold | 3 | 3 | 3 | 3 |
| a waiter, from the holder's commit to its own turn | 1.5 | 0.5 | 3 | 1 |
| a loser, from the holder's commit to its answer | 1.5 | 0.5 | 4 | 2 |

The first two rows gain from [asking fewer checkers](the-hot-checker.md), as do these runs. Each cell is the p99 in ms of
three seeds, of 20 simulated seconds each. *Frozen* means that every process stops for 20 to 40 ms, 1% of the time.

| commits/s | network | commits before | after | refusals before | after |
|---|---|---|---|---|---|
| 50,000 | 3 ms | 65, 64, 64 | 62, 60, 61 | 52, 52, 52 | 47, 47, 48 |
| 100,000 | 3 ms | 72, 71, 71 | 68, 68, 68 | 67, 65, 68 | 59, 57, 58 |
| 150,000 | 3 ms | 74, 74, 75 | 71, 70, 70 | 72, 71, 73 | 64, 63, 65 |
| 150,000 | 3 ms, frozen | 84, 84, 83 | 80, 80, 78 | 83, 81, 80 | 72, 73, 72 |
| 150,000 | 4.5 ms | 107, 106, 107 | 101, 100, 101 | 108, 107, 108 | 95, 94, 95 |
| 150,000 | 4.5 ms, frozen | 113, 113, 111 | 106, 106, 106 | 119, 117, 115 | 103, 103, 101 |

**So the target needs round trips of less than about 4 ms.** At 4.5 ms it is missed before any processor is busy. Without
contention the p99 there would be 60 ms, or 88 with freezes.

## Rejected on paper

- **Handing over before the receipt.** The holder may still go void, and the waiter's client would have seen its write.
- **Not waiting for a later statement's claim**, or claiming the rows that reading ahead predicts. Each would take a round
  trip out of a refund's hold. The first turns waits into 40001, and the second can deadlock transactions that would not.
- **Claiming before the snapshot has come.** It saves a round trip of latency and adds more than one to every hold.

More than half of a hold is the way from the journal to the stream. That is where the next round trip has to come from.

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

## Following a row

A refund waited four times between its snapshot and its check. Three of those reads truly depend on one another.

| statement | waited for | now also fetches |
|---|---|---|
| the seat, `FOR UPDATE` | its row and its claim | |
| both seats | the second's row and claim | the order, whose key was in the seat |
| the order | its row and its claim, and now only the claim | the wallet, whose key was in the order |
| the wallet | its row, and now nothing | |

Reading ahead now also learns which keys follow from the first row that a statement finds, and fetches them before that row is
locked. So a refund takes 10.5 round trips, and its hold is one shorter. That costs 0.08 more lookups for each commit, for rows
that change while a waiter waits. A checkout stays at 9.5: the account is first named by the statement that needs its wallet.

The p99 of commits in ms, at 150,000 a second, for three seeds. The second column includes [fewer messages](a-checker-that-is-behind.md),
which alone gave under 1 ms.

| round trip | before | after | frozen, before | after |
|---|---|---|---|---|
| 3 ms | 70, 70, 71 | 67, 67, 67 | 80, 80, 77 | 76, 78, 75 |
| 4.5 ms | 101, 101, 101 | 96, 95, 95 | 106, 106, 106 | 101, 101, 101 |
| 6 ms | 132, 132, 132 | 125, 124, 124 | 138, 138, 136 | 130, 130, 129 |
| 7.5 ms | 165, 165, 163 | 155, 154, 154 | 170, 171, 170 | 160, 161, 160 |

Both are from before the sequencer's followers published cuts. With that, one seed gives 64, 92, 119 and 147, and frozen 78, 96, 124 and 155.

## Rejected on paper

- **Handing over before the receipt.** The holder may still go void, and the waiter's client would have seen its write.
- **Not waiting for a later statement's claim**, or claiming the rows that reading ahead predicts. Each would take a round
  trip out of a refund's hold. The first turns waits into 40001, and the second can deadlock transactions that would not.
  A claim that gives way to anyone cannot, but its holder may hear too late that it has. Following rows saves the same round trip.
- **Reading the neighbouring seat ahead.** Its claim takes that round trip anyway, beside the read of the order.
- **Claiming before the snapshot has come.** It saves a round trip of latency and adds more than one to every hold.

More than half of a hold is the way from the journal to the stream. That is where the next round trip has to come from, and
[half of one has](fewer-hops.md).

## When the queues cannot keep up

On 104 starved machines a round trip took 14 ms and a claim was held for 100. Offered 80,000 commits/s, peak made 19,000,
with a p99 of 6 s, while the event's checker sent 239,000 messages a second. Offered 110,000 it made 88,000, and offered
150,000 it made 7,500. We proved the fix below in simulation. Later, 91 machines made 118,000 of 140,000 offered, with no collapse.

To reproduce it, `contention` can charge a checker for each message that it gets or sends:

    contention --rate 110000 --message-micros 2 --clients 100000 --round-trip-micros 14000 \
        --client-round-trip-micros 7000 --frozen-percent 1 --seconds 12

It agrees with the machines where they kept up: 43,000 commits/s and 67,000 messages sent at 50,000 offered, against
45,000 and 67,000. The waiters did it, in two ways:

- Each asked twice and was answered once in every 100 ms. So a slower checker had more waiters, and more waiters made it
  slower.
- A reply that took more than 100 ms was thrown away, and the question asked again. Past that point the checker worked
  flat out and nobody heard it.

We also suspected that a hand-over wakes everyone. It does, but as a rule only once in each wait, since whoever comes back
hears nothing more until its turn. Renewals travel in batches.

Now any reply counts, however late. A transaction that is known to be queued and holds no claim asks again after 800 ms.
Any other asks after 100 ms, then 200, then every 400, and all ask within 100 ms of hearing of a new generation. A long
wait costs under 4 messages a second, in place of 26 to 30. Only the gateway changed.

Thousands a second, for three seeds. Some offered commits are always refused, because the seats are sold.

| offered | µs a message | commits before | after | contested before | after | checker's messages before | after |
|---|---|---|---|---|---|---|---|
| 80 | 2 | 66, 68, 67 | 66, 68, 67 | 7.8, 7.9, 7.8 | 7.9, 8.0, 7.9 | 311, 309, 312 | 259, 257, 260 |
| 110 | 2 | 4, 5, 1 | 89, 90, 89 | 0, 0, 0 | 7.8, 7.8, 7.7 | 412, 450, 493 | 372, 365, 371 |
| 150 | 0 | 116, 118, 117 | 117, 118, 118 | 6.5, 6.6, 6.6 | 7.1, 7.1, 7.1 | 865, 846, 855 | 514, 510, 509 |
| 150 | 1 | 49, 32, 33 | 117, 118, 118 | 1.6, 0.7, 0.8 | 6.9, 6.9, 6.7 | 483, 506, 471 | 514, 510, 510 |
| 150 | 2 | 0, 0, 0 | 104, 105, 104 | 0, 0, 0 | 4.2, 4.2, 4.1 | 470, 452, 441 | 481, 474, 471 |
| 150 | 3 | 0, 0, 0 | 0, 0, 20 | 0, 0, 0 | 0, 0, 0.2 | 319, 327, 311 | 245, 230, 333 |

Backing off alone, from 100 ms for everyone, made only 46,000 in the second row, in one run. Most waits are a few holds
long, so it is the first questions that count. With 500 ms in place of 800 and 400, the fifth row made 43,000 to 53,000.

**The price** is that a deadlock, or a lost reply, can take 400 ms to notice at each step, and 800 at a waiter that holds
nothing. It was 100. A silent checker is still given up after 2 s.

**The collapse was further off, and not gone.** In the last row the checker could handle only two thirds of the messages
that the requests need with no repeats at all, and then next to nothing commits. The gate for new transactions does not
know which checker they will want. We did not bound a key's queue. Clients retry 40001 at once, so a refusal would free no
connection and cost more messages than waiting now does, and many sessions queueing for one row would get errors that
PostgreSQL does not give.

[A later page](a-checker-that-is-behind.md) ends the collapse, and explains the 211 deadlocks that the machines saw.

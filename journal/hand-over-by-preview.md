# Hand-over by preview

**Problem.** At the target, the slowest writes wait for two holders of a pair of seats in turn, and each hand-over went through a router and a checker.
**Decision.** The holder shows its waiters what it is about to commit. Their gateways read the verdict off the cuts, as the holder's own does.
**The number.** On a bad network with the target's contention, the p99 of writes fell from 102 ms to 92, which is within the goal of 100.

## The two hops

A commit is decided when the sequencer's followers have its cut. The holder's gateway hears that one hop later. A waiter heard it three hops later:

    before    sequencer > router > checker > waiter's gateway
    now       sequencer > waiter's gateway

[An earlier page](a-grant-is-a-refresh.md) left this step out, because a grant that comes with the lock seemed to save the same round trip. It does for a lone `UPDATE`.
A refund and a fan who finds her seats sold gain nothing from that grant, and they are the tail.

## How it works

1. A claim has to wait. The checker tells the holder's gateway which keys are wanted.
2. Once a journal's leader has the holder's entry, that gateway answers with a **preview**: the entry's index, term, deadline and generation, and the rows that it leaves at those keys.
3. The checker passes the preview on, and says whether this waiter is next in line.
4. The waiter's gateway applies the verdict rule to each cut. If one commits the entry, the waiter goes on from that epoch with those rows, exactly as if the checker had answered.

The rows are right because nobody else can write them in the same epoch: the holder's intents last until its checker has seen that epoch whole.
Nothing is shown before the verdict, and if any message is lost the checker's own answer comes as before. The checker gains one flag. The next in line may now be ahead of
the checker's own stream, so its requests wait that moment in place of being refused.

## Measurements

Fifteen hosts on one machine, a round trip of 7 ms, four hosts starved, and each pair of seats wanted as often as at the target. Taking turns, p50 / p99 in ms:

| | writes | reads |
|---|---|---|
| without (284023e) | 40 / 102, 41 / 104, 40 / 102 | 18 / 41, 18 / 41, 18 / 42 |
| with (d8cbf6a) | 41 / **117**, 41 / 92, 40 / 92 | 18 / 46, 18 / 41, 18 / 42 |

The run of 117 took a third longer to set up than the others, and its reads were slower too, which previews do not touch. We take the machine to have been disturbed, and cannot prove it.

**The price** is three more messages at the checker for each wait. In `contention`, at 150,000 commits a second, the hot event's checker handles 636,000 a second in place of 512,000.
A row that nobody waits for costs nothing.

## Options

| | |
|---|---|
| Send a preview with every commit, and let the checker keep it | One message fewer for each wait, and one more for every commit, though most meet nobody |
| Let checkers listen to the cuts | Saves one hop of the two, and a checker would judge keys ahead of its own stream |
| Release the lock when the entry is appended | The holder may yet be void, and a fan would have been told "sold" for nothing |

## A wrong guess

The simulated model first showed half the gain. It had a gateway's threads a network hop away from their own proxy, so every cut reached them late.

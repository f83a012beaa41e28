# Why attempts went void

**The problem.** On the fleet, one attempt in 140 to 480 went void, and was checked and written again. Nobody knew why.
**The decision.** An entry's deadline counts from its append, and no longer from its check. A grant lasts 80 ms longer, to leave room for that. A gateway whose attempt is about to expire asks its stream for every cut.
**The number.** With checkers whose hosts withhold 15% of their time, 247 of 28,000 commits went void in the simulator. Now none does.

## What the records said

Six runs had 82 to 735 void attempts in 39,000 to 150,000 commits. The routers had seen over 80% of those entries, so they were appended, but too late. That had two causes:

- **A stall before the append.** The deadline was 40 ms after the check was sent. A checker that stalled for 30 ms left the journal too little.
- **A journal's pause.** The benchmark pauses disks for 100 ms. What is appended in the first 20 ms of that, before the gateway turns to another journal, goes void. This accounts for about one attempt in 500, and stays: it is how a commit gets around a paused disk.

A gateway also learned of a void attempt only with the next stride of its stream, up to 32 ms late.

## Measured

`contention --seconds 10 --checkers 12 --checkers-withheld 15 15`, one seed:

| | void attempts | commit p99, ms | p99.9 | requests over 100 ms |
|---|--:|--:|--:|--:|
| Before | 247 | 80.8 | 105.2 | 53 |
| After | 0 | 74.3 | 93.9 | 17 |

With `--seconds 15 --frozen leaders --frozen-percent 3 --freeze-millis 100`, the void attempts stay: 169 before, and 155 after. But they are retried sooner, so the requests over 100 ms fell from 82 to 2.

## What it costs

The keys of an attempt whose gateway dies are held for 80 ms longer.

# Admission: a gate that has yet to earn its keep

An on-sale offers more than any cluster can carry. The danger is collapse: queues grow, claims are held longer, attempts miss their deadlines and are
retried, and less gets done the more is offered.

## The gate

A transaction needs a pass before its first snapshot, and work under way is never held up. Each gateway worker has 256 passes, or as many as it has
lately let in during 100 ms, whichever is more. A pass lapses within a second, so that idle sessions cannot shut the gate. The excess waits for up to a
second, which sits out any pause or failover. Once the queue has stood for that long, the wait is cut to 50 ms and the rest get 40001.

We rejected a controller that steers a rate by observed latency. It needs to know the normal latency, which differs tenfold between one machine and three
zones, and a wrong guess throttles a healthy cluster. The first gate had a fixed 256 (69d932e). By Little's law that would have capped a wide cluster, whose
reads take 20 ms, at 12,800 a second for each worker. Hence the second rule.

## Four times capacity

`benchmarks/resilience/run.py surge`: 48 journals, 12 subscribers and 2 gateways on one quiet 32-core machine, with the load generator. A steady 4,400 commits/s
on 1,600 connections, then for 8 s a crowd that brings it to 35,200. Fans give up after a second. One run each.

| the crowd's connections | gate | commits/s in the surge: mean | worst second | best second | p99 normal again, after |
|---|---|---|---|---|---|
| 8,000 | none | 19,800 | 16,000 | 22,100 | 2 s |
| 8,000 | 256 passes | 19,600 | 17,900 | 21,900 | 2 s |
| 16,000 | none | 18,200 | 17,000 | 19,300 | 3 s |
| 16,000 | as shipped | 19,700 | 16,300 | 22,800 | 3 s |

There is no collapse, **with or without the gate**, and the difference is within what one run can tell. I expected the run without it to fall apart.
It does not, I think because a connection has one statement in flight, so connections bound the queues already, and because batches grow with load.

Commits run above the 8,800 a second that we call capacity, since that figure needs every p99 within 100 ms with ten reads beside each commit, and here most
reads time out in the load generator's own queue. As shipped, the mean is 86% of the best second and the worst second 71%. The time to recover counts from the last
arrival. It includes the second for which fans go on queueing in the load generator, and the crowd's check that all its orders exist, which follows at once.

The gate stays because it is the only bound on work in progress that does not depend on how many connections clients choose to open. What it does not do is keep
latency low for anybody during a surge: it is first come, first served. Serving the newest first would, and is the next thing to try.

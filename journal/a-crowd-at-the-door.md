# A crowd at the door

**The problem.** 6,000 clients that reconnected over TLS stopped a gateway of one thread for good. 32,000 logins under a connection limit held up open sessions for seconds. A stalled reader of the log froze a gateway after a few hundred failed logins.
**The decision.** Logins are admitted before anything is spent on them, have a small share of each batch, and sign on another thread. No thread waits for the log's reader.
**The number.** Beside that crowd an open session's longest read fell from 5.35 s to 0.02 s, and all 6,000 got in, where none had.

## Logins

The figures are single runs of the two reproductions in `tests/bugs/limits`, on six cores of a machine whose load was about 55. The new builds had optimization level 1. The crowd gives up after 3 s, and tries again.

| build | logged in within 25 s | longest read | longest write |
|---|--:|--:|--:|
| 0.4.1 | 0 | 5.35 s | 5.90 s |
| A queue of their own on the conveyor, a thread for handshakes, and a lobby that serves the newest first. Three runs | 573, 214, 743 | 0.06, 0.06, 0.04 s | 0.11, 0.06, 0.12 s |
| And a limiter on the logins under way | 6,000 | 0.02 s | 0.24 s |

- **My wrong guess** was that it is enough to begin a login whenever the gateway has nothing to do for the others. Busy clients answer late, so the gateway looked idle and began all 6,000. Their greetings then came at once, and queued for longer than their timeout.
- The limiter is the one that admits transactions. A login stops counting after 200 ms, so silent sockets can slow logins to about 850 a second on each thread, and no further.
- **A second wrong guess:** that the signature is the handshake's only cost. With a P-256 key, P-384 arithmetic still had half of the profile. It is the key exchange, whose group the library takes from the client's list. Reordering our own list changed nothing, and was undone.
- Under a connection limit each login made every thread count all its sessions. They now keep counts. The longest read beside 32,000 such logins fell from 2.66 s to 0.04 s.
- Not done: a transaction that pauses for a second still keeps its permit for that second.

## The log

| option | verdict |
|---|---|
| Every line through a thread | A kill loses what is queued even when the reader is well, and every reader of a file sees lines late |
| `O_NONBLOCK` on standard error | The flag is shared with the supervisor, and with whoever started it |
| **Write at once if the pipe has room and the line is short, and otherwise queue** | Built. A file is always written at once |

A change whose audit line is lost or stalled is refused, since the line is promised before the commit. A logged statement waits only while the reader makes progress. Refusing those too would lock out even the superuser who comes to turn the logging off.

## The balancer

`on-marked-down shutdown-sessions` frees a dead gateway's clients. By itself it would also cut the open transactions of every gateway that is unready for a second, which in a short outage is all of them.
So the check asks for 404 in place of 503, which HAProxy takes for draining. A gateway of 0.4.1 ignores the request, so the new files are for after the upgrade.

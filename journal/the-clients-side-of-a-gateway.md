# The client's side of a gateway

At the target, gateways answer 2.5 million statements a second, each in a round trip of its own. All figures
here are from a shared 32-core machine with a load average over 100, so trust only the counts and ratios.

## One read and one write

A library server was measured beforehand at 21 µs a statement, against 7 for a loop of our own, because it
flushes after every message. So we parse in place and write rows straight into the socket's buffer. That is
flushed at ReadyForQuery, when it holds 64 KB, or before waiting to read. Under `strace`, 2,000 round trips
added 2,023 reads, 2,005 writes and 2,034 waits to an idle gateway's.

| the gateway's processor time, 256 clients, three runs | plain | TLS, to clients and between nodes |
|---|---|---|
| an empty statement | 11.0, 14.6, 12.3 µs | 14.4, 15.0, 12.3 µs |
| one of the on-sale's reads | 47.0, 46.6, 48.8 µs | 53.0, 59.8, 67.6 µs |

The TLS runs include 256 handshakes and logins. In a profile of the reads, half the time is the kernel's and no
function of the gateway's own has 2%, so there is little left to gain in this crate.

## Noticing a client that has gone

An idle session sees the end of its socket. A busy one does not, and would keep its claims until its statement
ended. Racing each statement against the socket would cost every statement something. Instead a worker looks
at its sockets' readiness twice a second, which needs no system call, and cancels what has hung up. With 10,000
idle connections a gateway of 16 workers used 3% of a core, and 8 to 12 KB for each.

## The backlog

I had assumed that the standard library listens with the system's largest backlog. It asks for 128, and a
caller that finds it full waits a second for its retransmission. An on-sale begins with just such a storm.

| backlog | connecting 10,000 clients in a row, and one query on each |
|---|---|
| 128 | 39.2 s, 13.7 s |
| the system's largest | 1.5 s |

The ports between nodes had the same fault, and the same cure.

## Restarting

A gateway that simply exits leaves each client with a commit in flight in doubt. Asked to stop, it now
finishes open transactions, for up to a second, and answers new ones with 57P01.

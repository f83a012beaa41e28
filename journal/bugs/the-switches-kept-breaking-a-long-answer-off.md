# The switches kept breaking a long answer off

## Who found it

A reviewer of [an earlier fix](every-replica-sent-each-long-row.md), a model.

## How it showed

With the whole cluster on a link of 8 Mbit/s that dropped packets, a read of a row of 12.8 MB got 40001 while its bytes were arriving.

## Cause

The gateway's debug log showed that the network itself broke hardly any connection.

- A lost packet silences a switch for about the 250 ms after which its circuits are broken. It carried again by the time that the link redialled, so the link took the same way and broke again: three times in 3 s.
- A link that did take a bypass gave it up when "the switches carry again", even in the middle of the answer.

Each time the row began anew, and a read bears only a few such losses.

## Fix

Once an answer of 2 MiB or more has been broken off in the switches, all of that thread's links to storage take bypasses. They keep them until no such answer has come for 10 s.

A replica whose answer has begun to arrive is no longer asked again.

## Tries and cost

With the bypasses alone, a round of the reproduction took about 50 s, probably for spare copies that are no longer lost with their connections. The second rule was meant to shorten that, and hardly did.
All 15 reads were answered, once without that rule and once with it, then in 735 s of the runner's 900. Another run was cut off by its caller's own limit.

After one such loss, a thread that keeps reading such rows stays without its switch for storage, which costs packets. Its other lookups are sent again once.

## Test

`tests/bugs/outcomes/a_read_of_a_long_row_outlasts_a_full_link_that_drops_packets.py`

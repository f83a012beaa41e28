# `hostile-statements` counted its own waits as the server's

## How it showed

In an hour's run on 18dfe327, two scripts of about 100,000 small statements were reported as 12.0 and 3.4 s late. One of them was to be hung up on, which no server can delay.

## Cause

The attackers were threads of one Python, so one that read 100,000 answers waited for the others before each. While answers were at hand it did not look at the clock,
and so never sent its cancel. Alone, such a script is answered in 1.3 s, and a cancel ends it within 0.04 s. Beside one busy thread the same answers took 18 s to read.

## Fix

Each attacker is a process, and looks at the clock before each answer. The statements, their endings and the grace of one second are unchanged.

## Tests

`scripts/hostile-statements` itself. The figures above come from sending that one script by its `send`, with and without a busy thread.

## Attempts to break it

A second review read the change, and [found it as strict](../checks-read-a-second-time.md).

## Cost

None.

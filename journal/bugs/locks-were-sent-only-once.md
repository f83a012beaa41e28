# Locks were sent to their next checker only once

**What happened.** In `check scale --seconds 150`, seed 195777848 on 8d6fb8a7, four transactions that had only locked rows got 40001 with no fault. That was in one of 35 changes of checkers. No answer was wrong.

**The cause.** The new checker logged that the old one had not sent its locks, and went on without them after 400 ms. The logs do not tell whether that message was lost or late, on processors that were 99% busy.
We take it to have been lost. Two checkers that exchange keys dial each other at the same moment, and a connection that gives way to another drops what it had queued.

**The fix.** The old checker keeps each transfer for a second, and sends it again 25 ms after it is told that the connection has broken. One that is merely late still loses its locks.
The first form of the fix had no pause. Each try at a dead heir then caused the next, and `simulator 2011 -s on-sale` never ended.

**The test.** `locks_are_sent_again_if_their_connection_breaks_while_the_heir_may_be_waiting`, among the checker's stories.

# One role's crowd failed other roles' small statements

## How it showed

One role opened 300 sessions that each held 3 MB. Another role's session, which held 1 MB, then got 53200 for every query. Likewise a statement of 20 KB that was slow to arrive was thrown away
for another role's unfinished messages, and honest ones were thrown away while the gateway was far from full.

## Cause

The rules that [bound what a crowd holds](unfinished-messages-added-up.md) did not ask whose crowd it was.

## Fix

While memory is scarce, the sessions of each role add up what they hold. The lower bound of 256 KB applies only to a role that has more than a sixteenth of the limit. No unfinished message is
thrown away until the gateway is half full, and then it is the oldest of the role that has the most. A role's only message always stays.

So a session of under 4 MB can still be refused, if its own role is crowding the gateway. That cannot be avoided: a gateway takes 30,000 sessions, and its limit could not hold if each were sure of 4 MB.

## Tests

`a_crowd_of_one_role_fails_no_small_session_of_another.py` and `a_slow_statement_is_not_thrown_away_for_others.py` in `tests/bugs/limits`, and the tests in `crates/base/governor/src/memory/crowd.rs` and `crates/sql/gateway/src/unfinished.rs`.

## Attempts to break it

A second review had 300 sessions hold settings, prepared statements, uncommitted writes, notifications and savepoints, in a gateway of 512 MB. Another role's small session was never refused.
But [savepoints](savepoints-filled-the-gateway.md) and [unread notifications](unread-notifications-filled-the-gateway.md) had no bound. With the first three, the process's resident memory passed the limit by 2 to 12%, which was left as it is.
Unfinished messages were only read, and not tried.

## Cost

A session reads the process's count of memory once more each time that it stops running. Unfinished messages can now fill half of a gateway before they are cut back.

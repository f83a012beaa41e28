# Idle sockets held up the console (L25)

Found by the tester of known bugs and leads, a model.

## How it showed

130 silent sockets kept the operator out for 10 s.

## Cause

Each kept one of 64 places for 5 s.

## Fix

A new connection takes the place of the oldest that has not been let in. No cost.

## Test

`tests/bugs/operate/idle_sockets_do_not_hold_up_the_console.py`

That dropped some of a crowd of real visitors, as a tester of the fix showed. Each now has half a second first: `operate/a_crowd_at_the_console_drops_no_visitor.py`.
Half a second was too little for 120 Python threads, so there are also 256 places now. Neither test fills those, and the giving way was last seen to work at 64.

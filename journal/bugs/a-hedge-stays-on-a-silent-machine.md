# A hedge for a snapshot stayed on a machine that was out of reach

## How it showed

About one `cut-link` seed in 1,000 missed its limit: a gateway committed nothing for just over a second.

## Cause

The gateway asked both routers of the machine that it could not reach, one after the other, and lost a quarter of a second to each. Its checker was there too.

## Fix

Among the routers that have not been asked, a hedge prefers those on a machine that has not been asked.

## Tests

`a_hedge_goes_to_another_machine` in `subscriber`.

## Attempts to break it

A second review ran 1,000 fresh seeds each of `cut-link`, `failover` and `lost-switch`. None missed its limit.

## Cost

None. The choice is made only after a request has gone unanswered.

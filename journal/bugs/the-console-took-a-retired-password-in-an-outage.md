# The console took a retired password in an outage (K14)

Found by the tester of known bugs and leads, a model.

## How it showed

A password that was changed 5 s before an outage opened the console throughout it.

## Cause

An idle console read the verifier once a minute, which was chosen for 1,000 machines.

## Fix

The interval follows the cluster's size: 2 s up to 33 machines, and 60 ms for each machine beyond. **So a larger cluster still has a longer window.** Refusing every password in an outage would close it, but that is when the console is needed.

Cost: the routers serve up to 17 such reads a second, as they did at 1,000 machines.

## Test

`tests/bugs/access/a_console_that_cannot_read_takes_no_retired_password.py`

## Larger clusters

Every console already asks the sequencer how it is. That answer now has the epoch of the last change of schema. Above 33 machines, a console that cannot read the catalog takes no password if there was a change after its last read.
To read at each change was rejected: a thousand consoles would do so at once, which has stalled the stream before.

Cost: if an outage begins within a console's interval after any change of schema, that console stays shut until it ends. So it may if the sequencer could not rule a change out. `ledgerline status` and the metrics' token still work.

The test is `tests/bugs/access/a_large_clusters_console_takes_no_retired_password.py`. Its first draft ran 100 processes on two cores of a machine with a load of 110, and its set-up got "the cluster is overloaded". It now has just over 33.
Its second draft failed once with 200. It asked only a second after the change, within the 2 s for which any console keeps its last reading. It now waits those out during the outage.

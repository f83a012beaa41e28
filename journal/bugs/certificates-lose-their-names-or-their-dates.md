# Certificates lost the cluster's name, and failed under a reset clock

## How it showed

A renewed or added machine's certificate lacked the names given earlier. A machine whose clock fell back to 1970 was cut off.

## Cause

The directory did not remember the names, and certificates begin in 1975.

## Fix

The names are kept in the directory. Between nodes, the date is never taken to be before 1976.

## Tests

`tests/bugs/operate/a_renewed_key_keeps_the_clusters_name.py`, `tests/bugs/operate/a_machine_whose_clock_is_reset_still_takes_part.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried a name that no certificate can hold. It was remembered, and later renewals then revoked a key and issued none. The fix had brought this. Names are now checked before anything is written: `tests/bugs/operate/a_name_that_is_refused_is_not_remembered.py`.

Another review tried thirteen odd names. The one outside ASCII was refused, and changed no file. The others were taken and remembered, even an empty one and those with a space, a line break or a port.
They did no harm: later renewals worked, a cluster started with such a certificate, and a client verified its proper name. For clocks, that reader only reran the test.

## Cost

None. A directory that an earlier release made needs `--name` once more.

# `run` took over a directory that was not its own

## How it showed

`run` overwrote the topology of another release's directory, and half a minute later deleted its data. It also accepted another machine's disk, a new host name and other ports, and the cluster was then stuck.

## Cause

Every error in reading the topology passed for damage, and nothing said whose a directory was.

## Fix

A topology that passes its checksum and has another format is refused. Each node's directory has a label with its cluster and format, and only one with our label is ever deleted. Without a topology, the labels must show that the data is ours. The directory records its host and first port (`directory/ownership.rs`).

## Tests

`only_what_is_provably_ours_is_deleted`, and `tests/bugs/operate/a_directory_of_another_format_is_left_untouched.py`, `tests/bugs/operate/run_refuses_a_file_that_contradicts_its_directory.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried the directory of another cluster's machine, whole and then without its topology, its record of the host and its labels, and that of an `up` cluster with and without its topology. All six were refused, and no file had changed.

## Cost

New files in the directory.

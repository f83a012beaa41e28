# A later release's record passed for damage

## How it showed

A log record of an unknown kind, with a right checksum, was taken for the log's torn end. The replicas wrote on, without 20 acknowledged commits. Storage would have erased
its store for a record that it could not decode, and would have ignored one of an unknown kind.

## Cause

`Salt::unframe` gave `None` both for a wrong checksum and for a payload that it could not decode. Storage turned `Malformed` into `Corrupt`, although RocksDB had checked those bytes.

## Fix

Both stop with a message that ends in `codec::TOO_NEW`, before they write anything. Storage also looks for records beyond its last kind whenever it loads. Its kinds have explicit numbers,
and RocksDB's table format and checksum are pinned, so that a newer library does not change what is stored.

RocksDB reads a table's format number before the footer's checksum. So it cannot tell a later format from a flipped bit, and such a store is set aside as damaged.

## Tests

`a_sound_record_of_an_unknown_kind_is_refused` in consensus, `a_record_of_a_later_release_stops_the_process_and_changes_nothing` and `table_files_have_the_pinned_format` in storage,
[the reproduction](../../tests/bugs/operate/a_log_record_of_a_later_release_is_not_taken_for_a_torn_tail.py), and a mutant for each of the two.

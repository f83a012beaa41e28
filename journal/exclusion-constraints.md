# Exclusion constraints

A checker knows keys and ranges of keys, and nothing of overlap. So the constraint has to become reads and writes of an ordered index.

The index has the keys with `=` first, which also choose the bucket, and then the range. Rows that satisfy the constraint are disjoint, so they are in order of both their ends, and a new one can overlap
some row only if it overlaps a neighbour. The writer reads one entry in each direction, and requires that stretch to be unchanged at commit, as a foreign key does.

| option | why not |
|---|---|
| Write one key for each venue | Simple, but all bookings of a venue would conflict, and each would still have to search. It is used only as a lock, under PostgreSQL's READ COMMITTED |
| Read all of the venue's entries | Its cost grows with the years. It is what other operators get |
| Cut time into cells, and write each that a booking covers | The size of a cell suits one application only, and unbounded ranges have no end |
| A tree of intervals | Its root is a hot row |

A deferrable unique constraint is the case with only `=`. An ordinary unique index has one key for each value, and so could not hold two rows even for a moment.

An index that is half filled has the wrong neighbours. So these are not built beside writers.

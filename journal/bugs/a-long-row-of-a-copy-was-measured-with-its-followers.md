# A long row of a COPY was measured with its followers

## How it showed

On 95d1de0c, a `COPY FROM` of a row of 66 MB and thirty of 1 MB failed with 54000, "a row of COPY data is longer than 64 MiB". No row was that long.

## Cause

The decoder (`bulk/src/copy/format.rs`) tries an unfinished row again only when twice as much has arrived. Past 32 MiB, that is more than the bound on a row.
So the buffer reached the bound first, with the whole row and its followers in it.

## Fix

The decoder waits for no more than one byte past the bound, so a row is always tried before it is refused.

## Tests

`tests/bugs/limits/a_copy_takes_a_long_row_that_others_follow.py`, in each format. It also checks that a row of 70 MB is still refused.

## Attempts to break it

A second review went through the change, by reading only. A row that is cut short is still tried a logarithmic number of times, and one over the limit is refused at the next piece.

Another made 18 loads in the three formats: rows of up to 100 KB under the bound, several long rows in a run, 3,000 short followers, pieces of 8 KB to 30 MB, each kind of line ending, and a last line with none.
Every row arrived with the right checksum, but for one of 66 MiB, which was refused and left nothing.

## Cost

A row of over 32 MiB may be read once more.

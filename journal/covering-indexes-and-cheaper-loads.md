# Covering indexes, and the gateway's share of a load

**The problem.** With three terabytes a fan has 93 orders, and listing them took 94 lookups. `INCLUDE` was accepted and stored nothing. Loading that much would take 440 core-hours.
**The decision.** An entry holds its included columns after its row's key. A load shows its keys to be free by one scan for each bucket.
**The number.** The list takes one lookup, and about 160 µs in place of 440. The gateway's time for a load fell by a fifth to two fifths. **The aim was two thirds, so that is a miss.**

## Included columns

| question | choice | instead of |
|---|---|---|
| Where they go | Cells in the entry's value, as in a row, so every type is exact | In the key, where 1.0 and 1.00 look alike, and uniqueness would change |
| An increment of one | An ordinary update, under the row's lock | A second delta, to the entry. The checkers would need to keep two counters in step |
| Which of two like indexes a scan takes | The one with included columns | Costing by the columns that are needed, which the optimizer knows only later |
| An index of release 0.3 | Stays as it is until `REINDEX` | |

A fan's list on one machine, with 93,000 orders of 1,000 fans in memory. The second query also asks for a column that is not included. Processor time of the gateway and storage, in µs, taking turns on three busy cores:

| from the index alone | 187 | 132 | 157 |
|---|--:|--:|--:|
| **with its rows** | 391 | 450 | 437 |

Cold rows would cost far more, and were not measured.

### An online build

A build loads entries that checkers never see, and requires the rows that it has scanned to stay unchanged. A writer who comes just afterwards used to delete the entry or leave it. Now it may replace it, without having seen it.
The simulator's oracle called that a lost update, in the first run of `an_online_build_misses_no_change_of_an_included_column`. It is none: the writer's entry follows from its row alone, and the row is checked.
The oracle now allows exactly that: a new entry for the same row, in the commit that writes the row. The other way was to have checkers judge each entry of such a build, which costs more than all the rest of it.

## Loads

Processor seconds of the gateway for a million rows, one run each on a crowded machine, where everything is about twice as slow as usual. Differences under a quarter may be noise.

| | 95166280 | 681fe0ad | storage's three replicas, at 681fe0ad | the client |
|---|--:|--:|--:|--:|
| Past orders, by `COPY` of 9,000 at a time | 12.1 | 9.5 | 19.3 | 1.6 |
| Wallets and seats, by `INSERT … SELECT` of 50,000 | 8.6 | 5.3 | 25.0 | 0.4 |
| One staged `COPY` | 6.8 | 5.0 | 17.4 | 0.3 |
| `CREATE INDEX` | 1.9 | 2.0 | 9.0 | |

Nothing here had changed the third row by then, so it shows how large the noise is. A restore uses no gateway. The shares of the gateway's profile are steadier:

| change | share before | afterwards |
|---|---|---|
| One scan from a bucket's first new key to its last. If it is empty, none is looked up | Lookups were over a quarter of the second row | Under 2% |
| A load of up to 16,384 rows is not given to a stage and taken back | About 6% of the first row, besides copying | Gone |
| Rising keys go into the filter of duplicates a thousand at a time | 10 to 13% of the third row | Not measured |
| A stage polls its commits every 16 rows | 2.5% of the third row | Not measured |

Random keys among old rows gain nothing from the scan, and pay one for each bucket.

What is left is flat. In the first row the write set's tree takes about a sixth, copying an eighth, and parsing a tenth. To do without the write set, a load must own its table, as a staged one does.
Many loaders of one table would need checkers that guard a range of keys against writes. The generator is a twenty-fifth of the whole, so it only got a buffer of the right size.

# Three kinds of load were misjudged

Found by testers of [the earlier fixes](a-load-of-slightly-fewer-rows-ran-out-of-memory.md), all models. The tests are in `tests/bugs/schema`.

| how it showed | cause | fix | test |
|---|---|---|---|
| A load that began with wide rows replaced its table, and failed another writer | `Room` took every batch to be as wide as the first rows | It goes by the mean, and a batch ends once it has that many bytes | `a_load_of_very_many_rows_that_begins_with_wide_ones_commits_beside_a_writer.py` |
| A load into a published table with rows got 53200 | The change list was not counted. And if the parents did not fit, the load fell back to a write that takes still more | It is counted. A load that cannot be staged requires the whole index of parents that do not fit | `a_load_into_a_published_table_with_rows_fits_in_memory.py` |
| A second load into an empty published table got 54000 | The room in the commit counted only for very many rows | It always counts, so that load is staged | `a_narrow_load_leaves_room_for_another_published_table.py` |

**Cost.** A load that requires a whole index loses to any writer of the parents. It used to fail in any case.

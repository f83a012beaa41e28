# A load showed a default each row

Found by a tester of the fixes, a model. It came with [an earlier fix](a-load-hid-its-rows-from-a-default.md), and no release has it.

**How it showed.** A stable default called a volatile function that counted the table's rows. A `COPY` stored 0, 1, 2, where PostgreSQL stores 0, 0, 0.

**Cause.** PostgreSQL holds back 1,000 rows, or 65,535 bytes of lines, unless a default is volatile or a trigger comes before each row. The earlier test asked only whether any row was seen.

**Fix.** Such a `COPY` holds back as many.

**What is left.** We check a row when its buffer is stored, so a later default's error can come first. A partition's BEFORE trigger ends the buffering for all partitions.

**Cost.** The memory of one buffer.

**Tests.** `writes/copy::a_short_load_shows_none_of_its_rows_to_a_stable_default` and `queries/loads_cursors_and_caught_writes_stop_where_postgresqls_do.py`.

# A slot missed a middling load into a table with rows

Found by the tester of storage, a model. It is in 0.5.0. Class S1.

**How it showed.** One transaction loaded 150 and 120 MB into two tables. A `test_decoding` slot sent none of the second table's rows, with no error.

**Cause.** A consumer tells a load's new rows from the copies of the old ones by an epoch. The new rows were still in the spool at that epoch. Since the spool ended small, it was then committed in batches after all, and those passed for copies.
The route was chosen in three places, and none knew of that epoch.

**Fix.** One function chooses the route, in `ddl/src/stage/route.rs`. A spool whose stage has been settled becomes files, however small it ends. To send it as batches then is an assertion's failure.

**No route was deleted.** Each of the four has a case that no other serves: ordinary writes beside other writers, batches for a full disk, a long row or a cluster before version 10, files for a large load, and batches from a spool for 32 to 192 MiB, where files took up to ten times as long beside writers.

**Cost.** Such a load of under 192 MiB, into a table with rows that a slot follows, pays the files' fixed cost of about 20 processor-seconds.

**Tests.** `a_consumer_gets_the_new_rows_by_every_route_into_a_table_with_rows` in the session's tests, and `feed/a_slot_gets_the_rows_of_a_middling_load_into_a_table_with_rows.py`.

=== a_parameter_is_read_as_the_type_that_its_column_has_after_the_wait
\except prepared: A statement that was described in an earlier transaction keeps its types.
-- Fixed (S1): it was read as a `timestamp`, which has no zone, and 12:00 UTC was stored.
CREATE TABLE events (id int PRIMARY KEY, starts timestamp); INSERT INTO events VALUES (1);
--> CREATE TABLE
--> INSERT 0 1
BEGIN; UPDATE events SET starts = '2029-01-01'; ALTER TABLE events ALTER starts TYPE timestamptz USING starts AT TIME ZONE 'Asia/Tokyo';
--> BEGIN
--> UPDATE 1
--> ALTER TABLE
[b] UPDATE events SET starts = $1 WHERE id = 1 RETURNING *;
<-- $1 "2030-01-01 12:00+09"
--> waits
COMMIT;
--> COMMIT
[b] ...
--> id:int4 | starts:timestamptz
--> 1 | 2030-01-01 03:00:00+00

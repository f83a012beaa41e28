=== a_frames_offset_may_read_an_outer_column
-- Fixed (S5): the offset of a window's frame fails with 42P10 if it reads a column of an outer query. PostgreSQL forbids only the columns of the window's own query.
SELECT (SELECT max(total) FROM (SELECT sum(n) OVER (ORDER BY n ROWS width PRECEDING) AS total FROM generate_series(1, 3) n) s)
                                  FROM generate_series(0, 1) width;
--> max:int8
--> 3
--> 5

=== a_range_frame_of_a_month_or_a_day_has_postgresqls_rows
-- Fixed (S2): a running sum over `RANGE '1 month' PRECEDING` has other rows than PostgreSQL's at a month's end, and so has one of a day at a change of clock.
SET timezone = 'America/New_York';
--> SET
CREATE TABLE sales (at timestamptz, amount int);
--> CREATE TABLE
INSERT INTO sales VALUES ('2023-02-28 06:00', 1), ('2023-03-30 12:00', 10), ('2023-03-31 00:00', 100),
                   ('2024-11-02 01:15', 1), ('2024-11-03 01:30-04', 10), ('2024-11-03 01:00-05', 100);
--> INSERT 0 6
SELECT array(SELECT sum(amount) OVER (ORDER BY at RANGE '24 hours' PRECEDING)
                          FROM sales WHERE extract(year FROM at) = 2024 ORDER BY at);
--> array:int8[]
--> {1,10,110}
SELECT array(SELECT sum(amount) OVER (ORDER BY at RANGE '1 month' PRECEDING)
                          FROM sales WHERE extract(year FROM at) = 2023 ORDER BY at);
--> array:int8[]
--> {1,10,110}
SELECT array(SELECT sum(amount) OVER (ORDER BY at RANGE '1 day' PRECEDING)
                          FROM sales WHERE extract(year FROM at) = 2024 ORDER BY at);
--> array:int8[]
--> {1,10,110}

=== a_window_function_computes_its_argument_when_it_needs_it
-- Fixed (S2): a volatile argument of `lag`, `lead`, `first_value` or an aggregate over a moving frame is computed once for each row, where PostgreSQL computes it at each use, so the calls and the values differ.
CREATE SEQUENCE calls;
--> CREATE SEQUENCE
CREATE FUNCTION draw() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('calls'); END $$;
--> CREATE FUNCTION
CREATE TABLE seats AS SELECT n, n % 2 AS side FROM generate_series(1, 5) n;
--> SELECT 5
SELECT setval('calls', 1, false);
--> setval:int8
--> 1
SELECT lag(draw()) OVER (ORDER BY n) FROM seats;
--> lag:int4
--> NULL
--> 1
--> 2
--> 3
--> 4
SELECT nextval('calls') - 1;
--> ?column?:int8
--> 4
SELECT setval('calls', 1, false);
--> setval:int8
--> 1
SELECT lead(draw()) OVER (ORDER BY n) FROM seats;
--> lead:int4
--> 1
--> 2
--> 3
--> 4
--> NULL
SELECT nextval('calls') - 1;
--> ?column?:int8
--> 4
SELECT setval('calls', 1, false);
--> setval:int8
--> 1
SELECT lag(n, 1, draw()) OVER (ORDER BY n) FROM seats;
--> lag:int4
--> 1
--> 1
--> 2
--> 3
--> 4
SELECT nextval('calls') - 1;
--> ?column?:int8
--> 1
SELECT setval('calls', 1, false);
--> setval:int8
--> 1
SELECT sum(draw()) OVER (ORDER BY n ROWS 1 PRECEDING) FROM seats;
--> sum:int8
--> 1
--> 3
--> 7
--> 11
--> 15
SELECT nextval('calls') - 1;
--> ?column?:int8
--> 8
SELECT count(DISTINCT v) FROM (SELECT first_value(draw()) OVER (ORDER BY n) v FROM seats) x;
--> count:int8
--> 5

=== a_window_shares_an_offset_that_is_a_subquery
-- Fixed (S2): each function over a window runs the subquery that gives its frame's offset, so they have different frames if that is volatile.
CREATE SEQUENCE offsets;
--> CREATE SEQUENCE
SELECT setval('offsets', 1, false);
--> setval:int8
--> 1
SELECT sum(n) OVER w, count(*) OVER w FROM generate_series(1, 3) n WINDOW w AS (ORDER BY n ROWS (SELECT nextval('offsets')) PRECEDING);
--> sum:int8 | count:int8
--> 1 | 1
--> 3 | 2
--> 5 | 2
SELECT setval('offsets', 1, false);
--> setval:int8
--> 1
SELECT sum(n) OVER (ORDER BY n ROWS (SELECT nextval('offsets')) PRECEDING), count(*) OVER (ORDER BY n ROWS (SELECT nextval('offsets')) PRECEDING) FROM generate_series(1, 3) n;
--> sum:int8 | count:int8
--> 1 | 1
--> 3 | 2
--> 5 | 2
SELECT setval('offsets', 1, false);
--> setval:int8
--> 1
SELECT sum(n) OVER (ORDER BY n ROWS (SELECT nextval('offsets')) PRECEDING), count(*) OVER w FROM generate_series(1, 3) n WINDOW w AS (ORDER BY n ROWS (SELECT nextval('offsets')) PRECEDING);
--> sum:int8 | count:int8
--> 1 | 1
--> 3 | 2
--> 5 | 2

=== the_functions_of_a_window_share_its_offsets_and_turns
-- Fixed (S2): each function over a named window computes the frame's volatile offset for itself, so they have different frames.
CREATE SEQUENCE offsets; CREATE SEQUENCE calls;
--> CREATE SEQUENCE
--> CREATE SEQUENCE
SELECT sum(n) OVER w, count(*) OVER w FROM generate_series(1, 3) n
                                   WINDOW w AS (ORDER BY n ROWS nextval('offsets') PRECEDING);
--> sum:int8 | count:int8
--> 1 | 1
--> 3 | 2
--> 5 | 2
\ordered SELECT min(nextval('calls')) OVER (), max(nextval('calls')) OVER (), first_value(nextval('calls')) OVER (), nextval('calls')
                              FROM generate_series(1, 2);
--> min:int8 | max:int8 | first_value:int8 | nextval:int8
--> 2 | 5 | 1 | 6
--> 2 | 5 | 7 | 8

=== two_window_functions_take_turns_row_by_row
-- Fixed (S2): two window functions with volatile arguments are computed one after the other, and not row by row, so each gets other values than in PostgreSQL.
CREATE SEQUENCE calls;
--> CREATE SEQUENCE
SELECT first_value(nextval('calls')) OVER w, last_value(nextval('calls')) OVER w
                       FROM generate_series(1, 2) n WINDOW w AS (ORDER BY n);
--> first_value:int8 | last_value:int8
--> 1 | 2
--> 3 | 4

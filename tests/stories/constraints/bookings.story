=== a_booking_beside_a_temporary_table_outlasts_one_that_does_not_overlap
-- Fixed (S5): a transaction that has created a temporary table still gets 40001 for a rival's booking that does not overlap its own.
\except rc-postgresql: there, the `INSERT INTO bookings` of session other has to wait
[other] \connect
[booker] CREATE TABLE bookings (days int4range, EXCLUDE USING gist (days WITH &&));
--> CREATE TABLE
[booker] BEGIN;
--> BEGIN
[booker] CREATE TEMP TABLE wishes (days int4range) ON COMMIT DROP;
--> CREATE TABLE
[booker] INSERT INTO bookings VALUES ('[10,20)');
--> INSERT 0 1
[other] INSERT INTO bookings VALUES ('[400,410)');
--> INSERT 0 1
-- S5: if a non-superuser's transaction has created a temporary table, its insert under an exclusion constraint gets 40001 when another transaction adds a row, even one that does not overlap.
[booker] COMMIT;
--> COMMIT
--[bug,ordinary]> ERROR 40001

=== a_booking_outlasts_the_cancellation_of_its_neighbour
-- Fixed (S5): Under an exclusion constraint, a booking that overlaps nothing fails with 40001 if the booking before it is cancelled meanwhile.
\except rc-postgresql: there, the `DELETE FROM bookings` of session other has to wait
[other] \connect
[booker] CREATE TABLE bookings (days int4range, EXCLUDE USING gist (days WITH &&));
--> CREATE TABLE
[booker] INSERT INTO bookings VALUES ('[1,2)');
--> INSERT 0 1
[booker] CREATE TABLE notes (id int PRIMARY KEY, note text);
--> CREATE TABLE
[booker] INSERT INTO notes VALUES (1);
--> INSERT 0 1
[booker] BEGIN;
--> BEGIN
[booker] INSERT INTO bookings VALUES ('[10,20)');
--> INSERT 0 1
[other] DELETE FROM bookings WHERE days = '[1,2)';
--> DELETE 1
[booker] COMMIT;
--> COMMIT
[booker] BEGIN;
--> BEGIN
[booker] INSERT INTO bookings VALUES ('[30,40)');
--> INSERT 0 1
[other] INSERT INTO bookings VALUES ('[50,60)'); UPDATE notes SET note = 'other';
--> INSERT 0 1
--> UPDATE 1
[booker] UPDATE notes SET note = 'own';
--> UPDATE 1

=== bookings_that_do_not_overlap_both_commit
-- Fixed (S5): Under an exclusion constraint, one of two transactions that book one room a year apart fails with 40001.
\except rc-postgresql: there, the `INSERT INTO bookings` of session second has to wait
[second] \connect
[first] CREATE TABLE bookings (days daterange, EXCLUDE USING gist (days WITH &&));
--> CREATE TABLE
[first] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[first] INSERT INTO bookings VALUES ('[2030-01-01,2030-01-02)');
--> INSERT 0 1
[second] BEGIN ISOLATION LEVEL REPEATABLE READ;
--> BEGIN
[second] INSERT INTO bookings VALUES ('[2031-01-01,2031-01-02)');
--> INSERT 0 1
[first] COMMIT;
--> COMMIT
[second] COMMIT;
--> COMMIT

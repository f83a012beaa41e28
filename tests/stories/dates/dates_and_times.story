=== dates_and_times
-- A number takes all the digits that are there, unless another number follows it at once.
SELECT to_date('15-Mar-2024', 'DD-Mon-YY'), to_date('15-Mar-24', 'DD-Mon-YY'), to_date('20240315', 'YYYYMMDD');
--> to_date:date | to_date:date | to_date:date
--> 2024-03-15 | 2024-03-15 | 2024-03-15
SELECT to_date('2024-03-150', 'YYYY-MM-DD');
--> ERROR 22008
SELECT to_date('12024-003-015', 'YYYY-MM-DD'), to_date('7 3 1', 'YYY MM DD'), to_date('600 3 1', 'YYY MM DD');
--> to_date:date | to_date:date | to_date:date
--> 12024-03-15 | 2007-03-01 | 1600-03-01
SELECT to_date('2024-3', 'YYYY-MMDD');
--> ERROR 22007
SELECT to_date('-44-03-15', 'YYYY-MM-DD'), to_date('44 BC', 'YYYY AD'), to_date('-44 b.c.', 'YYYY B.C.');
--> to_date:date | to_date:date | to_date:date
--> 0044-03-15 BC | 0044-01-01 BC | 0044-01-01
SELECT to_date('3rd  of May, 2021', 'DDth "of" Month, YYYY'), to_date('2021-00-00', 'YYYY-MM-DD');
--> ERROR 22007
SELECT to_date('9999999 1 1', 'YYYY MM DD');
--> ERROR 22008
-- A field that is given twice must agree with itself.
SELECT to_timestamp('2024 03 April', 'YYYY MM Month');
--> ERROR 22007
SELECT to_timestamp('2024 04 April 10 10', 'YYYY MM Month HH24 HH24');
--> to_timestamp:timestamptz
--> 2024-04-01 10:00:00+00
SELECT to_timestamp('2024 10 11', 'YYYY MI MI');
--> ERROR 22007
SELECT to_timestamp('2024 00:30 AM', 'YYYY HH:MI AM');
--> ERROR 22007
SELECT to_timestamp('2024 15:30 PM', 'YYYY HH24:MI AM');
--> ERROR 22007
SELECT to_timestamp('p.m. 12:30 2024', 'A.M. HH:MI YYYY'), to_timestamp('2024 1.5', 'YYYY SS.MS');
--> to_timestamp:timestamptz | to_timestamp:timestamptz
--> 2024-01-01 12:30:00+00 | 2024-01-01 00:00:01.5+00
SELECT to_timestamp('2024 10 -03:30', 'YYYY HH24 TZH:TZM'), to_timestamp('2024 10-03', 'YYYY HH24 TZH');
--> to_timestamp:timestamptz | to_timestamp:timestamptz
--> 2024-01-01 13:30:00+00 | 2024-01-01 07:00:00+00
SELECT to_timestamp('2024 +16', 'YYYY TZH');
--> ERROR 22009
SELECT to_char(date '2024-03-01', 'DDth "of the \"month\"" MonthTH, the FM DD');
--> to_char:text
--> 01st of the "month" March    , the  01
-- A minus before a date is not punctuation.
SELECT '-1993-08-14'::date;
--> ERROR 22009
SELECT '-0001-01-01 10:00'::timestamp;
--> ERROR 22007
SELECT '1993 -08 -14'::date;
--> ERROR 22007
SELECT '1993-08/14'::date;
--> ERROR 22007
SELECT 'Janu 8 1999'::date;
--> ERROR 22007
SELECT '+infinity'::date;
--> ERROR 22007
--[postgres18]> date:date
--[postgres18]> infinity
SELECT '10:00 Europe/Oslo'::time;
--> ERROR 22007
SELECT '1999-01-08 04'::timestamp;
--> ERROR 22007
SELECT '1999.008'::date, '8 Jan 99'::date, 'Sept 8, 1999 BC'::date, '990108'::date, '1/8/1999'::date, '1999-Jan-08'::date;
--> date:date | date:date | date:date | date:date | date:date | date:date
--> 1999-01-08 | 1999-01-08 | 1999-09-08 BC | 1999-01-08 | 1999-01-08 | 1999-01-08
SELECT '19990108T040506.5-08'::timestamptz, 'Fri Jan 08 04:05:06 1999 PST'::timestamptz, '1999-01-08 4:05 pm Europe/Oslo'::timestamptz;
--> timestamptz:timestamptz | timestamptz:timestamptz | timestamptz:timestamptz
--> 1999-01-08 12:05:06.5+00 | 1999-01-08 12:05:06+00 | 1999-01-08 15:05:00+00
SELECT '4714-11-23 23:00-02 BC'::timestamptz, '2003-04-12 04:05:06 America/New_York'::time, 'T040506'::time;
--> timestamptz:timestamptz | time:time | time:time
--> 4714-11-24 01:00:00+00 BC | 04:05:06 | 04:05:06
-- The fields of an interval have their ranges.
SELECT '1:60'::interval;
--> ERROR 22015
SELECT '1:00:61'::interval;
--> ERROR 22015
SELECT '1-12'::interval;
--> ERROR 22015
SELECT '1 quarter'::interval;
--> ERROR 22007
SELECT '1.5 seconds 3 milliseconds'::interval;
--> ERROR 22007
SELECT '1:30 5 seconds'::interval;
--> ERROR 22007
SELECT '200000000 years'::interval;
--> ERROR 22008
SELECT 'p1d'::interval;
--> ERROR 22007
SELECT '1:00:60'::interval, '-1-11 +2 -100:59'::interval, '3 4 hours'::interval, '0.5 us'::interval, '@ 1.5 weeks ago'::interval;
--> interval:interval | interval:interval | interval:interval | interval:interval | interval:interval
--> 01:01:00 | -1 years -11 mons +2 days -100:59:00 | 3 days 04:00:00 | 00:00:00 | -10 days -12:00:00
SELECT 'P1.5Y-2M3W1DT1.25H2M3.5S'::interval, '1d2h3m'::interval, '2:03.5'::interval;
--> interval:interval | interval:interval | interval:interval
--> 1 year 4 mons 22 days 01:17:03.5 | 1 day 02:03:00 | 00:02:03.5
-- An offset is exact to the second, though 8.2 hours is no exact float.
SELECT timestamptz '2020-07-01 00:00Z' AT TIME ZONE interval '8:12', timestamptz '2020-07-01 00:00Z' AT TIME ZONE interval '-0:00:30';
--> timezone:timestamp | timezone:timestamp
--> 2020-07-01 08:12:00 | 2020-06-30 23:59:30
SET TIME ZONE INTERVAL '8:12';
--> SET
SELECT current_setting('timezone'), timestamptz '2020-07-01 00:00Z';
--> current_setting:text | timestamptz:timestamptz
--> <+08:12>-08:12 | 2020-07-01 08:12:00+08:12
SET TIME ZONE 'America/New_York';
--> SET
SELECT age(timestamptz '2020-11-01 01:10-05', timestamptz '2020-11-01 01:30-04'), age(timestamptz '2020-03-09', timestamptz '2020-03-07 12:00');
--> age:interval | age:interval
--> -1 mons +29 days 23:40:00 | 1 day 12:00:00
-- FM leaves the leading zeros of a fraction alone.
SELECT to_char(timestamptz '2020-01-01 10:00:00.005', 'FMSS.FMMS FMUS FMFF2 FMOF FMTZM');
--> to_char:text
--> 0.005 005000 00 -5 00
SELECT to_timestamp('2024  -11', 'YYYY  TZH'), to_timestamp('2024 -11', 'YYYY  TZH');
--> to_timestamp:timestamptz | to_timestamp:timestamptz
--> 2024-01-01 06:00:00-05 | 2023-12-31 08:00:00-05
SELECT make_interval(days => 1, days => 2);
--> ERROR 42601
-- A frame of times ends at midnight.
SELECT t, count(*) OVER (ORDER BY t RANGE '25 hours' PRECEDING), count(*) OVER (ORDER BY t RANGE '1 day 1 hour' PRECEDING) FROM (VALUES (time '0:10'), ('2:30'), ('3:00')) v (t) ORDER BY t;
--> t:time | count:int8 | count:int8
--> 00:10:00 | 1 | 1
--> 02:30:00 | 2 | 1
--> 03:00:00 | 3 | 2

-- A prepared statement's literals are read anew only when one of its tables, or the search path, has changed.
CREATE TABLE moments (n int);
--> CREATE TABLE
CREATE TABLE unrelated (n int);
--> CREATE TABLE
INSERT INTO moments VALUES (1);
--> INSERT 0 1
SET timezone = 'UTC';
--> SET
PREPARE midnight AS SELECT extract(epoch FROM '2020-01-01'::timestamptz)::bigint FROM moments;
--> PREPARE
SET timezone = 'Asia/Tokyo';
--> SET
ALTER TABLE unrelated ADD other int;
--> ALTER TABLE
EXECUTE midnight;
--> extract:int8
--> 1577836800
ALTER TABLE moments ADD other int;
--> ALTER TABLE
EXECUTE midnight;
--> extract:int8
--> 1577804400
SET timezone = 'UTC';
--> SET
EXECUTE midnight;
--> extract:int8
--> 1577804400
SET search_path = pg_catalog, public;
--> SET
EXECUTE midnight;
--> extract:int8
--> 1577836800
PREPARE is_now AS SELECT 'now'::timestamptz = now() FROM moments;
--> PREPARE
SELECT pg_sleep(0.01);
--> pg_sleep:void
-->
EXECUTE is_now;
--> ?column?:bool
--> f
BEGIN;
--> BEGIN
ALTER TABLE moments DROP other;
--> ALTER TABLE
EXECUTE is_now;
--> ?column?:bool
--> t
COMMIT;
--> COMMIT

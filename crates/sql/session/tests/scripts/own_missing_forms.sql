-- What PostgreSQL has and we lack is refused, and is not unknown.
SELECT isfinite(interval '1 hour');
--> ERROR 0A000
SELECT position('a'::bytea IN 'ab'::bytea);
--> ERROR 0A000
SELECT length('a'::bytea, 'UTF8');
--> ERROR 0A000
SELECT interval 'P1e1D';
--> ERROR 0A000
SELECT isfinite(1);
--> ERROR 42883
SELECT interval 'P1eD';
--> ERROR 22007
SELECT interval '1 microsecon 2 mseconds' AS span;
--> span:interval
--> 00:00:00.002001

=== own_missing_forms
\except postgres: it is about what differs from PostgreSQL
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
CREATE DOMAIN label AS text;
--> CREATE DOMAIN
CREATE TABLE codes (code bytea, v varchar);
--> CREATE TABLE
CREATE INDEX ON codes ((code::text));
--> ERROR 0A000
SELECT (v).length FROM codes;
--> ERROR 0A000
SELECT (codes).to_json FROM codes;
--> ERROR 0A000
SELECT ((v, 1) IN (SELECT 'a'::text, 1)) IS NULL FROM codes GROUP BY ROLLUP (v::label, (v, 1) IN (SELECT 'a'::text, 1));
--> ERROR 0A000

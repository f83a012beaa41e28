-- Reads all that 0.2.sql made.
SELECT conname, convalidated, obj_description(oid) FROM pg_constraint WHERE contype = 'f' ORDER BY conname;
SELECT rolname, rolcanlogin, rolsuper FROM pg_roles WHERE rolname IN ('clerk', 'staff') ORDER BY 1;
\connect - clerk
SELECT count(*) FROM orders;
DELETE FROM orders;
SELECT count(*) FROM shop.fans;
DROP TABLE kinds;
\connect second
SELECT * FROM hosts WHERE address = '10.0.0.1';
\connect ledgerline ledgerline

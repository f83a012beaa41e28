=== options
-- Options that change nothing, and are only remembered.
CREATE UNLOGGED TABLE t (id serial PRIMARY KEY WITH (fillfactor = 60), n int CHECK (n > 0) NO INHERIT, m int)
  WITH (fillfactor = 50, autovacuum_enabled = off, toast.autovacuum_enabled = false, autovacuum_vacuum_scale_factor = 0.05);
--> CREATE TABLE
CREATE INDEX by_n ON t (n) WITH (fillfactor = 70, deduplicate_items) WHERE n > 1;
--> CREATE INDEX
CREATE INDEX by_m ON t (m);
--> CREATE INDEX
CREATE VIEW shown AS SELECT relname::text, relpersistence::text, reloptions, indisclustered
  FROM pg_class c LEFT JOIN pg_index ON indexrelid = c.oid WHERE relnamespace = 'public'::regnamespace AND relkind <> 'v';
--> CREATE VIEW
ALTER TABLE t CLUSTER ON t_pkey;
--> ALTER TABLE
SELECT * FROM shown;
--> relname:text | relpersistence:text | reloptions:text[] | indisclustered:bool
--> by_m | u | NULL | f
--> by_n | u | {fillfactor=70,deduplicate_items=true} | f
--> t | u | {fillfactor=50,autovacuum_enabled=off,autovacuum_vacuum_scale_factor=0.05} | NULL
--> t_id_seq | u | NULL | NULL
--> t_pkey | u | {fillfactor=60} | t
SELECT pg_get_indexdef('by_n'::regclass), pg_get_indexdef('t_pkey'::regclass);
--> pg_get_indexdef:text | pg_get_indexdef:text
--> CREATE INDEX by_n ON public.t USING btree (n) WITH (fillfactor='70', deduplicate_items='true') WHERE (n > 1) | CREATE UNIQUE INDEX t_pkey ON public.t USING btree (id) WITH (fillfactor='60')
ALTER TABLE t ADD CONSTRAINT small CHECK (m < 9) NO INHERIT NOT VALID, ADD CONSTRAINT large CHECK (m > 0);
--> ALTER TABLE
SELECT conname::text, connoinherit, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 't'::regclass;
--> conname:text | connoinherit:bool | pg_get_constraintdef:text
--> large | f | CHECK ((m > 0))
--> small | t | CHECK ((m < 9)) NO INHERIT NOT VALID
--> t_n_check | t | CHECK ((n > 0)) NO INHERIT
--> t_pkey | t | PRIMARY KEY (id)
--[postgres18]> conname:text | connoinherit:bool | pg_get_constraintdef:text
--[postgres18]> large | f | CHECK ((m > 0))
--[postgres18]> small | t | CHECK ((m < 9)) NO INHERIT NOT VALID
--[postgres18]> t_id_not_null | f | NOT NULL id
--[postgres18]> t_n_check | t | CHECK ((n > 0)) NO INHERIT
--[postgres18]> t_pkey | t | PRIMARY KEY (id)
ALTER TABLE t CLUSTER ON by_m, SET (fillfactor = 80), RESET (autovacuum_enabled);
--> ALTER TABLE
ALTER TABLE t ALTER m TYPE bigint;
--> ALTER TABLE
CREATE TABLE twin (LIKE t INCLUDING INDEXES INCLUDING CONSTRAINTS);
--> CREATE TABLE
CREATE UNLOGGED TABLE made WITH (fillfactor = 10) AS SELECT 1 AS id;
--> SELECT 1
SELECT * FROM shown;
--> relname:text | relpersistence:text | reloptions:text[] | indisclustered:bool
--> by_m | u | NULL | t
--> by_n | u | {fillfactor=70,deduplicate_items=true} | f
--> made | u | {fillfactor=10} | NULL
--> t | u | {autovacuum_vacuum_scale_factor=0.05,fillfactor=80} | NULL
--> t_id_seq | u | NULL | NULL
--> t_pkey | u | {fillfactor=60} | f
--> twin | p | NULL | NULL
--> twin_m_idx | p | NULL | f
--> twin_n_idx | p | {fillfactor=70,deduplicate_items=true} | f
--> twin_pkey | p | {fillfactor=60} | f
SELECT conname::text, connoinherit FROM pg_constraint WHERE conrelid = 'twin'::regclass;
--> conname:text | connoinherit:bool
--> large | f
--> small | t
--> t_n_check | t
--> twin_pkey | t
--[postgres18]> conname:text | connoinherit:bool
--[postgres18]> large | f
--[postgres18]> small | t
--[postgres18]> t_id_not_null | f
--[postgres18]> t_n_check | t
--[postgres18]> twin_pkey | t
DROP TABLE twin, made;
--> DROP TABLE
-- A permanent table never refers to an unlogged one.
CREATE TABLE child (parent int REFERENCES t);
--> ERROR 42P16
CREATE UNLOGGED TABLE child (id int PRIMARY KEY, parent int REFERENCES t, sibling int REFERENCES child);
--> CREATE TABLE
ALTER TABLE child SET LOGGED;
--> ERROR 42P16
ALTER TABLE t SET LOGGED, SET WITHOUT CLUSTER;
--> ALTER TABLE
ALTER TABLE child SET LOGGED;
--> ALTER TABLE
ALTER TABLE t SET UNLOGGED;
--> ERROR 42P16
SELECT * FROM shown;
--> relname:text | relpersistence:text | reloptions:text[] | indisclustered:bool
--> by_m | p | NULL | f
--> by_n | p | {fillfactor=70,deduplicate_items=true} | f
--> child | p | NULL | NULL
--> child_pkey | p | NULL | f
--> t | p | {autovacuum_vacuum_scale_factor=0.05,fillfactor=80} | NULL
--> t_id_seq | p | NULL | NULL
--> t_pkey | p | {fillfactor=60} | f

=== plpgsql
-- PL/pgSQL: its statements, variables and handlers.
CREATE TABLE wallets (id int PRIMARY KEY, owner varchar(5), balance int NOT NULL CHECK (balance >= 0));
--> CREATE TABLE
INSERT INTO wallets VALUES (1, 'ann', 100), (2, 'bob', 5);
--> INSERT 0 2
CREATE FUNCTION loops(n int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  trail text := '';
  k CONSTANT int = 2;
  m ALIAS FOR $1;
  item text;
BEGIN
  <<outer_loop>>
  FOR i IN 1..m LOOP
    CONTINUE WHEN i = k;  -- a comment; with a semicolon
    FOR j IN REVERSE 9..1 BY 4 LOOP
      EXIT outer_loop WHEN i = 4;
      CONTINUE outer_loop WHEN j < i;
      trail := trail || i || j || ' ';
    END LOOP;
  END LOOP outer_loop;
  WHILE n > 3 LOOP n = n - 1; END LOOP;
  LOOP EXIT; END LOOP;
  FOREACH item IN ARRAY ARRAY[['a', 'b'], ['c', 'd']] LOOP trail := trail || item; END LOOP;
  <<inner_block>> DECLARE n int := n * 10; BEGIN
    trail := trail || inner_block.n || '/' || loops.n;
    EXIT inner_block;
    trail := NULL;
  END;
  RETURN trail || found;
END $$;
--> CREATE FUNCTION
SELECT loops(5), loops(0);
--> loops:text | loops:text
--> 19 15 11 39 35 abcd30/3true | abcd0/0true
CREATE FUNCTION size_of(n int) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  IF n < 0 THEN RETURN 'negative'; ELSIF n IS NULL THEN NULL; ELSE
    CASE n WHEN 0 THEN RETURN 'none'; WHEN 1, 2 THEN RETURN n; END CASE;
  END IF;
END $$;
--> CREATE FUNCTION
SELECT size_of(-1), size_of(0), size_of(2);
--> size_of:text | size_of:text | size_of:text
--> negative | none | 2
SELECT size_of(3);
--> ERROR 20000
SELECT size_of(NULL);
--> ERROR 2F005
CREATE FUNCTION factorial_of(n int) RETURNS numeric LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN RETURN CASE WHEN n < 2 THEN 1 ELSE n * factorial_of(n - 1) END; END $$;
--> CREATE FUNCTION
SELECT factorial_of(25);
--> factorial_of:numeric
--> 15511210043330985984000000
-- Rows and records.
CREATE FUNCTION records() RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE
  w wallets%ROWTYPE;
  copy wallets;
  r record;
  name wallets.owner%TYPE;
  numbers int[];
  n numeric(4, 1) := '1.26';
BEGIN
  RETURN NEXT w IS NULL;
  SELECT * INTO w FROM wallets WHERE id = 1;
  w.balance := w.balance / 3.0;
  copy := w;
  RETURN NEXT copy::text || to_json(copy) || found;
  SELECT owner, balance INTO name, n FROM wallets WHERE id = 9;
  RETURN NEXT coalesce(name, 'nobody') || found;
  FOR r IN SELECT id, owner AS who FROM wallets ORDER BY id LOOP RETURN NEXT r.id || r.who; END LOOP;
  SELECT 'x' AS who, 1.5 AS id INTO r;
  RETURN NEXT r.id || r.who;
  w.id := 3;
  INSERT INTO wallets VALUES (w.*) RETURNING owner INTO name;
  numbers[1] := 4;
  numbers[3] := '6';
  RETURN NEXT name || numbers::text;
  RETURN QUERY SELECT owner::text FROM wallets WHERE id = (w).id;
  RETURN;
END $$;
--> CREATE FUNCTION
SELECT * FROM records() WITH ORDINALITY;
--> records:text | ordinality:int8
--> (1,ann,33){"id":1,"owner":"ann","balance":33}true | 2
--> 1.5x | 6
--> 1ann | 4
--> 2bob | 5
--> ann | 8
--> ann{4,NULL,6} | 7
--> nobodyfalse | 3
--> true | 1
DO $$ DECLARE r record; BEGIN PERFORM r.id; END $$;
--> ERROR 55000
DO $$ DECLARE w wallets; BEGIN w.nothing := 1; END $$;
--> ERROR 42703
DO $$ DECLARE w wallets; BEGIN w.owner := 'too long'; END $$;
--> ERROR 22001
DO $$ DECLARE n int NOT NULL := 1; BEGIN n := NULL; END $$;
--> ERROR 22004
DO $$ DECLARE n int; BEGIN n := 'x'; END $$;
--> ERROR 22P02
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM wallets; END $$;
--> ERROR P0003
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM wallets WHERE false; END $$;
--> ERROR P0002
DO $$ DECLARE n int; BEGIN UPDATE wallets SET balance = 0 RETURNING id INTO n; END $$;
--> ERROR P0003
DO $$ DECLARE n int; BEGIN n := id FROM wallets; END $$;
--> ERROR 21000
DO $$ BEGIN SELECT 1; END $$;
--> ERROR 42601
DO $$ DECLARE id int; BEGIN PERFORM id FROM wallets; END $$;
--> ERROR 42702
DO $$ #variable_conflict use_variable
DECLARE id int := 7; BEGIN ASSERT (SELECT max(id) FROM wallets) = 7; END $$;
--> DO
DO $$ BEGIN ASSERT 1 = 2, 'no'; EXCEPTION WHEN OTHERS THEN NULL; END $$;
--> ERROR P0004
-- What is caught when a function is made.
CREATE FUNCTION bad() RETURNS int LANGUAGE plpgsql AS $$ BEGIN x := 1; END $$;
--> ERROR 42601
CREATE FUNCTION bad() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN; END $$;
--> ERROR 42601
CREATE FUNCTION bad() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT 1; END $$;
--> ERROR 42804
CREATE FUNCTION bad() RETURNS void LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$;
--> ERROR 42804
CREATE FUNCTION bad() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXIT; END $$;
--> ERROR 42601
CREATE FUNCTION bad() RETURNS void LANGUAGE plpgsql AS $$ BEGIN RAISE '% %', 1; END $$;
--> ERROR 42601
CREATE FUNCTION bad() RETURNS void LANGUAGE plpgsql AS $$ BEGIN IF true THEN END; $$;
--> ERROR 42601
CREATE FUNCTION bad() RETURNS void LANGUAGE plpgsql AS $$ DECLARE k CONSTANT int := 1; BEGIN k := 2; END $$;
--> ERROR 22005
CREATE FUNCTION bad() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXCEPTION WHEN bad_luck THEN END $$;
--> ERROR 42704
-- Outputs.
CREATE FUNCTION richer(than int) RETURNS TABLE (who text, surplus int) LANGUAGE plpgsql AS $$
BEGIN
  FOR who, surplus IN SELECT owner, balance - than FROM wallets WHERE balance > than LOOP RETURN NEXT; END LOOP;
  RETURN QUERY EXECUTE 'SELECT $1, $2' USING 'all'::text, than;
END $$;
--> CREATE FUNCTION
SELECT * FROM richer(10);
--> who:text | surplus:int4
--> all | 10
--> ann | 23
--> ann | 90
CREATE FUNCTION mistyped() RETURNS TABLE (n int) LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT 1::bigint; END $$;
--> CREATE FUNCTION
SELECT * FROM mistyped();
--> ERROR 42804
CREATE FUNCTION wallet(n int) RETURNS wallets LANGUAGE plpgsql AS $$
DECLARE w wallets; BEGIN SELECT * FROM wallets WHERE id = n INTO w; RETURN w; END $$;
--> CREATE FUNCTION
SELECT * FROM wallet(2);
--> id:int4 | owner:varchar | balance:int4
--> 2 | bob | 5
SELECT (wallet(1)).owner, wallet(9) IS NULL;
--> owner:varchar | ?column?:bool
--> ann | t
CREATE PROCEDURE pay(payer int, amount int, OUT paid bool, OUT changed bigint) LANGUAGE plpgsql AS $$
BEGIN
  UPDATE wallets SET balance = balance - amount WHERE id = payer AND balance >= amount;
  GET DIAGNOSTICS changed = ROW_COUNT;
  paid := found;
END $$;
--> CREATE PROCEDURE
CALL pay(1, 30, NULL, NULL);
--> paid:bool | changed:int8
--> t | 1
CALL pay(2, 30, NULL, NULL);
--> paid:bool | changed:int8
--> f | 0
-- A handler undoes the block's writes and settings, but not its assignments.
CREATE FUNCTION attempt(command text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE steps int := 0; detail text; hint text; rule text;
BEGIN
  UPDATE wallets SET balance = balance + 1 WHERE id = 2;
  BEGIN
    UPDATE wallets SET balance = balance + 1000 WHERE id = 2;
    SET LOCAL application_name = 'lost';
    steps := 1;
    EXECUTE command;
    RAISE SQLSTATE 'ZZ001';
  EXCEPTION
    WHEN division_by_zero OR integrity_constraint_violation THEN
      GET STACKED DIAGNOSTICS rule = CONSTRAINT_NAME;
      RETURN concat_ws(' ', SQLSTATE, rule, steps, current_setting('application_name') = 'lost');
    WHEN SQLSTATE '42P01' THEN RAISE;
    WHEN OTHERS THEN
      GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL, hint = PG_EXCEPTION_HINT;
      RETURN concat_ws(' ', SQLSTATE, SQLERRM, detail, hint);
  END;
END $$;
--> CREATE FUNCTION
SELECT attempt('SELECT 1 / 0'), attempt('UPDATE wallets SET balance = balance - 500'), attempt('SELECT 1');
--> attempt:text | attempt:text | attempt:text
--> 22012  1 f | 23514 wallets_balance_check 1 f | ZZ001 ZZ001␣␣
SELECT attempt('INSERT INTO wallets VALUES (8, NULL, 0), (1, NULL, 0)');
--> attempt:text
--> 23505 wallets_pkey 1 f
SELECT attempt($$ DO 'BEGIN RAISE EXCEPTION ''100%% of %, %'', ARRAY[1], NULL USING HINT = ''h'', DETAIL = 1 + 1; END' $$);
--> attempt:text
--> P0001 100% of {1}, <NULL> 2 h
SELECT attempt($$ DO 'BEGIN RAISE no_data_found; END' $$), attempt($$ DO 'BEGIN RAISE USING ERRCODE = ''AB123'', MESSAGE = ''m''; END' $$);
--> attempt:text | attempt:text
--> P0002 no_data_found␣␣ | AB123 m␣␣
SELECT attempt('SELECT * FROM nowhere');
--> ERROR 42P01
SELECT * FROM wallets;
--> id:int4 | owner:varchar | balance:int4
--> 1 | ann | 70
--> 2 | bob | 12
--> 3 | ann | 33
DO $$ BEGIN RAISE; END $$;
--> ERROR 0Z002
-- Changes of schema, as migrations make them.
DO $$ BEGIN CREATE TYPE tier AS ENUM ('floor'); EXCEPTION WHEN duplicate_object THEN NULL; END $$;
--> DO
DO $$ BEGIN CREATE TYPE tier AS ENUM ('box'); EXCEPTION WHEN duplicate_object THEN NULL; END $$;
--> DO
SELECT enum_range(NULL::tier);
--> enum_range:enum[]
--> {floor}
DO $$
DECLARE total int;
BEGIN
  IF NOT EXISTS (SELECT FROM information_schema.columns WHERE table_name = 'wallets' AND column_name = 'level') THEN
    ALTER TABLE wallets ADD level tier DEFAULT 'floor';
  END IF;
  FOR i IN 1..120 LOOP
    EXECUTE format('CREATE TABLE %I (id serial PRIMARY KEY); INSERT INTO %1$I DEFAULT VALUES', 'part_' || i);
  END LOOP;
  EXECUTE 'SELECT id + $1 FROM part_120' INTO total USING 4;
  CREATE TABLE summary AS SELECT count(*) FROM wallets WHERE level = 'floor';
  INSERT INTO summary VALUES (total);
  BEGIN
    DROP TABLE summary;
    RAISE 'changed my mind';
  EXCEPTION WHEN raise_exception THEN NULL;
  END;
END $$;
--> DO
SELECT * FROM summary;
--> count:int8
--> 3
--> 5
CREATE FUNCTION reshape() RETURNS int LANGUAGE plpgsql AS $$ BEGIN ALTER TABLE summary ADD extra int; RETURN 1; END $$;
--> CREATE FUNCTION
UPDATE summary SET count = reshape();
--> ERROR 55006

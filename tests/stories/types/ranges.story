=== ranges
-- Ranges and multiranges in tables. Their functions are compared with PostgreSQL's one by one elsewhere.
CREATE TABLE stays (nights daterange PRIMARY KEY, price numrange, rooms int4multirange, doors tstzrange[]);
--> CREATE TABLE
CREATE INDEX ON stays (price);
--> CREATE INDEX
CREATE UNIQUE INDEX ON stays (rooms);
--> CREATE INDEX
INSERT INTO stays VALUES ('[2027-01-01,2027-01-04]', '(1.50,9]', '{[1,3], [4,6), [9,)}', '{"[2027-01-01 10:00+00,)",empty}'), ('empty', 'empty', '{}', '{}'), ('(,2027-01-01)', '(,)', '{(,1)}', NULL), ('[2027-01-01,)', '[1.5,9)', NULL, '{NULL}');
--> INSERT 0 4
INSERT INTO stays (nights) VALUES ('(2026-12-31,2027-01-05)');
--> ERROR 23505
INSERT INTO stays (nights, rooms) VALUES ('(,)', '{[9,), [1,5]}');
--> ERROR 23505
SELECT * FROM stays ORDER BY nights;
--> nights:daterange | price:numrange | rooms:int4multirange | doors:tstzrange[]
--> empty | empty | {} | {}
--> (,2027-01-01) | (,) | {(,1)} | NULL
--> [2027-01-01,2027-01-05) | (1.50,9] | {[1,6),[9,)} | {"[\"2027-01-01 10:00:00+00\",)",empty}
--> [2027-01-01,) | [1.5,9) | NULL | {NULL}
SELECT price FROM stays ORDER BY price DESC;
--> price:numrange
--> (1.50,9]
--> [1.5,9)
--> (,)
--> empty
SELECT price FROM stays WHERE price = '(1.5,9.0]';
--> price:numrange
--> (1.50,9]
SELECT rooms FROM stays WHERE rooms > '{(,1)}' ORDER BY rooms;
--> rooms:int4multirange
--> {[1,6),[9,)}
SELECT nights FROM stays WHERE nights @> date '2027-01-04' AND nights IS NOT NULL ORDER BY 1;
--> nights:daterange
--> [2027-01-01,2027-01-05)
--> [2027-01-01,)
SELECT price IS NULL, upper(price), to_json(rooms) FROM stays ORDER BY nights;
--> ?column?:bool | upper:numeric | to_json:json
--> f | NULL | "{}"
--> f | NULL | "{(,1)}"
--> f | 9 | "{[1,6),[9,)}"
--> f | 9 | NULL
SELECT json_agg(price ORDER BY price), range_agg(nights), range_intersect_agg(nights) FILTER (WHERE NOT isempty(nights)) FROM stays;
--> json_agg:json | range_agg:datemultirange | range_intersect_agg:daterange
--> ["empty", "(,)", "[1.5,9)", "(1.50,9]"] | {(,)} | empty
SELECT room FROM stays, unnest(rooms) room ORDER BY 1;
--> room:int4range
--> (,1)
--> [1,6)
--> [9,)
UPDATE stays SET rooms = rooms - int4range(2, 3)::int4multirange WHERE rooms @> 2 RETURNING rooms;
--> rooms:int4multirange
--> {[1,2),[3,6),[9,)}
SELECT int4range(1, 9) - int4range(2, 3);
--> ERROR 22000
SELECT numrange(1, 2) @> 1;
--> ERROR 42883
SELECT int4multirange(VARIADIC ARRAY[int4range(1, 2), int4range(2, 4)]), ROW(int4range(1, 2), 3);
--> int4multirange:int4multirange | row:record
--> {[1,4)} | ("[1,2)",3)
CREATE FUNCTION widened(span int4range) RETURNS int4range LANGUAGE plpgsql AS $$ DECLARE wider int4range := span; BEGIN wider := wider + '[0,2)'; EXECUTE 'SELECT $1' INTO wider USING wider; RETURN wider; END $$;
--> CREATE FUNCTION
SELECT widened('[1,5)'), widened('empty'), widened(NULL);
--> widened:int4range | widened:int4range | widened:int4range
--> [0,5) | [0,2) | NULL
SELECT typname, typtype, rngsubtype::regtype, rngmultitypid::regtype FROM pg_type JOIN pg_range ON oid = rngtypid ORDER BY 1;
--> typname:name | typtype:char | rngsubtype:regtype | rngmultitypid:regtype
--> daterange | r | date | datemultirange
--> int4range | r | integer | int4multirange
--> int8range | r | bigint | int8multirange
--> numrange | r | numeric | nummultirange
--> tsrange | r | timestamp without time zone | tsmultirange
--> tstzrange | r | timestamp with time zone | tstzmultirange

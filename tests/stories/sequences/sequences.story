=== a_change_of_a_sequence_that_is_rolled_back_repeats_no_number
-- Fixed (S1): if a transaction alters a sequence, draws from it and rolls back, the sequence can be left wound back, and gives its old numbers again.
CREATE SEQUENCE cycled;
--> CREATE SEQUENCE
SELECT nextval('cycled');
--> nextval:int8
--> 1
SELECT nextval('cycled');
--> nextval:int8
--> 2
SELECT nextval('cycled');
--> nextval:int8
--> 3
SELECT nextval('cycled');
--> nextval:int8
--> 4
SELECT nextval('cycled');
--> nextval:int8
--> 5
BEGIN;
--> BEGIN
ALTER SEQUENCE cycled MAXVALUE 5 CYCLE;
--> ALTER SEQUENCE
SELECT nextval('cycled');
--> nextval:int8
--> 1
SELECT nextval('cycled');
--> nextval:int8
--> 2
ROLLBACK;
--> ROLLBACK
SELECT nextval('cycled');
--> nextval:int8
--> 6
SELECT nextval('cycled');
--> nextval:int8
--> 7
SELECT nextval('cycled');
--> nextval:int8
--> 8
CREATE SEQUENCE reversed;
--> CREATE SEQUENCE
SELECT nextval('reversed');
--> nextval:int8
--> 1
SELECT nextval('reversed');
--> nextval:int8
--> 2
SELECT nextval('reversed');
--> nextval:int8
--> 3
SELECT nextval('reversed');
--> nextval:int8
--> 4
SELECT nextval('reversed');
--> nextval:int8
--> 5
SELECT nextval('reversed');
--> nextval:int8
--> 6
SELECT nextval('reversed');
--> nextval:int8
--> 7
SELECT nextval('reversed');
--> nextval:int8
--> 8
SELECT nextval('reversed');
--> nextval:int8
--> 9
SELECT nextval('reversed');
--> nextval:int8
--> 10
SELECT nextval('reversed');
--> nextval:int8
--> 11
SELECT nextval('reversed');
--> nextval:int8
--> 12
SELECT nextval('reversed');
--> nextval:int8
--> 13
SELECT nextval('reversed');
--> nextval:int8
--> 14
SELECT nextval('reversed');
--> nextval:int8
--> 15
SELECT nextval('reversed');
--> nextval:int8
--> 16
SELECT nextval('reversed');
--> nextval:int8
--> 17
SELECT nextval('reversed');
--> nextval:int8
--> 18
SELECT nextval('reversed');
--> nextval:int8
--> 19
SELECT nextval('reversed');
--> nextval:int8
--> 20
BEGIN;
--> BEGIN
ALTER SEQUENCE reversed INCREMENT -1;
--> ALTER SEQUENCE
SELECT nextval('reversed');
--> nextval:int8
--> 19
SELECT nextval('reversed');
--> nextval:int8
--> 18
ROLLBACK;
--> ROLLBACK
SELECT nextval('reversed');
--> nextval:int8
--> 21
SELECT nextval('reversed');
--> nextval:int8
--> 22
SELECT nextval('reversed');
--> nextval:int8
--> 23
CREATE SEQUENCE cached_cycled CACHE 32;
--> CREATE SEQUENCE
SELECT nextval('cached_cycled');
--> nextval:int8
--> 1
SELECT nextval('cached_cycled');
--> nextval:int8
--> 2
SELECT nextval('cached_cycled');
--> nextval:int8
--> 3
SELECT nextval('cached_cycled');
--> nextval:int8
--> 4
SELECT nextval('cached_cycled');
--> nextval:int8
--> 5
BEGIN;
--> BEGIN
ALTER SEQUENCE cached_cycled MAXVALUE 5 CYCLE;
--> ALTER SEQUENCE
--[postgres]> ERROR 22023
SELECT nextval('cached_cycled');
--> nextval:int8
--> 1
--[postgres]> ERROR 25P02
SELECT nextval('cached_cycled');
--> nextval:int8
--> 2
--[postgres]> ERROR 25P02
ROLLBACK;
--> ROLLBACK
SELECT nextval('cached_cycled');
--> nextval:int8
--> 6
SELECT nextval('cached_cycled');
--> nextval:int8
--> 7
SELECT nextval('cached_cycled');
--> nextval:int8
--> 8
CREATE SEQUENCE cached_reversed CACHE 32;
--> CREATE SEQUENCE
SELECT nextval('cached_reversed');
--> nextval:int8
--> 1
SELECT nextval('cached_reversed');
--> nextval:int8
--> 2
SELECT nextval('cached_reversed');
--> nextval:int8
--> 3
SELECT nextval('cached_reversed');
--> nextval:int8
--> 4
SELECT nextval('cached_reversed');
--> nextval:int8
--> 5
SELECT nextval('cached_reversed');
--> nextval:int8
--> 6
SELECT nextval('cached_reversed');
--> nextval:int8
--> 7
SELECT nextval('cached_reversed');
--> nextval:int8
--> 8
SELECT nextval('cached_reversed');
--> nextval:int8
--> 9
SELECT nextval('cached_reversed');
--> nextval:int8
--> 10
SELECT nextval('cached_reversed');
--> nextval:int8
--> 11
SELECT nextval('cached_reversed');
--> nextval:int8
--> 12
SELECT nextval('cached_reversed');
--> nextval:int8
--> 13
SELECT nextval('cached_reversed');
--> nextval:int8
--> 14
SELECT nextval('cached_reversed');
--> nextval:int8
--> 15
SELECT nextval('cached_reversed');
--> nextval:int8
--> 16
SELECT nextval('cached_reversed');
--> nextval:int8
--> 17
SELECT nextval('cached_reversed');
--> nextval:int8
--> 18
SELECT nextval('cached_reversed');
--> nextval:int8
--> 19
SELECT nextval('cached_reversed');
--> nextval:int8
--> 20
BEGIN;
--> BEGIN
ALTER SEQUENCE cached_reversed INCREMENT -1;
--> ALTER SEQUENCE
SELECT nextval('cached_reversed');
--> nextval:int8
--> 19
--[postgres]> nextval:int8
--[postgres]> 31
SELECT nextval('cached_reversed');
--> nextval:int8
--> 18
--[postgres]> nextval:int8
--[postgres]> 30
ROLLBACK;
--> ROLLBACK
SELECT nextval('cached_reversed');
--> nextval:int8
--> 21
--[postgres]> nextval:int8
--[postgres]> 33
SELECT nextval('cached_reversed');
--> nextval:int8
--> 22
--[postgres]> nextval:int8
--[postgres]> 34
SELECT nextval('cached_reversed');
--> nextval:int8
--> 23
--[postgres]> nextval:int8
--[postgres]> 35

=== a_restarted_sequence_gives_no_number_twice
-- Fixed (S1): after ALTER SEQUENCE … RESTART has committed, an open transaction draws from the sequence as it was, so both it and others get the same ids.
[b] \connect
[a] CREATE TABLE orders (id serial, buyer text);
--> CREATE TABLE
[a] INSERT INTO orders (buyer) VALUES ('first'), ('second');
--> INSERT 0 2
[a] BEGIN;
--> BEGIN
[a] SELECT 1;
--> ?column?:int4
--> 1
[b] ALTER SEQUENCE orders_id_seq RESTART WITH 3;
--> ALTER SEQUENCE
[b] INSERT INTO orders (buyer) VALUES ($1);
<-- $1 "b"
--> INSERT 0 1
[a] INSERT INTO orders (buyer) VALUES ($1);
<-- $1 "a"
--> INSERT 0 1
[a] COMMIT;
--> COMMIT
[b] SELECT id, string_agg(buyer, ' and ' ORDER BY buyer) FROM orders GROUP BY id HAVING count(*) > 1;
--> id:int4 | string_agg:text

=== a_rollback_undoes_the_reset_of_an_altered_sequence
-- Fixed (S1): A migration that alters a sequence, resets it and then fails leaves it reset, so numbers that are in use are given again.
CREATE TABLE invoices (number serial);
--> CREATE TABLE
INSERT INTO invoices DEFAULT VALUES;
--> INSERT 0 1
INSERT INTO invoices DEFAULT VALUES;
--> INSERT 0 1
INSERT INTO invoices DEFAULT VALUES;
--> INSERT 0 1
BEGIN;
--> BEGIN
DELETE FROM invoices;
--> DELETE 3
ALTER SEQUENCE invoices_number_seq AS bigint;
--> ALTER SEQUENCE
SELECT setval('invoices_number_seq', coalesce(max(number), 1), max(number) IS NOT NULL) FROM invoices;
--> setval:int8
--> 1
ROLLBACK;
--> ROLLBACK
INSERT INTO invoices DEFAULT VALUES;
--> INSERT 0 1
SELECT number FROM invoices GROUP BY 1 HAVING count(*) > 1;
--> number:int4

=== a_sequence_gives_no_number_twice_after_setval
-- Fixed (S1): after setval, a gateway's thread winds the sequence back to where its own old block had got to, so nextval gives the same numbers to two sessions.
[b] \connect
[a] CREATE TABLE orders0 (id serial, note text);
--> CREATE TABLE
[a] INSERT INTO orders0 (note) SELECT 'x' FROM generate_series(1, $1);
<-- $1:int2 "20"
--> INSERT 0 20
[b] DELETE FROM orders0;
--> DELETE 20
[b] SELECT setval('orders0_id_seq', 1, false);
--> setval:int8
--> 1
[b] INSERT INTO orders0 (note) SELECT 'x' FROM generate_series(1, $1);
<-- $1:int2 "30"
--> INSERT 0 30
[a] INSERT INTO orders0 (note) SELECT 'x' FROM generate_series(1, $1);
<-- $1:int2 "5"
--> INSERT 0 5
[a] SELECT id FROM orders0 GROUP BY id HAVING count(*) > 1 ORDER BY id;
--> id:int4
[a] CREATE TABLE orders1 (id serial, note text);
--> CREATE TABLE
[a] INSERT INTO orders1 (note) SELECT 'x' FROM generate_series(1, $1);
<-- $1:int2 "20"
--> INSERT 0 20
[b] DELETE FROM orders1;
--> DELETE 20
[b] SELECT setval('orders1_id_seq', 1, false);
--> setval:int8
--> 1
[b] INSERT INTO orders1 (note) SELECT 'x' FROM generate_series(1, $1);
<-- $1:int2 "30"
--> INSERT 0 30
[a] INSERT INTO orders1 (note) SELECT 'x' FROM generate_series(1, $1);
<-- $1:int2 "5"
--> INSERT 0 5
[a] SELECT id FROM orders1 GROUP BY id HAVING count(*) > 1 ORDER BY id;
--> id:int4
[a] CREATE TABLE orders2 (id serial, note text);
--> CREATE TABLE
[a] INSERT INTO orders2 (note) SELECT 'x' FROM generate_series(1, $1);
<-- $1:int2 "20"
--> INSERT 0 20
[b] DELETE FROM orders2;
--> DELETE 20
[b] SELECT setval('orders2_id_seq', 1, false);
--> setval:int8
--> 1
[b] INSERT INTO orders2 (note) SELECT 'x' FROM generate_series(1, $1);
<-- $1:int2 "30"
--> INSERT 0 30
[a] INSERT INTO orders2 (note) SELECT 'x' FROM generate_series(1, $1);
<-- $1:int2 "5"
--> INSERT 0 5
[a] SELECT id FROM orders2 GROUP BY id HAVING count(*) > 1 ORDER BY id;
--> id:int4
[a] CREATE TABLE orders3 (id serial, note text);
--> CREATE TABLE
[a] ALTER SEQUENCE orders3_id_seq CACHE 32;
--> ALTER SEQUENCE
[a] INSERT INTO orders3 (note) SELECT 'x' FROM generate_series(1, $1);
<-- $1:int2 "20"
--> INSERT 0 20
[b] DELETE FROM orders3;
--> DELETE 20
[b] SELECT setval('orders3_id_seq', 1, false);
--> setval:int8
--> 1
[b] INSERT INTO orders3 (note) SELECT 'x' FROM generate_series(1, $1);
<-- $1:int2 "30"
--> INSERT 0 30
[a] INSERT INTO orders3 (note) SELECT 'x' FROM generate_series(1, $1);
<-- $1:int2 "5"
--> INSERT 0 5
[a] SELECT id FROM orders3 GROUP BY id HAVING count(*) > 1 ORDER BY id;
--> id:int4
--[postgres]> id:int4
--[postgres]> 21
--[postgres]> 22
--[postgres]> 23
--[postgres]> 24
--[postgres]> 25
[a] CREATE TABLE orders4 (id serial, note text);
--> CREATE TABLE
[a] ALTER SEQUENCE orders4_id_seq CACHE 32;
--> ALTER SEQUENCE
[a] INSERT INTO orders4 (note) SELECT 'x' FROM generate_series(1, $1);
<-- $1:int2 "20"
--> INSERT 0 20
[b] DELETE FROM orders4;
--> DELETE 20
[b] SELECT setval('orders4_id_seq', 1, false);
--> setval:int8
--> 1
[b] INSERT INTO orders4 (note) SELECT 'x' FROM generate_series(1, $1);
<-- $1:int2 "30"
--> INSERT 0 30
[a] INSERT INTO orders4 (note) SELECT 'x' FROM generate_series(1, $1);
<-- $1:int2 "5"
--> INSERT 0 5
[a] SELECT id FROM orders4 GROUP BY id HAVING count(*) > 1 ORDER BY id;
--> id:int4
--[postgres]> id:int4
--[postgres]> 21
--[postgres]> 22
--[postgres]> 23
--[postgres]> 24
--[postgres]> 25
[a] CREATE TABLE orders5 (id serial, note text);
--> CREATE TABLE
[a] ALTER SEQUENCE orders5_id_seq CACHE 32;
--> ALTER SEQUENCE
[a] INSERT INTO orders5 (note) SELECT 'x' FROM generate_series(1, $1);
<-- $1:int2 "20"
--> INSERT 0 20
[b] DELETE FROM orders5;
--> DELETE 20
[b] SELECT setval('orders5_id_seq', 1, false);
--> setval:int8
--> 1
[b] INSERT INTO orders5 (note) SELECT 'x' FROM generate_series(1, $1);
<-- $1:int2 "30"
--> INSERT 0 30
[a] INSERT INTO orders5 (note) SELECT 'x' FROM generate_series(1, $1);
<-- $1:int2 "5"
--> INSERT 0 5
[a] SELECT id FROM orders5 GROUP BY id HAVING count(*) > 1 ORDER BY id;
--> id:int4
--[postgres]> id:int4
--[postgres]> 21
--[postgres]> 22
--[postgres]> 23
--[postgres]> 24
--[postgres]> 25

=== a_sequence_with_cache_1_rises_in_time
-- Fixed (S2): once a sequence is busy, a later nextval gives a smaller number, even with CACHE 1. So "the latest row is the one with the highest id" is wrong.
[b] \connect
[a] CREATE SEQUENCE ids CACHE 1;
--> CREATE SEQUENCE
[a] SELECT nextval('ids');
--> nextval:int8
--> 1
[b] SELECT nextval('ids');
--> nextval:int8
--> 2
[a] SELECT nextval('ids');
--> nextval:int8
--> 3
[b] SELECT nextval('ids');
--> nextval:int8
--> 4
[a] SELECT nextval('ids');
--> nextval:int8
--> 5
[b] SELECT nextval('ids');
--> nextval:int8
--> 6
[a] SELECT nextval('ids');
--> nextval:int8
--> 7
[b] SELECT nextval('ids');
--> nextval:int8
--> 8
[a] SELECT nextval('ids');
--> nextval:int8
--> 9
[b] SELECT nextval('ids');
--> nextval:int8
--> 10
[a] SELECT nextval('ids');
--> nextval:int8
--> 11
[b] SELECT nextval('ids');
--> nextval:int8
--> 12
[a] SELECT nextval('ids');
--> nextval:int8
--> 13
[b] SELECT nextval('ids');
--> nextval:int8
--> 14
[a] SELECT nextval('ids');
--> nextval:int8
--> 15
[b] SELECT nextval('ids');
--> nextval:int8
--> 16
[a] SELECT nextval('ids');
--> nextval:int8
--> 17
[b] SELECT nextval('ids');
--> nextval:int8
--> 18
[a] SELECT nextval('ids');
--> nextval:int8
--> 19
[b] SELECT nextval('ids');
--> nextval:int8
--> 20
[a] SELECT nextval('ids');
--> nextval:int8
--> 21
[b] SELECT nextval('ids');
--> nextval:int8
--> 22
[a] SELECT nextval('ids');
--> nextval:int8
--> 23
[b] SELECT nextval('ids');
--> nextval:int8
--> 24
[a] SELECT nextval('ids');
--> nextval:int8
--> 25
[b] SELECT nextval('ids');
--> nextval:int8
--> 26
[a] SELECT nextval('ids');
--> nextval:int8
--> 27
[b] SELECT nextval('ids');
--> nextval:int8
--> 28
[a] SELECT nextval('ids');
--> nextval:int8
--> 29
[b] SELECT nextval('ids');
--> nextval:int8
--> 30
[a] SELECT nextval('ids');
--> nextval:int8
--> 31
[b] SELECT nextval('ids');
--> nextval:int8
--> 32
[a] SELECT nextval('ids');
--> nextval:int8
--> 33
[b] SELECT nextval('ids');
--> nextval:int8
--> 34
[a] SELECT nextval('ids');
--> nextval:int8
--> 35
[b] SELECT nextval('ids');
--> nextval:int8
--> 36
[a] SELECT nextval('ids');
--> nextval:int8
--> 37
[b] SELECT nextval('ids');
--> nextval:int8
--> 38
[a] SELECT nextval('ids');
--> nextval:int8
--> 39
[b] SELECT nextval('ids');
--> nextval:int8
--> 40
[a] SELECT nextval('ids');
--> nextval:int8
--> 41
[b] SELECT nextval('ids');
--> nextval:int8
--> 42
[a] SELECT nextval('ids');
--> nextval:int8
--> 43
[b] SELECT nextval('ids');
--> nextval:int8
--> 44
[a] SELECT nextval('ids');
--> nextval:int8
--> 45
[b] SELECT nextval('ids');
--> nextval:int8
--> 46
[a] SELECT nextval('ids');
--> nextval:int8
--> 47
[b] SELECT nextval('ids');
--> nextval:int8
--> 48
[a] SELECT nextval('ids');
--> nextval:int8
--> 49
[b] SELECT nextval('ids');
--> nextval:int8
--> 50
[a] SELECT nextval('ids');
--> nextval:int8
--> 51
[b] SELECT nextval('ids');
--> nextval:int8
--> 52
[a] SELECT nextval('ids');
--> nextval:int8
--> 53
[b] SELECT nextval('ids');
--> nextval:int8
--> 54
[a] SELECT nextval('ids');
--> nextval:int8
--> 55
[b] SELECT nextval('ids');
--> nextval:int8
--> 56
[a] SELECT nextval('ids');
--> nextval:int8
--> 57
[b] SELECT nextval('ids');
--> nextval:int8
--> 58
[a] SELECT nextval('ids');
--> nextval:int8
--> 59
[b] SELECT nextval('ids');
--> nextval:int8
--> 60
[a] SELECT nextval('ids');
--> nextval:int8
--> 61
[b] SELECT nextval('ids');
--> nextval:int8
--> 62
[a] SELECT nextval('ids');
--> nextval:int8
--> 63
[b] SELECT nextval('ids');
--> nextval:int8
--> 64
[a] SELECT nextval('ids');
--> nextval:int8
--> 65
[b] SELECT nextval('ids');
--> nextval:int8
--> 66
[a] SELECT nextval('ids');
--> nextval:int8
--> 67
[b] SELECT nextval('ids');
--> nextval:int8
--> 68
[a] SELECT nextval('ids');
--> nextval:int8
--> 69
[b] SELECT nextval('ids');
--> nextval:int8
--> 70
[a] SELECT nextval('ids');
--> nextval:int8
--> 71
[b] SELECT nextval('ids');
--> nextval:int8
--> 72
[a] SELECT nextval('ids');
--> nextval:int8
--> 73
[b] SELECT nextval('ids');
--> nextval:int8
--> 74
[a] SELECT nextval('ids');
--> nextval:int8
--> 75
[b] SELECT nextval('ids');
--> nextval:int8
--> 76
[a] SELECT nextval('ids');
--> nextval:int8
--> 77
[b] SELECT nextval('ids');
--> nextval:int8
--> 78
[a] SELECT nextval('ids');
--> nextval:int8
--> 79
[b] SELECT nextval('ids');
--> nextval:int8
--> 80
[a] SELECT nextval('ids');
--> nextval:int8
--> 81
[b] SELECT nextval('ids');
--> nextval:int8
--> 82
[a] SELECT nextval('ids');
--> nextval:int8
--> 83
[b] SELECT nextval('ids');
--> nextval:int8
--> 84
[a] SELECT nextval('ids');
--> nextval:int8
--> 85
[b] SELECT nextval('ids');
--> nextval:int8
--> 86
[a] SELECT nextval('ids');
--> nextval:int8
--> 87
[b] SELECT nextval('ids');
--> nextval:int8
--> 88
[a] SELECT nextval('ids');
--> nextval:int8
--> 89
[b] SELECT nextval('ids');
--> nextval:int8
--> 90
[a] SELECT nextval('ids');
--> nextval:int8
--> 91
[b] SELECT nextval('ids');
--> nextval:int8
--> 92
[a] SELECT nextval('ids');
--> nextval:int8
--> 93
[b] SELECT nextval('ids');
--> nextval:int8
--> 94
[a] SELECT nextval('ids');
--> nextval:int8
--> 95
[b] SELECT nextval('ids');
--> nextval:int8
--> 96
[a] SELECT nextval('ids');
--> nextval:int8
--> 97
[b] SELECT nextval('ids');
--> nextval:int8
--> 98
[a] SELECT nextval('ids');
--> nextval:int8
--> 99
[b] SELECT nextval('ids');
--> nextval:int8
--> 100
[a] SELECT nextval('ids');
--> nextval:int8
--> 101
[b] SELECT nextval('ids');
--> nextval:int8
--> 102
[a] SELECT nextval('ids');
--> nextval:int8
--> 103
[b] SELECT nextval('ids');
--> nextval:int8
--> 104
[a] SELECT nextval('ids');
--> nextval:int8
--> 105
[b] SELECT nextval('ids');
--> nextval:int8
--> 106
[a] SELECT nextval('ids');
--> nextval:int8
--> 107
[b] SELECT nextval('ids');
--> nextval:int8
--> 108
[a] SELECT nextval('ids');
--> nextval:int8
--> 109
[b] SELECT nextval('ids');
--> nextval:int8
--> 110
[a] SELECT nextval('ids');
--> nextval:int8
--> 111
[b] SELECT nextval('ids');
--> nextval:int8
--> 112
[a] SELECT nextval('ids');
--> nextval:int8
--> 113
[b] SELECT nextval('ids');
--> nextval:int8
--> 114
[a] SELECT nextval('ids');
--> nextval:int8
--> 115
[b] SELECT nextval('ids');
--> nextval:int8
--> 116
[a] SELECT nextval('ids');
--> nextval:int8
--> 117
[b] SELECT nextval('ids');
--> nextval:int8
--> 118
[a] SELECT nextval('ids');
--> nextval:int8
--> 119
[b] SELECT nextval('ids');
--> nextval:int8
--> 120
[a] SELECT nextval('ids');
--> nextval:int8
--> 121
[b] SELECT nextval('ids');
--> nextval:int8
--> 122
[a] SELECT nextval('ids');
--> nextval:int8
--> 123
[b] SELECT nextval('ids');
--> nextval:int8
--> 124
[a] SELECT nextval('ids');
--> nextval:int8
--> 125
[b] SELECT nextval('ids');
--> nextval:int8
--> 126
[a] SELECT nextval('ids');
--> nextval:int8
--> 127
[b] SELECT nextval('ids');
--> nextval:int8
--> 128
[a] SELECT nextval('ids');
--> nextval:int8
--> 129
[b] SELECT nextval('ids');
--> nextval:int8
--> 130
[a] SELECT nextval('ids');
--> nextval:int8
--> 131
[b] SELECT nextval('ids');
--> nextval:int8
--> 132
[a] SELECT nextval('ids');
--> nextval:int8
--> 133
[b] SELECT nextval('ids');
--> nextval:int8
--> 134
[a] SELECT nextval('ids');
--> nextval:int8
--> 135
[b] SELECT nextval('ids');
--> nextval:int8
--> 136
[a] SELECT nextval('ids');
--> nextval:int8
--> 137
[b] SELECT nextval('ids');
--> nextval:int8
--> 138
[a] SELECT nextval('ids');
--> nextval:int8
--> 139
[b] SELECT nextval('ids');
--> nextval:int8
--> 140
[a] SELECT nextval('ids');
--> nextval:int8
--> 141
[b] SELECT nextval('ids');
--> nextval:int8
--> 142
[a] SELECT nextval('ids');
--> nextval:int8
--> 143
[b] SELECT nextval('ids');
--> nextval:int8
--> 144
[a] SELECT nextval('ids');
--> nextval:int8
--> 145
[b] SELECT nextval('ids');
--> nextval:int8
--> 146
[a] SELECT nextval('ids');
--> nextval:int8
--> 147
[b] SELECT nextval('ids');
--> nextval:int8
--> 148
[a] SELECT nextval('ids');
--> nextval:int8
--> 149
[b] SELECT nextval('ids');
--> nextval:int8
--> 150
[a] SELECT nextval('ids');
--> nextval:int8
--> 151
[b] SELECT nextval('ids');
--> nextval:int8
--> 152
[a] SELECT nextval('ids');
--> nextval:int8
--> 153
[b] SELECT nextval('ids');
--> nextval:int8
--> 154
[a] SELECT nextval('ids');
--> nextval:int8
--> 155
[b] SELECT nextval('ids');
--> nextval:int8
--> 156
[a] SELECT nextval('ids');
--> nextval:int8
--> 157
[b] SELECT nextval('ids');
--> nextval:int8
--> 158
[a] SELECT nextval('ids');
--> nextval:int8
--> 159
[b] SELECT nextval('ids');
--> nextval:int8
--> 160
[a] SELECT nextval('ids');
--> nextval:int8
--> 161
[b] SELECT nextval('ids');
--> nextval:int8
--> 162
[a] SELECT nextval('ids');
--> nextval:int8
--> 163
[b] SELECT nextval('ids');
--> nextval:int8
--> 164
[a] SELECT nextval('ids');
--> nextval:int8
--> 165
[b] SELECT nextval('ids');
--> nextval:int8
--> 166
[a] SELECT nextval('ids');
--> nextval:int8
--> 167
[b] SELECT nextval('ids');
--> nextval:int8
--> 168
[a] SELECT nextval('ids');
--> nextval:int8
--> 169
[b] SELECT nextval('ids');
--> nextval:int8
--> 170
[a] SELECT nextval('ids');
--> nextval:int8
--> 171
[b] SELECT nextval('ids');
--> nextval:int8
--> 172
[a] SELECT nextval('ids');
--> nextval:int8
--> 173
[b] SELECT nextval('ids');
--> nextval:int8
--> 174
[a] SELECT nextval('ids');
--> nextval:int8
--> 175
[b] SELECT nextval('ids');
--> nextval:int8
--> 176
[a] SELECT nextval('ids');
--> nextval:int8
--> 177
[b] SELECT nextval('ids');
--> nextval:int8
--> 178
[a] SELECT nextval('ids');
--> nextval:int8
--> 179
[b] SELECT nextval('ids');
--> nextval:int8
--> 180
[a] SELECT nextval('ids');
--> nextval:int8
--> 181
[b] SELECT nextval('ids');
--> nextval:int8
--> 182
[a] SELECT nextval('ids');
--> nextval:int8
--> 183
[b] SELECT nextval('ids');
--> nextval:int8
--> 184
[a] SELECT nextval('ids');
--> nextval:int8
--> 185
[b] SELECT nextval('ids');
--> nextval:int8
--> 186
[a] SELECT nextval('ids');
--> nextval:int8
--> 187
[b] SELECT nextval('ids');
--> nextval:int8
--> 188
[a] SELECT nextval('ids');
--> nextval:int8
--> 189
[b] SELECT nextval('ids');
--> nextval:int8
--> 190
[a] SELECT nextval('ids');
--> nextval:int8
--> 191
[b] SELECT nextval('ids');
--> nextval:int8
--> 192
[a] SELECT nextval('ids');
--> nextval:int8
--> 193
[b] SELECT nextval('ids');
--> nextval:int8
--> 194
[a] SELECT nextval('ids');
--> nextval:int8
--> 195
[b] SELECT nextval('ids');
--> nextval:int8
--> 196
[a] SELECT nextval('ids');
--> nextval:int8
--> 197
[b] SELECT nextval('ids');
--> nextval:int8
--> 198
[a] SELECT nextval('ids');
--> nextval:int8
--> 199
[b] SELECT nextval('ids');
--> nextval:int8
--> 200

=== a_session_can_lock_a_number_that_it_has_just_drawn
-- Fixed (S2): taking a session's advisory lock on a fresh id runs the statement 1,025 times, and then fails with "too many advisory locks".
CREATE TABLE workers (id serial PRIMARY KEY);
--> CREATE TABLE
CREATE FUNCTION register() RETURNS int LANGUAGE plpgsql AS $$
        DECLARE mine int;
        BEGIN INSERT INTO workers DEFAULT VALUES RETURNING id INTO mine; PERFORM pg_advisory_lock(mine); RETURN mine; END $$;
--> CREATE FUNCTION
SELECT register();
--> register:int4
--> 1

=== a_statement_that_is_run_again_does_not_set_its_sequence_back
-- Fixed (S2): a statement or a script that is silently run again repeats its setval, which rewinds the sequence, so nextval gives a number twice.
[b] \connect
[c] \connect
[a] CREATE SEQUENCE invoices;
--> CREATE SEQUENCE
[a] CREATE TABLE years (id int PRIMARY KEY, year int);
--> CREATE TABLE
[a] INSERT INTO years VALUES (1, 2026);
--> INSERT 0 1
[b] BEGIN;
--> BEGIN
[b] UPDATE years SET year = 2027;
--> UPDATE 1
[a] DO $$ BEGIN PERFORM setval('invoices', 1000); UPDATE years SET year = 2028 WHERE id = 1; END $$;
--> waits
[c] SELECT nextval('invoices');
--> nextval:int8
--> 1001
[b] COMMIT;
--> COMMIT
[a] ...
--> DO
[c] SELECT nextval('invoices');
--> nextval:int8
--> 1002

=== a_statement_that_is_run_again_sees_the_same_currval
-- Fixed (S2): a statement that is silently run again takes currval and lastval from its own discarded run, and so stores a reference to the wrong row.
[b] \connect
[a] CREATE TABLE seats (id int PRIMARY KEY, note text);
--> CREATE TABLE
[a] INSERT INTO seats VALUES (1, '');
--> INSERT 0 1
[a] CREATE TABLE orders (id serial PRIMARY KEY);
--> CREATE TABLE
[a] CREATE TABLE lines (id serial PRIMARY KEY, order_id bigint, seat int REFERENCES seats);
--> CREATE TABLE
[a] SELECT setval('lines_id_seq', 500);
--> setval:int8
--> 500
[a] CREATE FUNCTION add_line() RETURNS bigint LANGUAGE plpgsql AS $$
        DECLARE latest bigint := lastval();
        BEGIN PERFORM FROM seats WHERE id = 1 FOR UPDATE; INSERT INTO lines (order_id, seat) VALUES (latest, 1); RETURN latest; END $$;
--> CREATE FUNCTION
[b] BEGIN;
--> BEGIN
[b] SELECT * FROM seats FOR UPDATE;
--> id:int4 | note:text
--> 1 |
[b] UPDATE seats SET note = 'b';
--> UPDATE 1
[a] INSERT INTO orders DEFAULT VALUES RETURNING id;
--> id:int4
--> 1
[a] INSERT INTO lines (order_id, seat) SELECT latest, 1 FROM lastval() AS latest RETURNING order_id;
--> waits
[b] COMMIT;
--> COMMIT
[a] ...
--> order_id:int8
--> 1
[a] INSERT INTO orders DEFAULT VALUES RETURNING id;
--> id:int4
--> 2
[a] SELECT add_line();
--> add_line:int8
--> 2

=== nextval_waits_for_a_restart_of_its_sequence
-- Fixed (S1): Around ALTER SEQUENCE … RESTART, nextval gives the same number twice, so two committed invoices get one number.
[clerk] \connect
[admin] CREATE TABLE invoices (number serial);
--> CREATE TABLE
[admin] CREATE TABLE notes (id int);
--> CREATE TABLE
[admin] INSERT INTO invoices DEFAULT VALUES;
--> INSERT 0 1
[admin] INSERT INTO invoices DEFAULT VALUES;
--> INSERT 0 1
[clerk] BEGIN;
--> BEGIN
[clerk] SELECT count(*) FROM notes;
--> count:int8
--> 0
[admin] ALTER SEQUENCE invoices_number_seq RESTART WITH 3;
--> ALTER SEQUENCE
[clerk] INSERT INTO invoices DEFAULT VALUES;
--> INSERT 0 1
[clerk] COMMIT;
--> COMMIT
[admin] INSERT INTO invoices DEFAULT VALUES;
--> INSERT 0 1
[admin] SELECT number FROM invoices GROUP BY 1 HAVING count(*) > 1;
--> number:int4
[admin] TRUNCATE invoices RESTART IDENTITY;
--> TRUNCATE TABLE
[admin] INSERT INTO invoices DEFAULT VALUES;
--> INSERT 0 1
[admin] INSERT INTO invoices DEFAULT VALUES;
--> INSERT 0 1
[admin] BEGIN;
--> BEGIN
[admin] ALTER SEQUENCE invoices_number_seq RESTART WITH 3;
--> ALTER SEQUENCE
[clerk] INSERT INTO invoices DEFAULT VALUES;
--> waits
[admin] COMMIT;
--> COMMIT
[clerk] ...
--> INSERT 0 1
[admin] INSERT INTO invoices DEFAULT VALUES;
--> INSERT 0 1
[admin] SELECT number FROM invoices GROUP BY 1 HAVING count(*) > 1;
--> number:int4

=== a_failing_constant_draws_no_number_and_temporary_sequences_are_private
-- Fixed (S5): an INSERT that fails on a constant in RETURNING uses up a number, and `pg_sequences` lists other sessions' temporary sequences.
[b] \connect
[a] CREATE TABLE seats (id serial, n int);
--> CREATE TABLE
[a] CREATE SEQUENCE tickets;
--> CREATE SEQUENCE
[a] SELECT nextval('tickets');
--> nextval:int8
--> 1
[b] CREATE TEMP SEQUENCE own;
--> CREATE SEQUENCE
[a] INSERT INTO seats (n) VALUES (1) RETURNING 1 / 0;
--> ERROR 22012
[a] SELECT is_called FROM seats_id_seq;
--> is_called:bool
--> f
[a] SELECT count(*) FROM pg_sequences WHERE sequencename = 'own';
--> count:int8
--> 0

=== a_slow_sequence_counts_on_beside_changes_of_schema
-- Fixed (S5): a sequence that is used slowly skips a number when any database's schema changes just before an INSERT.
[other] \connect
[one] CREATE TABLE failed (id serial, name text NOT NULL);
--> CREATE TABLE
[one] INSERT INTO failed (name) VALUES ('a');
--> INSERT 0 1
[one] INSERT INTO failed (name) VALUES (nullif('a', 'a'));
--> ERROR 23502
[one] INSERT INTO failed (name) VALUES ('a');
--> INSERT 0 1
[one] INSERT INTO failed (name) VALUES (nullif('a', 'a'));
--> ERROR 23502
[one] INSERT INTO failed (name) VALUES ('a');
--> INSERT 0 1
[one] INSERT INTO failed (name) VALUES (nullif('a', 'a'));
--> ERROR 23502
[one] SELECT array_agg(id ORDER BY id) FROM failed;
--> array_agg:int4[]
--> {1,3,5}
[one] SELECT nextval('failed_id_seq');
--> nextval:int8
--> 7
[one] CREATE TABLE fans (id serial);
--> CREATE TABLE
[other] CREATE TABLE unrelated0 ();
--> CREATE TABLE
[one] INSERT INTO fans DEFAULT VALUES;
--> INSERT 0 1
[other] CREATE TABLE unrelated1 ();
--> CREATE TABLE
[one] INSERT INTO fans DEFAULT VALUES;
--> INSERT 0 1
[other] CREATE TABLE unrelated2 ();
--> CREATE TABLE
[one] INSERT INTO fans DEFAULT VALUES;
--> INSERT 0 1
[other] CREATE TABLE unrelated3 ();
--> CREATE TABLE
[one] INSERT INTO fans DEFAULT VALUES;
--> INSERT 0 1
[other] CREATE TABLE unrelated4 ();
--> CREATE TABLE
[one] INSERT INTO fans DEFAULT VALUES;
--> INSERT 0 1
[other] CREATE TABLE unrelated5 ();
--> CREATE TABLE
[one] INSERT INTO fans DEFAULT VALUES;
--> INSERT 0 1
[other] CREATE TABLE unrelated6 ();
--> CREATE TABLE
[one] INSERT INTO fans DEFAULT VALUES;
--> INSERT 0 1
[other] CREATE TABLE unrelated7 ();
--> CREATE TABLE
[one] INSERT INTO fans DEFAULT VALUES;
--> INSERT 0 1
[other] CREATE TABLE unrelated8 ();
--> CREATE TABLE
[one] INSERT INTO fans DEFAULT VALUES;
--> INSERT 0 1
[other] CREATE TABLE unrelated9 ();
--> CREATE TABLE
[one] INSERT INTO fans DEFAULT VALUES;
--> INSERT 0 1
[other] CREATE TABLE unrelated10 ();
--> CREATE TABLE
[one] INSERT INTO fans DEFAULT VALUES;
--> INSERT 0 1
[other] CREATE TABLE unrelated11 ();
--> CREATE TABLE
[one] INSERT INTO fans DEFAULT VALUES;
--> INSERT 0 1
[one] SELECT array_agg(id ORDER BY id) FROM fans;
--> array_agg:int4[]
--> {1,2,3,4,5,6,7,8,9,10,11,12}

=== an_insert_whose_constant_fails_draws_no_number
-- Fixed (S5): an INSERT that fails on a constant has drawn from its sequences, which in PostgreSQL it has not.
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
--> CREATE DOMAIN
DROP TABLE IF EXISTS t;
--> DROP TABLE
CREATE TABLE t (id serial PRIMARY KEY, small int2, code varchar(3), amount positive);
--> CREATE TABLE
INSERT INTO t (small) VALUES (40000);
--> ERROR 22003
SELECT nextval('t_id_seq');
--> nextval:int8
--> 1
DROP TABLE IF EXISTS t;
--> DROP TABLE
CREATE TABLE t (id serial PRIMARY KEY, small int2, code varchar(3), amount positive);
--> CREATE TABLE
INSERT INTO t (code) VALUES ('long');
--> ERROR 22001
SELECT nextval('t_id_seq');
--> nextval:int8
--> 1
DROP TABLE IF EXISTS t;
--> DROP TABLE
CREATE TABLE t (id serial PRIMARY KEY, small int2, code varchar(3), amount positive);
--> CREATE TABLE
INSERT INTO t (small) VALUES (1), (2), (1 / 0);
--> ERROR 22012
SELECT nextval('t_id_seq');
--> nextval:int8
--> 1
DROP TABLE IF EXISTS t;
--> DROP TABLE
CREATE TABLE t (id serial PRIMARY KEY, small int2, code varchar(3), amount positive);
--> CREATE TABLE
INSERT INTO t (small) VALUES (40000) ON CONFLICT DO NOTHING;
--> ERROR 22003
SELECT nextval('t_id_seq');
--> nextval:int8
--> 1
DROP TABLE IF EXISTS t;
--> DROP TABLE
CREATE TABLE t (id serial PRIMARY KEY, small int2, code varchar(3), amount positive);
--> CREATE TABLE
INSERT INTO t VALUES (DEFAULT, 1), (DEFAULT, 40000);
--> ERROR 22003
SELECT nextval('t_id_seq');
--> nextval:int8
--> 1
DROP TABLE IF EXISTS t;
--> DROP TABLE
CREATE TABLE t (id serial PRIMARY KEY, small int2, code varchar(3), amount positive);
--> CREATE TABLE
INSERT INTO t (small) VALUES (CASE WHEN random() > 2 THEN 40000 END);
--> INSERT 0 1
SELECT nextval('t_id_seq');
--> nextval:int8
--> 2
DROP TABLE IF EXISTS t;
--> DROP TABLE
CREATE TABLE t (id serial PRIMARY KEY, small int2, code varchar(3), amount positive);
--> CREATE TABLE
INSERT INTO t (amount) VALUES (0);
--> ERROR 23514
SELECT nextval('t_id_seq');
--> nextval:int8
--> 2

=== pg_sequences_waits_for_no_open_change
-- Fixed (S5): a plain query never waits for a lock, so `pg_sequences` must show at once what has been committed.
[b] \connect
[a] CREATE SEQUENCE tickets;
--> CREATE SEQUENCE
[a] SELECT nextval('tickets');
--> nextval:int8
--> 1
[a] SET lock_timeout = 300;
--> SET
[b] BEGIN;
--> BEGIN
[b] ALTER SEQUENCE tickets RESTART 50;
--> ALTER SEQUENCE
[b] SELECT nextval('tickets');
--> nextval:int8
--> 50
[a] SELECT last_value FROM pg_sequences WHERE sequencename = 'tickets';
--> last_value:int8
--> 1
--[postgres]> ERROR 55P03
[b] SELECT last_value FROM pg_sequences WHERE sequencename = 'tickets';
--> last_value:int8
--> 50
[b] COMMIT;
--> COMMIT
[a] SELECT last_value FROM pg_sequences WHERE sequencename = 'tickets';
--> last_value:int8
--> 50
[b] BEGIN;
--> BEGIN
[b] ALTER SEQUENCE tickets RESTART 90;
--> ALTER SEQUENCE
[b] SELECT nextval('tickets');
--> nextval:int8
--> 90
[a] SELECT last_value FROM pg_sequences WHERE sequencename = 'tickets';
--> last_value:int8
--> 50
--[postgres]> ERROR 55P03
[b] ROLLBACK;
--> ROLLBACK
[a] SELECT last_value FROM pg_sequences WHERE sequencename = 'tickets';
--> last_value:int8
--> 50

=== the_catalogs_describe_sequences_and_indexes_as_postgresqls_do
-- Fixed (S2): the catalogs give no limits for an identity column, list its sequence, lack `pg_sequences.last_value`, misname indexes, and show discarded tables.
\except ordinary: a superuser takes on the roles that it is about
CREATE TABLE fans (id int GENERATED ALWAYS AS IDENTITY (START 5 INCREMENT 2 MAXVALUE 99 CYCLE), n serial, a text, b text);
--> CREATE TABLE
CREATE SEQUENCE spare OWNED BY fans.id;
--> CREATE SEQUENCE
INSERT INTO fans DEFAULT VALUES;
--> INSERT 0 1
INSERT INTO fans DEFAULT VALUES;
--> INSERT 0 1
CREATE INDEX ON fans (lower(a), lower(b), (a || b), (b || a));
--> CREATE INDEX
CREATE ROLE stranger;
--> CREATE ROLE
SELECT array_agg(concat_ws(' ', identity_start, identity_increment, identity_minimum, identity_maximum, identity_cycle) ORDER BY column_name) FROM information_schema.columns WHERE table_name = 'fans' AND column_name IN ('id', 'n');
--> array_agg:text[]
--> {"5 2 1 99 YES",NO}
SELECT array_agg(sequence_name::text ORDER BY sequence_name) FROM information_schema.sequences;
--> array_agg:text[]
--> {fans_n_seq,spare}
SELECT array_agg(last_value ORDER BY sequencename) FROM pg_sequences;
--> array_agg:int8[]
--> {7,2,NULL}
BEGIN; CREATE SEQUENCE unborn; SELECT nextval('unborn'); ALTER SEQUENCE fans_n_seq RESTART; SELECT array_agg(last_value ORDER BY sequencename) FROM pg_sequences;
--> BEGIN
--> CREATE SEQUENCE
--> nextval:int8
--> 1
--> ALTER SEQUENCE
--> array_agg:int8[]
--> {7,NULL,NULL,1}
ROLLBACK;
--> ROLLBACK
SET ROLE stranger; SELECT array_agg(last_value ORDER BY sequencename) FROM pg_sequences;
--> SET
--> array_agg:int8[]
--> {NULL,NULL,NULL}
RESET ROLE;
--> RESET
ALTER SEQUENCE fans_id_seq OWNED BY NONE;
--> ERROR 0A000
ALTER SEQUENCE spare OWNED BY NONE;
--> ALTER SEQUENCE
SELECT indexname FROM pg_indexes WHERE tablename = 'fans';
--> indexname:name
--> fans_lower_lower1_expr_expr1_idx
SELECT array_agg(attname::text ORDER BY attnum) FROM pg_attribute JOIN pg_index ON indexrelid = attrelid WHERE indrelid = 'fans'::regclass;
--> array_agg:text[]
--> {lower,lower1,expr,expr1}
CREATE VIEW v AS TABLE fans; SELECT is_trigger_updatable FROM information_schema.views WHERE table_name = 'v';
--> CREATE VIEW
--> is_trigger_updatable:varchar
--> NO
CREATE TEMP TABLE brief (id serial PRIMARY KEY);
--> CREATE TABLE
BEGIN; DISCARD TEMP; SELECT count(*) FROM pg_class WHERE relname LIKE 'brief%';
--> BEGIN
--> DISCARD TEMP
--> count:int8
--> 0
ROLLBACK; SELECT count(*) FROM pg_class WHERE relname LIKE 'brief%';
--> ROLLBACK
--> count:int8
--> 3
DISCARD ALL;
--> DISCARD ALL
SELECT count(*) FROM pg_tables WHERE tablename = 'brief';
--> count:int8
--> 0

=== unlogged_tables_and_sequences_are_shown_as_in_postgresql
-- Fixed (S5): `pg_publication_tables` lists unlogged tables under `FOR ALL TABLES`, dropping one from a publication that lacks it gives 22023 for 42704, and `OWNED BY NONE` makes an unlogged table's sequence show as logged.
\except ordinary: it needs a superuser
CREATE TABLE loud (id int PRIMARY KEY);
--> CREATE TABLE
CREATE UNLOGGED TABLE quiet (id serial PRIMARY KEY);
--> CREATE TABLE
CREATE PUBLICATION everything FOR ALL TABLES;
--> CREATE PUBLICATION
CREATE PUBLICATION news FOR TABLE loud;
--> CREATE PUBLICATION
ALTER SEQUENCE quiet_id_seq OWNED BY NONE;
--> ALTER SEQUENCE
SELECT tablename::text FROM pg_publication_tables WHERE pubname = 'everything' ORDER BY 1;
--> tablename:text
--> loud
ALTER PUBLICATION news DROP TABLE quiet;
--> ERROR 42704
SELECT relpersistence::text FROM pg_class WHERE relname = 'quiet_id_seq';
--> relpersistence:text
--> u

=== an_identity_column_cannot_have_a_domain
-- Fixed (S5): An identity column can be given a domain for its type, where PostgreSQL gives 22023.
CREATE DOMAIN number AS bigint;
--> CREATE DOMAIN
CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY, n number NOT NULL, s serial);
--> CREATE TABLE
ALTER TABLE t ALTER id TYPE number;
--> ERROR 22023
ALTER TABLE t ALTER n ADD GENERATED ALWAYS AS IDENTITY;
--> ERROR 22023
ALTER TABLE t ADD m number GENERATED BY DEFAULT AS IDENTITY;
--> ERROR 22023
CREATE TABLE u (id number GENERATED ALWAYS AS IDENTITY);
--> ERROR 22023
ALTER TABLE t ALTER s TYPE number;
--> ALTER TABLE
ALTER TABLE t ALTER id TYPE bigint;
--> ALTER TABLE
ALTER TABLE t ALTER id DROP IDENTITY;
--> ALTER TABLE
ALTER TABLE t ALTER id TYPE number;
--> ALTER TABLE

=== a_widened_identity_column_widens_its_sequence
-- Fixed (S2): `ALTER COLUMN id TYPE bigint` leaves an identity's sequence an integer, so inserts stop at 2,147,483,647. A `RESTART` beside it is ignored in silence.
CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY (START 2147483647) PRIMARY KEY);
--> CREATE TABLE
INSERT INTO orders DEFAULT VALUES;
--> INSERT 0 1
ALTER TABLE orders ALTER id TYPE bigint;
--> ALTER TABLE
CREATE TABLE bills (id int GENERATED ALWAYS AS IDENTITY);
--> CREATE TABLE
ALTER TABLE bills ALTER id TYPE bigint, ALTER id RESTART 300;
--> ALTER TABLE
CREATE TABLE notes (id int GENERATED ALWAYS AS IDENTITY (START 2147483647), n int);
--> CREATE TABLE
INSERT INTO notes DEFAULT VALUES;
--> INSERT 0 1
ALTER TABLE notes ALTER n TYPE bigint, ALTER id TYPE bigint;
--> ALTER TABLE
INSERT INTO orders DEFAULT VALUES RETURNING id;
--> id:int8
--> 2147483648
INSERT INTO notes DEFAULT VALUES RETURNING id;
--> id:int8
--> 2147483648
INSERT INTO bills DEFAULT VALUES RETURNING id;
--> id:int8
--> 300

=== a_retry_that_sets_its_sequence_further_on_succeeds
-- Fixed (S5): a query with `setval(…, max(id))` gets 40001 for a conflict, although its retry sets the sequence forward, past every number that was drawn.
[rival] \connect
[a] CREATE TABLE orders (id serial PRIMARY KEY);
--> CREATE TABLE
[a] INSERT INTO orders DEFAULT VALUES;
--> INSERT 0 1
[a] SELECT nextval('orders_id_seq');
--> nextval:int8
--> 2
[a] CREATE TABLE loads (id int PRIMARY KEY, state text);
--> CREATE TABLE
[a] INSERT INTO loads VALUES (1, 'new');
--> INSERT 0 1
[rival] BEGIN;
--> BEGIN
[rival] UPDATE loads SET state = 'loaded';
--> UPDATE 1
[rival] INSERT INTO orders VALUES (50);
--> INSERT 0 1
[a] SELECT setval('orders_id_seq', max(id)) FROM orders; UPDATE loads SET state = 'done';
--> waits
[rival] COMMIT;
--> COMMIT
[a] ...
--> setval:int8
--> 50
--> UPDATE 1
--[rc-postgresql]> setval:int8
--[rc-postgresql]> 1
--[rc-postgresql]> UPDATE 1

=== a_rolled_back_widening_of_an_identity_undoes_its_setval
-- Fixed (S2): a migration that widens an identity column, calls `setval` and is rolled back leaves the sequence set back, so ids that are in use are given again.
DROP TABLE IF EXISTS events;
--> DROP TABLE
CREATE TABLE events (id int GENERATED ALWAYS AS IDENTITY, kind int);
--> CREATE TABLE
INSERT INTO events (kind) SELECT generate_series(1, 10);
--> INSERT 0 10
BEGIN;
--> BEGIN
ALTER SEQUENCE events_id_seq AS bigint;
--> ALTER SEQUENCE
DELETE FROM events;
--> DELETE 10
SELECT setval('events_id_seq', 1, false);
--> setval:int8
--> 1
ROLLBACK;
--> ROLLBACK
INSERT INTO events DEFAULT VALUES RETURNING id > 10;
--> ?column?:bool
--> t
DROP TABLE IF EXISTS events;
--> DROP TABLE
CREATE TABLE events (id int GENERATED ALWAYS AS IDENTITY, kind int);
--> CREATE TABLE
INSERT INTO events (kind) SELECT generate_series(1, 10);
--> INSERT 0 10
BEGIN;
--> BEGIN
ALTER TABLE events ALTER id TYPE bigint;
--> ALTER TABLE
DELETE FROM events;
--> DELETE 10
SELECT setval('events_id_seq', 1, false);
--> setval:int8
--> 1
ROLLBACK;
--> ROLLBACK
INSERT INTO events DEFAULT VALUES RETURNING id > 10;
--> ?column?:bool
--> t

=== a_sequences_new_limits_must_hold_its_position
-- Fixed (S2): ALTER SEQUENCE accepts limits that leave out the sequence's position. It then repeats its numbers if it has CYCLE, and otherwise every `nextval` fails.
DROP SEQUENCE IF EXISTS numbers;
--> DROP SEQUENCE
CREATE SEQUENCE numbers;
--> CREATE SEQUENCE
SELECT setval('numbers', 50000);
--> setval:int8
--> 50000
ALTER SEQUENCE numbers MAXVALUE 9999 CYCLE;
--> ERROR 22023
SELECT nextval('numbers');
--> nextval:int8
--> 50001
DROP SEQUENCE IF EXISTS numbers;
--> DROP SEQUENCE
CREATE SEQUENCE numbers;
--> CREATE SEQUENCE
SELECT setval('numbers', 50000);
--> setval:int8
--> 50000
ALTER SEQUENCE numbers MINVALUE 100000 START 100000;
--> ERROR 22023
SELECT nextval('numbers');
--> nextval:int8
--> 50001
DROP SEQUENCE IF EXISTS numbers;
--> DROP SEQUENCE
CREATE SEQUENCE numbers;
--> CREATE SEQUENCE
SELECT setval('numbers', 50000);
--> setval:int8
--> 50000
ALTER SEQUENCE numbers AS smallint;
--> ERROR 22023
SELECT nextval('numbers');
--> nextval:int8
--> 50001

=== lastval_is_of_the_sequence_that_nextval_used_last
-- Fixed (S2): after `setval` of another sequence, `lastval()` gives that sequence's value and not the id that was just drawn, so a line is filed under the wrong order.
[fresh] \connect
[client] CREATE SEQUENCE receipts;
--> CREATE SEQUENCE
[client] CREATE TABLE orders (id serial PRIMARY KEY, receipt int);
--> CREATE TABLE
[client] CREATE TABLE lines (of_order int REFERENCES orders);
--> CREATE TABLE
[client] INSERT INTO orders (receipt) SELECT 1 FROM generate_series(1, 10);
--> INSERT 0 10
[client] CREATE FUNCTION keep_up() RETURNS trigger LANGUAGE plpgsql AS $$
                   BEGIN PERFORM setval('receipts', NEW.receipt); RETURN NULL; END $$;
--> CREATE FUNCTION
[client] CREATE TRIGGER keep_up AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION keep_up();
--> CREATE TRIGGER
[client] INSERT INTO orders (receipt) VALUES (7) RETURNING id;
--> id:int4
--> 11
[client] INSERT INTO lines VALUES (lastval()) RETURNING of_order;
--> of_order:int4
--> 11
[client] SELECT nextval('orders_id_seq');
--> nextval:int8
--> 12
[client] SELECT setval('receipts', 500);
--> setval:int8
--> 500
[fresh] SELECT setval('receipts', 500);
--> setval:int8
--> 500
[client] SELECT lastval();
--> lastval:int8
--> 12
[fresh] SELECT lastval();
--> ERROR 55000

=== another_sessions_temporary_sequence_cannot_be_used_by_its_oid
-- Fixed (S2): nextval and setval of its oid moved it.
CREATE TEMPORARY SEQUENCE own; SELECT nextval('own');
--> CREATE SEQUENCE
--> nextval:int8
--> 1
[b] SELECT nextval(oid::regclass) FROM pg_class WHERE relname = 'own';
--> ERROR 0A000
[b] SELECT setval(oid::regclass, 50) FROM pg_class WHERE relname = 'own';
--> ERROR 0A000
[b] SELECT count(*) FROM pg_sequences WHERE sequencename = 'own' AND last_value > 1;
--> count:int8
--> 0
SELECT nextval('own');
--> nextval:int8
--> 2

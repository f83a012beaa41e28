=== a_star_in_an_assigned_row_stands_for_its_columns
-- Fixed (S2): `SET (a, b) = ROW(v.*, 1)` stores the text of the whole row `v` in `a`, and `SET (a, b) = ROW(v.*)` is rejected.
CREATE TABLE t (id int PRIMARY KEY, a text, b int);
--> CREATE TABLE
INSERT INTO t VALUES (1, 'old', 0);
--> INSERT 0 1
UPDATE t SET (a, b) = ROW(v.*, 1) FROM (VALUES ('x')) v (c) RETURNING t.a || t.b;
--> ?column?:text
--> x1
UPDATE t SET (a, b) = ROW(v.*) FROM (VALUES ('y', 2)) v (c, d) RETURNING t.a || t.b;
--> ?column?:text
--> y2
UPDATE t SET (a, b) = ROW(v.*, 1) FROM (VALUES ('z', 3)) v (c, d) RETURNING t.a || t.b;
--> ERROR 42601
UPDATE t SET (a, b) = ((v).*, '4') FROM (VALUES ('z')) v (c) RETURNING t.a || t.b;
--> ?column?:text
--> z4
INSERT INTO t VALUES (1, 'new', 5) ON CONFLICT (id) DO UPDATE SET (id, a, b) = ROW(excluded.*) RETURNING t.a || t.b;
--> ?column?:text
--> new5

=== default_may_stand_beside_a_star_in_an_assigned_row
-- Fixed (S5): `SET (a, b) = ROW(v.*, DEFAULT)` fails with 42601. Name the columns of `v` instead.
CREATE TABLE seats (a int, b int DEFAULT 7);
--> CREATE TABLE
INSERT INTO seats VALUES (1, 1);
--> INSERT 0 1
UPDATE seats SET (a, b) = ROW(v.*, DEFAULT) FROM (VALUES (2)) v (n) RETURNING a, b;
--> a:int4 | b:int4
--> 2 | 7

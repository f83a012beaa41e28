=== a_superuser_loads_fixtures_with_foreign_keys_off
-- Fixed (S5): both ways were refused, so fixtures that list children first failed with 23503.
\except ordinary: only a superuser may turn foreign keys off
CREATE TABLE events (id int PRIMARY KEY); CREATE TABLE tickets (id int PRIMARY KEY, event int REFERENCES events ON DELETE CASCADE);
--> CREATE TABLE
--> CREATE TABLE
ALTER TABLE tickets DISABLE TRIGGER ALL;
--> ALTER TABLE
INSERT INTO tickets VALUES (1, 1), (2, 2);
--> INSERT 0 2
INSERT INTO events VALUES (1), (2), (3);
--> INSERT 0 3
-- The parent's side is still on.
DELETE FROM events WHERE id = 2;
--> DELETE 1
ALTER TABLE tickets ENABLE TRIGGER ALL; ALTER TABLE events DISABLE TRIGGER ALL;
--> ALTER TABLE
--> ALTER TABLE
INSERT INTO tickets VALUES (4, 4);
--> ERROR 23503
DELETE FROM events WHERE id = 1;
--> DELETE 1
ALTER TABLE events ENABLE TRIGGER ALL; SET session_replication_role = replica;
--> ALTER TABLE
--> SET
INSERT INTO tickets VALUES (5, 5), (3, 3);
--> INSERT 0 2
DELETE FROM events WHERE id = 3;
--> DELETE 1
[b] INSERT INTO tickets VALUES (6, 6);
--> ERROR 23503
RESET session_replication_role;
--> RESET
INSERT INTO tickets VALUES (7, 7);
--> ERROR 23503
SELECT * FROM tickets;
--> id:int4 | event:int4
--> 1 | 1
--> 3 | 3
--> 5 | 5

=== only_a_superuser_turns_foreign_keys_off
\except superuser: it may
CREATE TABLE events (id int PRIMARY KEY); CREATE TABLE tickets (id int PRIMARY KEY, event int REFERENCES events);
--> CREATE TABLE
--> CREATE TABLE
ALTER TABLE tickets DISABLE TRIGGER ALL;
--> ERROR 42501
SET session_replication_role = replica;
--> ERROR 42501

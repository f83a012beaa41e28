=== a_table_earlier_in_the_path_hides_one_of_information_schema
CREATE TABLE parameters (name text);
--> CREATE TABLE
INSERT INTO parameters VALUES ('own');
--> INSERT 0 1
SET search_path = public, information_schema;
--> SET
SELECT name FROM parameters;
--> name:text
--> own
SELECT 'parameters'::regclass = 'public.parameters'::regclass;
--> ?column?:bool
--> t
SET search_path = information_schema, public;
--> SET
SELECT 'parameters'::regclass = 'information_schema.parameters'::regclass;
--> ?column?:bool
--> t

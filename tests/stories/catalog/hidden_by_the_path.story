=== a_table_earlier_in_the_path_hides_one_of_information_schema
CREATE TABLE parameters (name text);
INSERT INTO parameters VALUES ('own');
SET search_path = public, information_schema;
SELECT name FROM parameters;
SELECT 'parameters'::regclass = 'public.parameters'::regclass;
SET search_path = information_schema, public;
SELECT 'parameters'::regclass = 'information_schema.parameters'::regclass;

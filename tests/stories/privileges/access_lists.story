=== access_lists
\except ordinary: its answers name the superuser
-- The catalog's access lists have the type aclitem[].
DROP ROLE IF EXISTS "Usher", "box ""office";
--> DROP ROLE
CREATE ROLE "Usher";
--> CREATE ROLE
CREATE ROLE "box ""office";
--> CREATE ROLE
CREATE TABLE seats (id int);
--> CREATE TABLE
ALTER TABLE seats OWNER TO "Usher";
--> ALTER TABLE
GRANT SELECT, UPDATE ON seats TO "box ""office";
--> GRANT
SELECT relacl, relacl[2], relacl::text[], array_to_string(relacl, ' ') FROM pg_class WHERE relname = 'seats';
--> relacl:aclitem[] | relacl:aclitem | relacl:text[] | array_to_string:text
--> {Usher=arwdDxt/Usher,"\"box \"\"office\"=rw/Usher"} | "box ""office"=rw/Usher | {Usher=arwdDxt/Usher,"\"box \"\"office\"=rw/Usher"} | Usher=arwdDxt/Usher "box ""office"=rw/Usher
--[postgres18]> relacl:aclitem[] | relacl:aclitem | relacl:text[] | array_to_string:text
--[postgres18]> {Usher=arwdDxtm/Usher,"\"box \"\"office\"=rw/Usher"} | "box ""office"=rw/Usher | {Usher=arwdDxtm/Usher,"\"box \"\"office\"=rw/Usher"} | Usher=arwdDxtm/Usher "box ""office"=rw/Usher
SELECT acldefault('r', relowner) FROM pg_class WHERE relname = 'seats';
--> acldefault:aclitem[]
--> {Usher=arwdDxt/Usher}
--[postgres18]> acldefault:aclitem[]
--[postgres18]> {Usher=arwdDxtm/Usher}
SELECT relacl @> 'Usher=wr/Usher'::aclitem, relacl @> 'Usher=w*/Usher'::aclitem, '"box ""office"=wr/"Usher"' = ANY (relacl) FROM pg_class WHERE relname = 'seats';
--> ?column?:bool | ?column?:bool | ?column?:bool
--> t | f | t
SELECT pg_get_userbyid(grantor), pg_get_userbyid(grantee), privilege_type, is_grantable FROM pg_class, aclexplode(relacl) WHERE relname = 'seats';
--> pg_get_userbyid:name | pg_get_userbyid:name | privilege_type:text | is_grantable:bool
--> Usher | Usher | DELETE | f
--> Usher | Usher | INSERT | f
--> Usher | Usher | REFERENCES | f
--> Usher | Usher | SELECT | f
--> Usher | Usher | TRIGGER | f
--> Usher | Usher | TRUNCATE | f
--> Usher | Usher | UPDATE | f
--> Usher | box "office | SELECT | f
--> Usher | box "office | UPDATE | f
--[postgres18]> pg_get_userbyid:name | pg_get_userbyid:name | privilege_type:text | is_grantable:bool
--[postgres18]> Usher | Usher | DELETE | f
--[postgres18]> Usher | Usher | INSERT | f
--[postgres18]> Usher | Usher | MAINTAIN | f
--[postgres18]> Usher | Usher | REFERENCES | f
--[postgres18]> Usher | Usher | SELECT | f
--[postgres18]> Usher | Usher | TRIGGER | f
--[postgres18]> Usher | Usher | TRUNCATE | f
--[postgres18]> Usher | Usher | UPDATE | f
--[postgres18]> Usher | box "office | SELECT | f
--[postgres18]> Usher | box "office | UPDATE | f
SELECT grantee, privilege_type, is_grantable FROM aclexplode('{=U*C/Usher}');
--> grantee:oid | privilege_type:text | is_grantable:bool
--> 0 | CREATE | f
--> 0 | USAGE | t
SELECT ' =wr*a/Usher '::aclitem, 'Usher=/Usher'::aclitem;
--> aclitem:aclitem | aclitem:aclitem
--> =ar*w/Usher | Usher=/Usher
SELECT 'nobody=r/Usher'::aclitem;
--> ERROR 42704
SELECT 'Usher=q/Usher'::aclitem;
--> ERROR 22P02
SELECT 'Usher=r/'::aclitem;
--> ERROR 22P02
SELECT '"Usher'::aclitem;
--> ERROR 22P02
SELECT aclexplode('{NULL}');
--> ERROR 22004
CREATE VIEW rights AS SELECT relacl, acldefault('r', relowner) FROM pg_class WHERE relname = 'seats';
--> CREATE VIEW
CREATE TABLE saved AS SELECT * FROM rights;
--> SELECT 1
SELECT * FROM saved UNION ALL SELECT * FROM rights;
--> relacl:aclitem[] | acldefault:aclitem[]
--> {Usher=arwdDxt/Usher,"\"box \"\"office\"=rw/Usher"} | {Usher=arwdDxt/Usher}
--> {Usher=arwdDxt/Usher,"\"box \"\"office\"=rw/Usher"} | {Usher=arwdDxt/Usher}
--[postgres18]> relacl:aclitem[] | acldefault:aclitem[]
--[postgres18]> {Usher=arwdDxtm/Usher,"\"box \"\"office\"=rw/Usher"} | {Usher=arwdDxtm/Usher}
--[postgres18]> {Usher=arwdDxtm/Usher,"\"box \"\"office\"=rw/Usher"} | {Usher=arwdDxtm/Usher}
DROP TABLE saved, seats;
--> DROP TABLE
DROP ROLE "Usher", "box ""office";
--> DROP ROLE

-- The catalog's empty "char" gets no padding.
SELECT concat('[', ''::"char"::char(3), ']'), concat('[', 'r'::"char"::char(3), ']'), concat('[', ''::char(3), ']'), ARRAY[''::"char"]::char(2)[];
--> concat:text | concat:text | concat:text | array:bpchar[]
--> [] | [r  ] | [   ] | {""}

=== own_letters
\except postgres: it is about what differs from PostgreSQL
-- PostgreSQL has a zero byte here, which no string of ours can hold.
SELECT c::char(3) || 'x' FROM unnest('{"",r}'::"char"[]) c;
--> ERROR 0A000

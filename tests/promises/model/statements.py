"""The tables, and the SQL of each operation.

All model tables have one shape. A row k belongs to group k // 8. `w` names the statement that last wrote it, `prev` the one before,
`n` is a counter, and `at` is a stamp that names the last delta. Rows with k % 8 >= 4 come and go. A statement's name is 16 * its transaction + its place.
"""

import re

TABLES = ["bare", "indexed", "parted", "guarded", "shifting", "cold", "wide", "nokey", "fired"]
DATABASES, GROUPS, START = ["si", "rc"], 200, 20


def is_hidden(table, k):
    return table == "guarded" and k % 8 == 3


def schema():
    shape = "k int, g int NOT NULL, p int NOT NULL, w bigint NOT NULL, prev bigint, n int NOT NULL CHECK (n >= 0), at timestamp, tags int[], pad text"
    for table in TABLES:
        if table == "parted":
            yield f"CREATE TABLE parted ({shape}, PRIMARY KEY (k, p)) PARTITION BY LIST (p)"
            yield from (
                "CREATE TABLE parted0 PARTITION OF parted FOR VALUES IN (0, 1)",
                "CREATE TABLE parted2 PARTITION OF parted FOR VALUES IN (2)",
                "CREATE TABLE parted3 PARTITION OF parted DEFAULT",
            )
        else:
            filler = "".join(f"c{n} int, " for n in range(62 * (table == "wide")))
            yield f"CREATE TABLE {table} ({filler}{shape}, {'UNIQUE' if table == 'nokey' else 'PRIMARY KEY'} (k))"
        yield from routines(table)
        yield f"INSERT INTO {table} (k, g, p, w, prev, n, at, tags) SELECT k, k / 8, k % 4, 0, 0, {START}, NULL, ARRAY[k / 8 * 4 + k % 4] FROM generate_series(0, {GROUPS * 8 - 1}) k"
    yield from (
        "CREATE INDEX ON indexed (g, p DESC) INCLUDE (w)",
        "CREATE INDEX ON indexed USING gin (tags)",
        "CREATE INDEX ON parted (g)",
        "CREATE INDEX ON cold (g, p)",
        "CREATE INDEX ON guarded (g)",
        "CREATE INDEX ON shifting (g)",
        "ALTER TABLE guarded ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY own ON guarded USING (k % 8 <> 3)",
        "CREATE TABLE marks (id bigint PRIMARY KEY)",
        "CREATE EXTENSION btree_gist",
        "CREATE INDEX ON wide (g)",
        "CREATE INDEX ON nokey (g) WHERE p < 2",
        "CREATE INDEX ON nokey (g, w)",
        "CREATE TABLE numbers (i int PRIMARY KEY, team int)",
        "CREATE INDEX ON numbers (team)",
        f"INSERT INTO numbers SELECT i, i / 8 FROM generate_series(0, {GROUPS * 8}) i",
        "ALTER TABLE fired ADD FOREIGN KEY (p) REFERENCES numbers",
        "ALTER TABLE fired ADD EXCLUDE USING gist (g WITH =, int4range(k * 4 + p, k * 4 + p + 1) WITH &&)",
        "CREATE FUNCTION same() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
        "CREATE TRIGGER same BEFORE UPDATE OF p ON fired FOR EACH ROW EXECUTE FUNCTION same()",
        "CREATE TABLE book (id bigint PRIMARY KEY, venue int, lo int, hi int, EXCLUDE USING gist (venue WITH =, int4range(lo, hi) WITH &&))",
        "CREATE TABLE names (id bigint PRIMARY KEY, name int UNIQUE, late int UNIQUE DEFERRABLE INITIALLY DEFERRED)",
        "CREATE TABLE parents (id int PRIMARY KEY, n int DEFAULT 0)",
        "CREATE TABLE children (id bigint PRIMARY KEY, parent int REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE DEFERRABLE)",
        "CREATE INDEX ON children (parent)",
        "CREATE TABLE jobs (id bigserial PRIMARY KEY, made bigint)",
        "CREATE SEQUENCE rising",
        "CREATE SEQUENCE blocks CACHE 32",
        "CREATE TABLE bulk (batch bigint, i int, pad text, PRIMARY KEY (i, batch))",
        "CREATE TABLE heap (batch bigint, i int PRIMARY KEY, pad text)",
        "GRANT ALL ON ALL TABLES IN SCHEMA public TO app",
        "GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO app",
    )


def routines(t):
    body = "LANGUAGE plpgsql AS $$ BEGIN {} END $$".format
    change = f"RETURN QUERY UPDATE {t} SET p = $2, prev = w, w = $3, tags = ARRAY[g * 4 + $2] WHERE k = $1 RETURNING k, prev;"
    yield f"CREATE VIEW {t}_view WITH (security_invoker, security_barrier) AS SELECT k, p, w, prev{', g, n, at, tags' * (t != 'shifting')} FROM {t} WHERE k >= 0"
    yield f"CREATE FUNCTION {t}_set(int, int, bigint) RETURNS TABLE (a int, b bigint) " + body(change)
    yield f"CREATE FUNCTION {t}_try(int, int, bigint) RETURNS TABLE (a int, b bigint) " + body(
        f"BEGIN UPDATE {t} SET n = n + 1000 WHERE k = $1; UPDATE {t} SET w = -7 WHERE k = $1; RAISE 'no'; EXCEPTION WHEN raise_exception THEN NULL; END; {change}"
    )
    yield f"CREATE FUNCTION {t}_cursor(int, int, bigint) RETURNS TABLE (a int, b bigint) " + body(
        f"FOR a, b IN SELECT k, w FROM {t} WHERE k = $1 FOR UPDATE LOOP UPDATE {t} SET p = $2, prev = b, w = $3, tags = ARRAY[g * 4 + $2] WHERE k = a; RETURN NEXT; END LOOP;"
    )
    yield f"CREATE FUNCTION {t}_get(int) RETURNS TABLE (a int, b int, c bigint, d int) STABLE LANGUAGE sql AS 'SELECT k, p, w, n::int FROM {t} WHERE k = $1'"


def respelt(op, name, form):
    """Other ways to say the same. Form 0 is the plain one."""
    (text, values), (kind, t, *_) = sql(op, name), op
    if t not in TABLES or not form or kind == "open":
        return text, values
    head, _, tail = text.partition(" WHERE ")
    forms = [text.replace(f" {t} ", f" {t}_view ")] * (t != "shifting" and kind not in ("fat", "insert", "upsert", "sum"))
    joined = {"k = $1": "i = $1 AND k = i", "g = $1": "team = $1 AND k = i", "k BETWEEN $1 AND $2": "i BETWEEN $1 AND $2 AND k = i"}
    for plain, join in joined.items():
        if tail.startswith(plain):
            glue = {"S": ", ", "U": " FROM ", "D": " USING "}[text[0]]
            forms.append(re.sub("(FOR UPDATE|FOR SHARE)", rf"\1 OF {t}", f"{head}{glue}numbers WHERE {tail.replace(plain, join, 1)}"))
            forms.append(f"{head} WHERE " + tail.replace(plain, f"k IN (SELECT i FROM numbers WHERE {join.removesuffix(' AND k = i')})", 1))
    if tail.startswith("k = $1") and t != "bare":
        forms.append(f"{head} WHERE " + tail.replace("k = $1", "g = $1::int / 8 AND k + 0 = $1", 1))
    if "RETURNING" in text or text[0] == "S":
        forms.append(f"WITH it AS MATERIALIZED ({text}) SELECT * FROM it")
    forms += dict(
        set=[f"SELECT * FROM {t}_{way}($1, $2, $3)" for way in ("set", "try", "cursor")],
        get=[f"SELECT * FROM {t}_get($1)"],
        range=[f"SELECT it.* FROM generate_series($1::int, $2::int) i, {t}_get(i) it", text + " ORDER BY k DESC"],
        add=[
            f"MERGE INTO {t} USING (SELECT $1::int AS i) s ON k = i WHEN MATCHED THEN UPDATE SET n = n + $2, at = $3",
            text.replace("= n +", "= coalesce(n, 0) +"),
        ],
        take=[
            f"MERGE INTO {t} USING (SELECT $1::int AS i) s ON k = i WHEN MATCHED AND n >= $2 THEN UPDATE SET n = n - $2, at = $3",
            text.replace("n >= $2", "n - $2 >= 0"),
        ],
    ).get(kind, [])
    return forms[form % len(forms)] if forms else text, values


def sql(op, name):
    """An operation's statement, and its parameters."""
    kind, t, *a = op
    stamp = f"2000-01-01 {name // 3600_000000:02}:{name // 60_000000 % 60:02}:{name // 1000000 % 60:02}.{name % 1000000:06}"
    change = "p = $2, prev = w, w = $3, tags = ARRAY[g * 4 + $2::int]"
    N = "n::int" if t == "shifting" else "n"  # its type changes
    ROW = f"k, p, w, {N}"
    team = "k BETWEEN $1 * 8 AND $1 * 8 + 7" if t == "bare" else "g = $1"
    match kind:
        case "get":
            return f"SELECT {ROW} FROM {t} WHERE k = $1", a
        case "peek":
            return f"SELECT k, p, w FROM {t} WHERE k = $1", a
        case "lock":
            return f"SELECT k, p, w FROM {t} WHERE k = $1 FOR UPDATE", a
        case "lockn":
            return f"SELECT {ROW} FROM {t} WHERE k = $1 FOR UPDATE", a
        case "share":
            return f"SELECT k, p, w FROM {t} WHERE k = $1 FOR SHARE", a
        case "range":
            return f"SELECT {ROW} FROM {t} WHERE k BETWEEN $1 AND $2", [a[0] * 8, a[0] * 8 + 7]
        case "open":
            return f"DECLARE c CURSOR FOR SELECT {ROW} FROM {t} WHERE {team}", a
        case "fetch":
            return f"FETCH {a[0]} FROM c", []
        case "any":
            return f"SELECT {ROW} FROM {t} WHERE k = ANY($1::int[])", ["{" + ",".join(str(a[0] * 8 + j) for j in range(8)) + "}"]
        case "where":
            return f"SELECT k, p, w FROM {t} WHERE {team} AND p = $2", a
        case "tagged":
            return f"SELECT k, p, w FROM {t} WHERE tags @> ARRAY[$1::int]", [a[0] * 4 + a[1]]
        case "rich":
            return f"SELECT k, p, w FROM {t} WHERE k BETWEEN $1 AND $2 AND n >= $3", [a[0] * 8, a[0] * 8 + 7, a[1]]
        case "top":
            return f"SELECT k, p, w FROM {t} WHERE {team} AND p = $2 ORDER BY k LIMIT 1", a
        case "grab":
            return f"SELECT k, p, w FROM {t} WHERE {team} AND p = $2 FOR UPDATE", a
        case "skip":
            return f"SELECT k, p, w FROM {t} WHERE {team} AND p = $2 ORDER BY k LIMIT 1 FOR UPDATE SKIP LOCKED", a
        case "total":
            return f"SELECT count(*), coalesce(sum(n), 0){N[1:]} AS n, coalesce(sum(w), 0) AS w FROM {t} WHERE {team} AND p = $2", a
        case "stamp":
            return f"SELECT k, coalesce(extract(epoch FROM at - '2000-01-01') * 1000000, 0)::bigint FROM {t} WHERE k = $1", a
        case "rekey":
            return f"UPDATE {t} SET k = $4, n = {START}, at = NULL, {change} WHERE k = $1 RETURNING $1::int, prev", [a[0], a[1], name, a[2]]
        case "sum":
            return f"SELECT count(*), coalesce(sum(n), 0){N[1:]}, coalesce(sum(w), 0) FROM {t}", []
        case "set":
            return f"UPDATE {t} SET {change} WHERE k = $1 RETURNING k, prev", [*a, name]
        case "fat":
            return f"UPDATE {t} SET {change}, pad = repeat(md5($3::bigint::text), $4) WHERE k = $1 RETURNING k, prev", [a[0], a[1], name, a[2]]
        case "sweep":
            return f"UPDATE {t} SET {change} WHERE {team} AND p = $4 RETURNING k, prev", [a[0], a[1], name, a[2]]
        case "add":
            return f"UPDATE {t} SET n = n + $2, at = $3 WHERE k = $1", [*a, stamp]
        case "take":
            return f"UPDATE {t} SET n = n - $2, at = $3 WHERE k = $1 AND n >= $2", [*a, stamp]
        case "debit":
            return f"UPDATE {t} SET n = n - $2 WHERE k = $1", a
        case "addall":
            return f"UPDATE {t} SET n = n + $3 WHERE k BETWEEN $1 AND $2", [a[0] * 8, a[0] * 8 + 2, a[1]]
        case "addget":
            return f"UPDATE {t} SET n = n + $2, at = $3 WHERE k = $1 RETURNING k, {N}", [*a, stamp]
        case "delete":
            return f"DELETE FROM {t} WHERE k = $1 RETURNING k, w, {N}", a
        case "insert" | "upsert":
            clash = "NOTHING" if kind == "insert" else f"UPDATE SET p = excluded.p, prev = {t}.w, w = excluded.w, tags = excluded.tags"
            return (
                f"INSERT INTO {t} (k, p, w, g, prev, n, tags) VALUES ($1, $2, $3, $4, -1, {START}, ARRAY[$5::int]) ON CONFLICT (k) DO {clash} RETURNING k, prev",
                [*a, name, a[0] // 8, a[0] // 8 * 4 + a[1]],
            )
        case "mark":
            return "INSERT INTO marks VALUES ($1)", [name // 16]
        case "xid":
            return "SELECT pg_current_xact_id()", []
        case "next":
            return f"SELECT nextval('{t}')", []
        case "notify":
            return "SELECT 1 FROM (SELECT pg_notify('news', $1::bigint::text)) s", [name // 16]
        case "advisory":
            return "SELECT 1 FROM (SELECT pg_advisory_xact_lock($1::bigint)) s", a
        case "timing":
            return f"SET CONSTRAINTS ALL {a[0]}", []
        case "save":
            return "SAVEPOINT s", []
        case "undo":
            return "ROLLBACK TO s", []
        case "book":
            return "INSERT INTO book VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING", [name, *a]
        case "rebook":
            return "UPDATE book SET lo = $3, hi = $4 WHERE venue = $1 AND lo <= $2 AND hi > $2", a
        case "unbook":
            return "DELETE FROM book WHERE venue = $1 AND lo <= $2 + 3 AND hi > $2", a
        case "books":
            return "SELECT lo, hi FROM book WHERE venue = $1", a
        case "name":
            return "INSERT INTO names VALUES ($1, $2, $3)", [name, *a]
        case "rename":
            return "UPDATE names SET name = $2, late = $3 WHERE name = $1", a
        case "unname":
            return "DELETE FROM names WHERE name = $1 OR late = $1", a
        case "names":
            return "SELECT name, late FROM names", []
        case "parent":
            return "INSERT INTO parents VALUES ($1) ON CONFLICT DO NOTHING", a
        case "child":
            return "INSERT INTO children VALUES ($1, $2)", [name, *a]
        case "unparent":
            return "DELETE FROM parents WHERE id = $1", a
        case "reparent":
            return "UPDATE parents SET id = $2 WHERE id = $1", a
        case "orphans":
            return "SELECT c.id, c.parent FROM children c LEFT JOIN parents p ON p.id = c.parent WHERE p.id IS NULL", []
        case "job":
            return "INSERT INTO jobs (made) VALUES ($1) RETURNING id", [name // 16]
        case "work":
            return "DELETE FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) RETURNING id, made", []
        case "clear":
            return f"DELETE FROM {t}", []
        case "truncate":
            return f"TRUNCATE {t}", []
        case "fill":
            return f"INSERT INTO {t} SELECT $1, i, repeat(md5(i::text), $3) FROM generate_series(1, $2::int) i", [name // 16, *a]
        case "batches":
            return f"SELECT batch, count(*) FROM {t} GROUP BY batch", []
        case "ddl":
            return a[0], []


def spelt(text, values):
    return re.sub(r"\$(\d)", lambda m: f"({v})" if isinstance(v := values[int(m[1]) - 1], int) else f"'{v}'", text)

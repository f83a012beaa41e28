"""S4: Text search and the operators of pg_trgm panic on any text of 512 KiB or more, and the client loses its connection with XX000.

One long document in a table is enough: from then on every `WHERE body % 'word'`, `'word' <% body`, `body @@ query`,
`to_tsvector(body)` and `ts_headline(body, query)` that reaches the row ends its session, whoever sends it. A trigger that calls
`to_tsvector(NEW.body)` cannot store such a document at all.

Promise: D10 (nothing panics), D131 (a row may have 64 MiB) and docs/sql/text-search.md, whose own example calls `ts_headline` so.

Cause: `Function::call` (crates/sql/types/src/functions/function.rs) hands a call with that much text to a helper thread. There,
`Detached::inquire` (crates/sql/types/src/large.rs) answers NULL for every setting, meaning "do it again in the session". But
`session_configuration` (functions/text_search.rs) and `threshold` (functions/trigrams.rs) call `.text()` on that NULL first.

Seen 3 of 3. Control: it holds with CONTROL=1, where the text has 500 KB, and with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

BYTES = 500_000 if os.environ.get("CONTROL") else 530_000
QUERIES = {
    "SELECT count(*) FROM documents WHERE to_tsvector(body) @@ to_tsquery('fox')": 2,
    "SELECT count(*) FROM documents WHERE body @@ to_tsquery('fox')": 2,
    "SELECT count(ts_headline(body, to_tsquery('badger'))) FROM documents": 2,
    "SELECT count(*) FROM documents WHERE body % 'quick brown fox'": 2,
    "SELECT count(*) FROM documents WHERE 'brown' <% body": 2,
}

with server() as s:
    Session(s.url).must("CREATE EXTENSION pg_trgm", "CREATE TABLE documents (id int PRIMARY KEY, body text)",
                        f"INSERT INTO documents VALUES (1, 'the quick brown fox'), (2, repeat('the quick brown fox ', {BYTES // 20}))")
    expect_all(*[(query, Session(s.url)(query), wanted) for query, wanted in QUERIES.items()])

"""S2: two output columns that call the same volatile function get one value between them, under DISTINCT or GROUP BY, or if it returns a set.

`INSERT … SELECT DISTINCT gen_random_uuid(), gen_random_uuid(), email` stores a public id that equals the secret token.
`Binder::key_slot`, `finish_select` and `replace_computed` in crates/sql/planner/src/bind/query.rs, and `set_call` in bind/call.rs,
merge expressions that are equal without asking whether they are volatile. `aggregate` in bind/call.rs does ask.
Fix: let a key stand only for the one output that it names, and never merge two volatile outputs.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    sql = Session(s.url)
    sql.must("CREATE TABLE fans (email text)", "INSERT INTO fans SELECT 'fan' || generate_series(1, 20)",
             "CREATE TABLE invitations (id uuid, secret uuid, email text)",
             "CREATE FUNCTION codes() RETURNS SETOF uuid LANGUAGE sql AS 'SELECT gen_random_uuid()'")

    def alike(query):
        sql.must("DELETE FROM invitations")
        done = sql(f"INSERT INTO invitations {query}")
        return done if isinstance(done, str) else sql("SELECT count(*) FROM invitations WHERE id = secret")

    pair = "gen_random_uuid() AS id, gen_random_uuid() AS secret, email FROM fans"
    queries = [f"SELECT DISTINCT {pair}", f"SELECT {pair} GROUP BY 1, 2, 3", "SELECT codes(), codes(), 'x'"]
    expect_all(*((f"rows whose secret is their id, from {query}", alike(query), 0, "0A000") for query in queries))

r"""S2: After the upgrade from 0.4.0, some indexes miss rows, and unique ones let duplicates in, because three fixes have changed what their expressions compute.

Promise: D143, D144 and D111 (a directory opens in place, with its data), and unique indexes are enforced. The changelog asks for no REINDEX.
Cause: an index's stored SQL is bound anew, and its old entries stay. `may_predate_built_in` (crates/sql/planner/src/bind/stored.rs) guards only format 7. The fixes are
- journal/bugs/later-keywords-were-no-names.md: `E'\v'` in a function's body was a vertical tab, and is now the letter v;
- journal/bugs/an-extension-hid-a-users-function.md: a body's `unaccent` was the extension's, and is now the user's;
- journal/bugs/a-column-in-a-list-changed-its-constants-types.md: `rate IN (1.1, 2.2, usual)` was false for a `real` 1.1, and is now true. It needs no function.
By the last, a row also breaks a valid CHECK, so that no update of it passes.
It holds if each query agrees with one that cannot use the index, and each duplicate is refused in any way.
Seen 3 of 3 times. With CONTROL=1 this release writes the rows too. LEDGERLINE_0_4_0 names the binary of 0.4.0.
"""
# Slow set: takes long.
import rig
from rig import *

this = rig.BINARY
with scratch() as folder:
    rig.BINARY = this if os.environ.get("CONTROL") else os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(
            r"CREATE FUNCTION tidy(t text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT btrim(t, E' \t\n\r\v\f') $$",
            "CREATE TABLE fans (id integer PRIMARY KEY, name text)", "CREATE UNIQUE INDEX ON fans (tidy(name))", "INSERT INTO fans VALUES (1, 'victor')",

            "CREATE SCHEMA extensions", "CREATE EXTENSION unaccent SCHEMA extensions",
            "ALTER DATABASE ledgerline SET search_path = public, extensions", "SET search_path = public, extensions",
            "CREATE FUNCTION unaccent(t text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT replace(t, 'ü', 'ue') $$",
            "CREATE FUNCTION plain(t text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT lower(unaccent(t)) $$",
            "CREATE TABLE artists (id integer PRIMARY KEY, name text)", "CREATE UNIQUE INDEX ON artists (plain(name))",
            "INSERT INTO artists VALUES (1, 'Müller')",

            "CREATE TABLE fees (id integer PRIMARY KEY, event integer, rate real, usual real)",
            "CREATE UNIQUE INDEX ON fees (event) WHERE rate IN (1.1, 2.2, usual)",
            "INSERT INTO fees SELECT id, id, 1.1, 5 FROM generate_series(1, 2000) id")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        session, cases = Session(new.url), []
        for table, condition, twin in [("fans", "tidy(name) = tidy('victor')", "'victor'"), ("artists", "plain(name) = plain('Müller')", "'Müller'"),
                                       ("fees", "event = 7 AND rate IN (1.1, 2.2, usual)", "7, 1.1, 5")]:
            scan = f"SELECT count(*) FILTER (WHERE {condition}) FROM {table}"
            cases.append((f"rows with {condition}", session(f"SELECT count(*) FROM {table} WHERE {condition}"), session(scan)))
            # an_old_index_with_a_list_of_reals_does_what_it_says.py has that case.
            if table == "fees":
                continue
            session(f"INSERT INTO {table} VALUES (0, {twin})")
            cases.append((f"rows of {table} with one unique key", session(scan), 0, 1))
        expect_all(*cases)

"""S1: a role with no grant at all makes the catalog unreadable for good. Nobody can log in again, not even after a restart, so all data is out of reach.

A column's collation is stored by name, and `collation_as_name` (crates/sql/catalog/src/object.rs) looks it up while decoding. That can fail:
`Collation::intern` (crates/sql/types/src/collation.rs) keeps 16,384 at most in each process. Two gateways each accept 9,000, in temporary tables, and then no process
can decode all rows. `catalog_store::decode` fails the whole catalog, of every database, for one row. The temporary tables are never reclaimed,
since that needs the catalog. `status` says that the cluster is healthy, `export` fails, and new backups have the same rows.

Fix: decoding must not depend on the state of the process: keep the name, and resolve it when a statement uses it. Intern by the rules
that a name stands for, so that there are few. And let one undecodable object be dropped, instead of failing all.
"""
# Expected to fail until its bug is fixed.
import string

from rig import *
from _roles import *

LANGUAGES = "de en fr es it nl pt sv da fi pl cs hu ro tr el ru uk bg hr sk sl et lv lt nb is".split()
NAMES = [f"{language}-{a}{b}-x-icu" for language in LANGUAGES for a in string.ascii_uppercase for b in string.ascii_uppercase]


def read_orders(url):
    try:
        return Session(url)("SELECT count(*) FROM orders")
    except psycopg.OperationalError as refusal:
        return str(refusal).rpartition("FATAL:")[2].strip()


with scratch() as folder:
    with Cluster(folder / "cluster") as c:
        Session(c.url).must("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)", "CREATE USER eve")
        sessions, names = [log_in(url, "eve") for url in c.urls], iter(NAMES)
        for eve in sessions:
            eve("BEGIN")
            for number in range(9):
                eve(f"CREATE TEMP TABLE t{number} (" + ", ".join(f'c{n} text COLLATE "{next(names)}"' for n in range(1000)) + ")")
        for eve in sessions:
            eve("COMMIT")
        at_once = read_orders(c.url)
    with Cluster(folder / "cluster") as c:
        expect_all(("the superuser's read", at_once, 1), ("the same after a restart of everything", read_orders(c.url), 1))

"""S5: The upgrade's step `REINDEX DATABASE` fails with XX000, and rebuilds nothing in that database, if the previous release made
any primary key from an index with a `DESC` column.

The message is `table "…" would get new storage without its rows`. No row is lost.

Promise: D381.
Cause: `Index::is_stored_as_declared` in crates/sql/catalog/src/object/index_encoding.rs excuses a primary key's `INCLUDE` but not its
directions, so `reindex` in crates/sql/ddl/src/reindex.rs refills the table's own storage.
Seen: 3 of 3.
Control: with CONTROL=1 the key is ascending.
"""
# Slow set: takes long.
import os

from _upgrade import upgraded
from rig import expect


def prepare(session):
    session.must("CREATE TABLE prices (seat int NOT NULL, day int NOT NULL)", "INSERT INTO prices VALUES (1, 1)",
                 f"CREATE UNIQUE INDEX newest ON prices (seat, day {'' if os.environ.get('CONTROL') else 'DESC'})",
                 "ALTER TABLE prices ADD PRIMARY KEY USING INDEX newest")


with upgraded(prepare) as (session, _):
    expect((session("REINDEX DATABASE ledgerline"), session.complaint, session.rows("TABLE prices")), (-1, "", [(1, 1)]), what="the REINDEX")

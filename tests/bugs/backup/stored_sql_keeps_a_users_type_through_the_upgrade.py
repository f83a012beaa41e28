"""S2: After the upgrade from format 7, views, defaults and indexes that name a user's type `cidr` or `regconfig` mean the new built-in
one. A view gives another value, a unique index lets a duplicate in, and a default fails.

The previous release refused `cidr`, so `CREATE DOMAIN cidr AS inet` was the way to load a schema that has one. The changelog asks to
rename only `tsvector` and `tsquery`, but `cidr`, `regconfig`, `regdictionary` and `aclitem` are new as well.

Promise: D379 and D194 (old indexes give right answers), and D98 (stored SQL keeps its meaning).
Cause: `domain_named` in crates/sql/planner/src/bind/domain.rs and `type_name` in typing.rs take a built-in type by its name before they
look at the `Meaning::Type` that the stored SQL has for that place.
Seen: 3 of 3.
Control: with CONTROL=1 the types have other names.
"""
# Slow set: takes long.
import os

from _upgrade import upgraded
from rig import expect_all

NETWORK, LANGUAGE = ("network", "tongue") if os.environ.get("CONTROL") else ("cidr", "regconfig")
STATEMENTS = [
    "SELECT shown FROM blocked",
    "INSERT INTO bans VALUES (2, '10.1.2.3/8')",
    "INSERT INTO pages DEFAULT VALUES RETURNING language::text",
]


def prepare(session):
    session.must(f"CREATE DOMAIN {NETWORK} AS inet", f"CREATE TYPE {LANGUAGE} AS ENUM ('english', 'german')",
                 "CREATE TABLE bans (id int PRIMARY KEY, address inet)", "INSERT INTO bans VALUES (1, '10.1.2.3/8')",
                 f"CREATE UNIQUE INDEX ON bans ((address::{NETWORK}))",
                 f"CREATE VIEW blocked AS SELECT address::{NETWORK}::text AS shown FROM bans WHERE id = 1",
                 f"CREATE TABLE pages (language {LANGUAGE} DEFAULT 'english'::{LANGUAGE})")
    return [session(statement) for statement in STATEMENTS]


with upgraded(prepare) as (session, before):
    expect_all(*[(statement, session(statement), answer) for statement, answer in zip(STATEMENTS, before)])

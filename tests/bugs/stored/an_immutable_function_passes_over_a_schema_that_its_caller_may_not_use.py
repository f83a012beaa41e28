"""S2: An immutable function with `SET search_path` finds types, tables' names and search configurations in a schema that its caller may not use.

A role without USAGE on the schema `internal` writes a function with `SET search_path = internal, public`. PostgreSQL passes over `internal`.
Here the function takes that schema's enum in place of the public one, applies its domains and configurations, and finds its tables by `regclass`.
Functions of that schema are still refused, and no row of a table is shown.

Promises: D313 (privileges work as in PostgreSQL, and nothing is allowed that it denies), D296.

Cause (read, and borne out by the control): `Binder::body_under` in crates/sql/planner/src/bind/inline.rs binds the body along `fixed_path`, which
unlike `Context::search_path` does not leave out the schemas that the role may not use.

Suggested fix: do not inline a function whose path has a schema that the role may not use.

It showed in 6 of 6 runs. 0.4.1 holds.
The controls: it holds on PostgreSQL (ON_POSTGRES=1), and with CONTROL=1, where an unused variable keeps each function from being inlined.
"""
# Expected to fail until its bug is fixed.
from rig import *

DECLARE = "DECLARE unused int;" if os.environ.get("CONTROL") else ""

with server(gateways=1, journals=1, checkers=1) as running:
    Session(running.url).must(
        "CREATE USER portal", "CREATE SCHEMA internal", "CREATE TYPE internal.tier AS ENUM ('staff', 'press')", "CREATE TYPE public.tier AS ENUM ('stalls')",
        "CREATE TABLE internal.ledger (id int PRIMARY KEY)", "CREATE TEXT SEARCH CONFIGURATION internal.words (COPY = english)")
    portal = Session(running.url, user="portal")
    assert portal("SELECT enum_range(NULL::internal.tier)") == "42501"

    def value_of(name, expression):
        portal.must(f"""CREATE FUNCTION pg_temp.{name}() RETURNS text LANGUAGE plpgsql IMMUTABLE SET search_path = internal, public
                        AS $$ {DECLARE} BEGIN RETURN {expression}; END $$""")
        return portal(f"SELECT pg_temp.{name}()")

    expect_all(("an enum", value_of("tiers", "enum_range(NULL::tier)::text"), "{stalls}"),
               ("a table's name", value_of("has_ledger", "('ledger'::regclass::oid > 0)::text"), "42P01"),
               ("a configuration", value_of("stems", "to_tsvector('words', 'running')::text"), "42704"))

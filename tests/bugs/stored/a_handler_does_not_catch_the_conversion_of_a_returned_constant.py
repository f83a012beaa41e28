"""S2: In an immutable PL/pgSQL function, a handler catches the failure to convert a returned constant to the result's type. The call gives a value where PostgreSQL fails.

It is rare: the function must return a constant that does not fit its own type. The same function, declared STABLE, fails as it should.

Promises: D50, D561. Cause (read, and borne out by the control): `returned_by` in crates/sql/planner/src/bind/procedural.rs declines a RETURN
that needs a conversion under a handler, but not if the value is a constant. The conversion then stands inside `Op::Catch`.

Suggested fix: allow a constant only if it converts while the body is bound.

It showed in 3 of 3 runs. 0.4.1 holds.
The controls: it holds on PostgreSQL (ON_POSTGRES=1), and with CONTROL=1, where the function is STABLE and so is not inlined.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as running:
    Session(running.url).must("CREATE ROLE shop LOGIN", "GRANT CREATE ON SCHEMA public TO shop")
    sql = Session(running.url, user="shop")
    sql.must(f"""CREATE FUNCTION limit_of(tier text) RETURNS smallint {'STABLE' if os.environ.get('CONTROL') else 'IMMUTABLE'} LANGUAGE plpgsql AS $$
                 BEGIN
                     IF tier = 'unlimited' THEN RETURN 99999; END IF;
                     RETURN tier::smallint;
                 EXCEPTION WHEN data_exception THEN RETURN 0;
                 END $$""")
    assert (sql("SELECT limit_of('4')"), sql("SELECT limit_of('four')")) == (4, 0)
    expect(sql("SELECT limit_of('unlimited')"), "22003")

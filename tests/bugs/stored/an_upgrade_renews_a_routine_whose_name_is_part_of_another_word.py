"""S2: An upgrade silently leaves the routine `total` its misread meaning, because the function of some check has the word `subtotal`. Its restored dump answers otherwise.

Promise: D97, and docs/upgrade.md ("Routines take the new release's reading too"). LEDGERLINE_0_4_0 names the binary of 0.4.0.
Cause: `unnoticed::relied_on` looks for names by `contains`, and `inlined::misread` passes over a routine that changes no check or index.
It shows in every run. It is no regression: the binary before 827518b0 renews no routine. CONTROL=1 names the parameter `amount`.
"""
# Slow set: takes long.
import os

import rig
from _dump import restored
from rig import Cluster, Session, expect, scratch

WORD = "amount" if os.environ.get("CONTROL") else "subtotal"
this = rig.BINARY
with scratch() as folder:
    rig.BINARY = os.environ["LEDGERLINE_0_4_0"]
    with Cluster(folder / "cluster") as old:
        Session(old.url).must(
            f"CREATE FUNCTION is_due({WORD} int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'select {WORD} > 0'",
            "CREATE TABLE bills (price int CHECK (is_due(price)))",
            "CREATE TABLE deals (rate real, usual real)", "INSERT INTO deals VALUES (1.1, 5), (3, 5)",
            """CREATE FUNCTION total() RETURNS bigint LANGUAGE plpgsql
               AS 'BEGIN RETURN (SELECT count(*) FROM deals WHERE rate IN (1.1, 3, usual)); END'""")
    rig.BINARY = this
    with Cluster(folder / "cluster") as new:
        assert new.healthy()
        new.do("upgrade").check_returncode()
        copy, _ = restored(new.url)
        expect(Session(new.url)("SELECT total()"), copy("SELECT total()"))

"""S2: when the comparison after the cut-over finds that the sides differ, the next importer says "The import is finished." and ends with 0.

`finish` in crates/operate/import/src/steps.rs records nothing about the comparison. Whoever runs it next takes a missing snapshot for
"interrupted after the cut-over", skips the comparison, removes ledgerline_import and reports success. That is the same command
run again, as the guide says to do, or often the waiting `--cut-over` itself, which gets the lock as soon as the importer has failed. A lost
connection during the comparison has the same effect within one process. So the one check that the data arrived is lost.

A fix: store the outcome (compared, differs, not compared) with the phase, and end with an error until the operator accepts anything but the first.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _import import Import

with postgres() as p, cluster() as c:
    Session(p.url).must("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1), (2), (3)")
    with Import(p.url, c.url) as moving:
        # This stands for any difference that arises while it follows.
        Session(c.url).must("SET default_transaction_read_only = off", "DELETE FROM orders WHERE id = 2")
        is_cut_over = moving.cut_over()
        again = [ledgerline(*moving.words, "--follow", timeout=60)] if is_cut_over else []
        for answer in [moving.answer, *again]:
            if answer.returncode == 0 and "The import is finished" in answer.stdout:
                raise Bug(f"the sides differ, and a command ended with 0 and said: {answer.stderr} {answer.stdout}")

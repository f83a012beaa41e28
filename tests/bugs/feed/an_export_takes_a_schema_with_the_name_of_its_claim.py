"""S5: a database with a schema called `_claim` cannot be exported, and the failed export leaves its folder claimed.

Promise D77, and docs/export.md: "An export that fails deletes what it wrote." This describes commit c96dcb13. It is new: 0.4.0 exports it.
The file `_claim` is where the schema's folder would be. A name with a dot could not collide, since dots are escaped.
Clearing that folder fails too, so the clean-up never reaches the claim. Seen every time. With CONTROL=1 the schema is `_claims`.
"""
from rig import *

with cluster(gateways=1) as c, scratch() as folder:
    schema = "_claims" if os.environ.get("CONTROL") else "_claim"
    Session(c.url).must(f"CREATE SCHEMA {schema}", f"CREATE TABLE {schema}.cases AS SELECT 1 AS id")
    done = c.do("export", "--to", folder / "out")
    expect(done.returncode, 0, what=f"the export's exit code ({done.stderr.strip()}; it left {os.listdir(folder / 'out')})")

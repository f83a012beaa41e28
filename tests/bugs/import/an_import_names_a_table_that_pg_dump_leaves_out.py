"""S1: an import silently leaves out a table that belongs to an extension, with all its rows, and says that the target has all that the source committed.

No `--skip-unsupported` is given, and neither the check nor the cut-over names the table.

Promise: D78 (an import ends with the target equal to the source), D122, D374.

Cause: `pg_dump` writes nothing for a member of an extension, such as one that `ALTER EXTENSION … ADD TABLE` has made so. `Import::begin`
(crates/operate/import/src/steps.rs) takes each table that the target then lacks for one whose refusal has been reported, and skips it.

Seen: 3 of 3. Control: CONTROL=1 leaves the table out of the extension.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _import import *

os.environ["PATH"] = f"{POSTGRES}:{os.environ['PATH']}"

with postgres() as source, cluster(gateways=1) as c:
    Session(source.url).must("CREATE EXTENSION citext", "CREATE TABLE orders (id int PRIMARY KEY)",
                             "CREATE TABLE synonyms (word citext PRIMARY KEY)", "INSERT INTO synonyms VALUES ('gig')",
                             *["ALTER EXTENSION citext ADD TABLE synonyms"] * (not os.environ.get("CONTROL")))
    with Import(source.url, c.url) as importer:
        is_finished = importer.is_running() and importer.cut_over()
    print(importer.said())
    if is_finished:
        expect(Session(c.url)("TABLE synonyms"), "gig", what="the table after the cut-over")
    else:
        assert "synonyms" in importer.said(), "the import failed for another reason"

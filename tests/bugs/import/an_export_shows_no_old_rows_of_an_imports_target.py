"""S2: `export` writes the old rows of a table that an import knows to be out of date, beside the new rows of the others.

This describes commit 255b928. Only SQL asks for the import's list, and an export reads storage by itself.
"""
from rig import *
from _import import Import
from _scenes import until

with postgres() as p, cluster(gateways=1) as c, scratch() as folder:
    source, target = Session(p.url), Session(c.url)
    source.must("CREATE TABLE till (id int PRIMARY KEY, turn int)", "INSERT INTO till VALUES (1, 0)",
                "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id)", "CREATE TABLE t_1 PARTITION OF t FOR VALUES IN (1)", "INSERT INTO t VALUES (1)")

    def export(name, *flags):
        answer = c.do("export", "--to", folder / name, *flags)
        if "out of date" in answer.stderr:
            return "refused"
        assert answer.returncode == 0, answer.stderr
        rows = json.loads((folder / name / "export.json").read_text())["rows"]
        return {table: count for table, count in rows.items() if table.startswith("public/")}

    with Import(p.url, c.url) as moving:
        source.must("DROP TABLE t_1; UPDATE till SET turn = 1")
        assert until(lambda: target("SELECT turn FROM till"), 1, 60) == 1, moving.said()
        right = {"public/t": 0, "public/till": 1}
        expect(export("all"), "refused", right, what="the export of all tables")
        expect(export("other", "--table", "till"), {"public/till": 1}, what="the export of another table")
        assert moving.cut_over("--accept-schema-changes")
    expect(export("later"), right, what="the export after the cut-over")

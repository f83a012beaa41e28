"""S1: A guard. `backup --keep` deletes only this cluster's older full backups, and only once enough newer ones are whole."""
import shutil

from rig import *

with cluster() as c, cluster() as other, scratch() as folder:
    def run(keep):
        """The backup that it has made. A name has whole seconds."""
        before = set(folder.iterdir())
        time.sleep(1)
        c.do("backup", "--to", folder, "--keep", keep).check_returncode()
        return set(folder.iterdir()) - before

    Session(c.url).must("CREATE TABLE orders AS SELECT generate_series(1, 1000) AS id")
    strangers = {folder / name for name in ("2001-01-01T000000Z", "2002-01-01T000000Z", "by-hand")}
    other.do("backup", "--to", folder / "2001-01-01T000000Z").check_returncode()
    (folder / "2002-01-01T000000Z").mkdir()
    (folder / "2002-01-01T000000Z/notes").write_text("not a backup")
    c.do("backup", "--to", folder / "by-hand").check_returncode()
    [first], [second], [third] = run(2), run(2), run(2)
    expect(set(folder.iterdir()), strangers | {second, third}, what="what is left after three runs")

    (third / "manifest.json").unlink()
    expect(run(2), set(), what="what a run adds after an interrupted one")
    expect(set(folder.iterdir()), strangers | {second, third}, what="what is left then")

    future = Path(shutil.move(third, folder / "2999-01-01T000000Z"))
    [latest] = run(1)
    expect(set(folder.iterdir()), strangers | {latest}, what=f"what is left beside {future.name}")
    expect_all(*[(f"the check of {it.name}", ledgerline("restore", "--check", "--from", it).returncode, 0)
                 for it in (latest, folder / "by-hand", folder / "2001-01-01T000000Z")],
               ("a run that would keep none", c.do("backup", "--to", folder, "--keep", 0).returncode, 2))

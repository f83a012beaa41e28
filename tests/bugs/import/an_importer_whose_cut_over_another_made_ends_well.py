"""S5: An importer that has to try again during a cut-over that succeeds ends with an error, such as "the target database is not empty".

This is why `import::a_sale_is_imported_while_it_sells_by_an_importer_that_is_killed_twice` fails on a busy machine. Any passing error,
such as one 40001, makes `run` (crates/operate/import/src/lib.rs) drop its connections and so its lock. The process of `--cut-over`,
which polls for that lock, takes it and finishes the import. The first then fails in `take_over` (steps.rs) with "another importer is at
work. Stop it first", if that takes over 5 s, and following that advice stops the cut-over. Otherwise it finds no state, and tries to
`begin` a new import. docs/import.md says that the import goes on after such an error, and a script takes the exit code for a failed
migration. A retry should remember that it was following, wait for the other, and end as that did.

Here the passing error is the loss of its sessions in the source.
"""
# Slow set: depends on a race.
from rig import *

with postgres() as source, cluster() as c:
    old = Session(source.url)
    old.must("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    words = ["import", "--from", source.url, "--to", c.url]
    importer = subprocess.Popen([BINARY, *words, "--follow"], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    try:
        assert any("Following" in line for line in importer.stdout), "the import never began to follow"
        time.sleep(0.5)
        send(signal.SIGSTOP, importer.pid)
        old.must("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE datname = 'postgres' AND pid <> pg_backend_pid()")
        cut_over = ledgerline(*words, "--cut-over", timeout=50)
        assert cut_over.returncode == 0, cut_over.stderr
        assert Session(c.url)("SELECT count(*) FROM t") == 100
        send(signal.SIGCONT, importer.pid)
        said = importer.communicate(timeout=30)[0]
    finally:
        importer.kill()
    expect(importer.returncode, 0, what=f"the exit code of the importer, which said {said.strip().splitlines()[-1:]}")

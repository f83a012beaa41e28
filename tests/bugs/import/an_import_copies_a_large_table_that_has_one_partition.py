"""S4: An import can never finish if the source has a partitioned table of over 255 MiB with exactly one partition.

`import --check` finds nothing. The import then ends with "54000: the transaction writes more than 255 MiB", and so does each repetition
of the command, whatever `--piece-size` says. With `--follow` the source meanwhile keeps its WAL for the import's slot.
A table that so far has only its default partition, or only this year's, is enough.

Promises: D78 (an import ends with the target equal to the source), D179 (it carries partitions), and docs/import.md, by which
only a table "that is not partitioned" goes in one transaction.

Cause (read, and borne out by the control): `copy` in crates/operate/import/src/copy.rs takes `table.parts.len() == 1` to mean that the table is
not partitioned, and gives it to `copy_whole`. A COPY into a partitioned table is never staged, so it is bound by the size of one commit.
`copy_whole` goes back to pieces only after an error that is retryable, which 54000 is not.

Suggested fix: copy whole only what is not partitioned, and go back to pieces after 54000 and 53200 too.

It showed in 3 runs of 3. 0.4.1 copies every table in pieces, and holds.
The control: with CONTROL=1 the table has a second partition, which is empty. It holds.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, takes gigabytes.
from rig import *

ROWS = 300_000

with postgres() as source, cluster(gateways=1, journals=1, checkers=1) as target:
    session = Session(source.url)
    session.must("CREATE TABLE visits (id int, year int, detail text, PRIMARY KEY (id, year)) PARTITION BY LIST (year)",
                 "CREATE TABLE visits_2027 PARTITION OF visits FOR VALUES IN (2027)",
                 f"INSERT INTO visits SELECT i, 2027, repeat(md5(i::text), 30) FROM generate_series(1, {ROWS}) i")
    if os.environ.get("CONTROL"):
        session.must("CREATE TABLE visits_2028 PARTITION OF visits FOR VALUES IN (2028)")
    words = ["import", "--from", source.url, "--to", target.url]
    check = ledgerline(*words, "--check")
    assert check.returncode == 0, check.stdout + check.stderr
    for attempt in range(2):
        done = ledgerline(*words, timeout=600)
        print(f"the import ended with {done.returncode}: {(done.stdout + done.stderr).strip().splitlines()[-1]}")
        if done.returncode == 0:
            break
    expect((done.returncode, Session(target.url)("SELECT count(*) FROM visits")), (0, ROWS), what="the import's status, and the target's rows")

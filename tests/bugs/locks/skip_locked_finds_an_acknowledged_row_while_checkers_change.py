"""S2: While `scale` changes the checkers, `SKIP LOCKED` may, rarely, pass over a row whose holder's commit has just been acknowledged.

Promise: D37. Cause: see journal/bugs/skip-locked-passed-a-row-during-a-scale.md.
Control: with CONTROL=1 nothing is scaled.
"""
# Slow set: takes long, depends on a race.
import itertools
import os
import time

from rig import Session, cluster, expect, meanwhile


def skipped_jobs(urls, first, deadline):
    sender, worker, skipped = Session(urls[0]), Session(urls[1]), []
    for job in itertools.count(first):
        if time.monotonic() > deadline:
            return skipped
        steps = ["BEGIN", f"INSERT INTO jobs VALUES ({job})", f"SELECT id FROM jobs WHERE id = {job} FOR UPDATE", "COMMIT"]
        if [sender(step) for step in steps] == [-1, 1, job, -1] and worker.rows(f"SELECT id FROM jobs WHERE id = {job} FOR UPDATE SKIP LOCKED") == []:
            skipped.append(job)


with cluster() as c:
    Session(c.url).must("CREATE TABLE jobs (id int PRIMARY KEY)")
    deadline = time.monotonic() + 60
    clients = [meanwhile(skipped_jobs, c.urls, n * 10_000_000, deadline) for n in range(8)]
    counts = itertools.cycle([3, 1, 4, 2])
    while time.monotonic() < deadline and not os.environ.get("CONTROL"):
        c.do("scale", f"--checkers={next(counts)}").check_returncode()
    expect([job for client in clients for job in client.result(120)], [], what="the jobs that were skipped")

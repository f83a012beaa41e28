"""S1: Some order of `demote`, `--undo`, `promote`, `--stop` and the two `--follow`s, with kills between, might leave two primaries or none, or lose a commit in a planned switch.

Promises: D156, D355 and D357. SEEDS names other seeds, such as `SEEDS=100-200`.
A seed fixes the order and the delays of the kills, but not where in its work a command then is.
"""
# Slow set: takes long.
import itertools
import random

from _standby import pair
from rig import *

FIRST, LAST = map(int, os.environ.get("SEEDS", "1-12").split("-"))


def takes_commit(cluster, id):
    try:
        with psycopg.connect(cluster.url, autocommit=True) as connection:
            return connection.execute(f"INSERT INTO orders VALUES ({id})").rowcount == 1
    except psycopg.Error:
        return False


def play(seed, p):
    dice, acknowledged, story, done = random.Random(seed), [], [], threading.Event()
    commands = dict(demote=["demote", "--dir", p.primary.folder, "--to", p.archive], undo=["demote", "--dir", p.primary.folder, "--undo"],
                    promote=["promote", "--dir", p.standby.folder, "--from", p.archive], stop=["backup", "--stop", "--dir", p.primary.folder, "--to", p.archive])

    def write():
        for id in itertools.takewhile(lambda _: not done.wait(0.005), itertools.count(1)):
            if takes_commit(p.primary, id):
                acknowledged.append(id)

    def run(step, seconds):
        """The command is killed after so long. Returns whether it has succeeded."""
        try:
            story.append((step, subprocess.run([BINARY, *commands[step]], capture_output=True, timeout=seconds).returncode))
        except subprocess.TimeoutExpired:
            story.append((step, "killed"))
        return story[-1][1] == 0

    Session(p.primary.url).must("CREATE TABLE orders (id int)")
    p.start("backup")
    p.start("restore")
    p.await_standby()
    writer = meanwhile(write)
    try:
        for step in dice.choices([*commands, "backup", "restore"], [6, 4, 3, 1, 3, 2], k=7):
            time.sleep(dice.random() / 2)
            if step in commands:
                run(step, dice.choice([dice.uniform(0.01, 0.4), 4, 4]))
            else:
                dice.choice([p.kill, p.start])(step)
        time.sleep(2)
        if not takes_commit(p.primary, 0) and not takes_commit(p.standby, 0):
            any(run(step, 60) for step in dice.sample(["undo", "promote"], 2))
            time.sleep(2)
    finally:
        done.set()
    writer.result(30)
    print(f"seed {seed}: {len(acknowledged)} commits, {story}")
    survivors = [it for it in (p.primary, p.standby) if takes_commit(it, 0)]
    expect(len(survivors), 1, what=f"seed {seed}: the clusters that take commits")
    # The switch was planned if a `demote` has succeeded, and no undo after it may have.
    turns = [step for step, code in story if (step, code) in (("demote", 0), ("undo", 0), ("undo", "killed"))]
    if survivors == [p.primary] or turns[-1:] == ["demote"]:
        kept = {id for id, in Session(survivors[0].url).rows("TABLE orders")}
        expect(sorted(set(acknowledged) - kept), [], what=f"seed {seed}: the acknowledged commits that are lost")


for seed in range(FIRST, LAST + 1):
    with pair() as both:
        play(seed, both)

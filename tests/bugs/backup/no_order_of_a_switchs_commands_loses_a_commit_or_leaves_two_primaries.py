"""S1: Some orders of `demote`, `--undo`, `promote`, `--follow` and `--stop` leave two clusters taking commits, or lose commits in a planned switch.

The commands run in a random order under writes. Some are killed, and some are left running beside the next. SEED is the first seed, and ROUNDS their number.
Promises: D156, D355 to D357.
"""
# Slow set: takes long, depends on a race.
import itertools

from _standby import pair
from rig import *


def takes_commits(url):
    with contextlib.suppress(psycopg.OperationalError):
        return Session(url)("INSERT INTO probes DEFAULT VALUES") == 1
    return False


def sell(url, acknowledged, over):
    session = Session(url)
    for order in itertools.takewhile(lambda _: not over.wait(0.01), itertools.count()):
        if session(f"INSERT INTO orders VALUES ({order})") == 1:
            acknowledged.append(order)


def play(p, seed):
    dice, story, running = random.Random(seed), [], []
    words = {
        "demote": ["demote", "--dir", p.primary.folder, "--to", p.archive],
        "undo": ["demote", "--dir", p.primary.folder, "--undo"],
        "promote": ["promote", "--dir", p.standby.folder, "--from", p.archive],
        "stop": ["backup", "--stop", "--dir", p.primary.folder, "--to", p.archive],
    }
    Session(p.primary.url).must("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE probes (at timestamptz DEFAULT now())")
    p.start("backup")
    p.start("restore")
    p.await_standby()
    acknowledged, over = [], threading.Event()
    seller = meanwhile(sell, p.primary.url, acknowledged, over)
    try:
        for step in dice.choices(["demote", "undo", "promote", "stop", "follow", "unfollow"], [5, 4, 2, 1, 2, 2], k=7):
            if step in ("follow", "unfollow"):
                (p.start if step == "follow" else p.kill)("backup")
                story.append(step)
                continue
            command, fate = subprocess.Popen([BINARY, *words[step]]), dice.choice(["awaited", "awaited", "killed", "left"])
            running.append((step, command))
            with contextlib.suppress(subprocess.TimeoutExpired):
                command.wait(5 if fate == "awaited" else dice.uniform(0, 0.5))
            if fate == "killed":
                command.kill()
            story.append(f"{step} ({fate})")
        p.start("backup")
        succeeded = {step for step, command in running if command.wait(60) == 0}
        time.sleep(3)
        is_open = [takes_commits(it.url) for it in (p.primary, p.standby)]
        if not any(is_open):
            next((step for step in dice.sample(["promote", "undo"], 2) if ledgerline(*words[step]).returncode == 0), None)
            time.sleep(2)
            is_open = [takes_commits(it.url) for it in (p.primary, p.standby)]
    finally:
        over.set()
        for _, command in running:
            command.kill()
    seller.result(60)
    what = f"seed {seed}: {', '.join(story)}"
    print(what, is_open)
    expect(is_open, [True, False], [False, True], what=f"whether the primary and the standby take commits ({what})")
    if is_open[1] and "demote" in succeeded:
        kept = {order for order, in Session(p.standby.url).rows("SELECT id FROM orders")}
        expect(set(acknowledged) - kept, set(), what=f"the orders that a planned switch has lost ({what})")


first = int(os.environ.get("SEED", 1))
for seed in range(first, first + int(os.environ.get("ROUNDS", 12))):
    with pair() as both:
        play(both, seed)

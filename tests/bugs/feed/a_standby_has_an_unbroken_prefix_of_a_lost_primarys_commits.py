"""S1: When a primary is lost under load, after faults on both sides, its standby must have one whole moment of it, no more than 2 s old.

Before release 0.4 there was no standby. In the first drill the primary lives on, and must stop when it meets the seal. DRILLS says how many to run.
"""
# Slow set: takes long, judges a time.
import itertools
import os
import random
import signal
import threading
import time

import psycopg
from _standby import pair
from rig import Session, expect, expect_all, meanwhile, send

ACCOUNTS, CLIENTS = 200, 6
UNBALANCED = """SELECT count(*) FROM accounts
    LEFT JOIN (SELECT payer AS id, count(*) AS paid FROM payments GROUP BY 1) debits USING (id)
    LEFT JOIN (SELECT payee AS id, count(*) AS got FROM payments GROUP BY 1) credits USING (id)
    WHERE balance <> coalesce(got, 0) - coalesce(paid, 0)"""


def pay(url, ids, began, acknowledged, over):
    session = None
    while not over.is_set():
        try:
            session = session or Session(url)
        except psycopg.OperationalError:
            time.sleep(0.1)
            continue
        number, (payer, payee) = next(ids), random.sample(range(ACCOUNTS), 2)
        began[number] = time.monotonic()
        answer = session(f"UPDATE accounts SET balance = balance - 1 WHERE id = {payer}; UPDATE accounts SET balance = balance + 1 WHERE id = {payee};"
                         f"INSERT INTO payments VALUES ({number}, {payer}, {payee})")
        if answer == 1:
            acknowledged[number] = time.monotonic()
        elif session.connection.closed:
            session = None


def strike(p):
    side = random.choice(["backup", "restore", p.primary, p.standby])
    if isinstance(side, str):
        p.start(side)
    else:
        send(signal.SIGKILL, random.choice([pid for pid in side.pids() if pid]))


def drill(p, is_killed):
    Session(p.primary.url).must("CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE payments (id int PRIMARY KEY, payer int, payee int)",
                                f"INSERT INTO accounts SELECT generate_series(0, {ACCOUNTS - 1}), 0")
    began, acknowledged, over, ids = {}, {}, threading.Event(), itertools.count()
    clients = [meanwhile(pay, url, ids, began, acknowledged, over) for url in p.primary.urls * (CLIENTS // 2)]
    p.start("backup")
    p.start("restore")
    p.await_standby()
    for _ in range(8):
        strike(p)
        time.sleep(random.uniform(0, 1))
    p.await_standby()
    if random.random() < 0.5:
        time.sleep(random.uniform(0, 1))
        p.kill("restore")
    time.sleep(random.uniform(0, 2))
    lost_at = time.monotonic()
    if is_killed:
        os.killpg(p.primary.up.pid, signal.SIGKILL)
        p.kill("backup")
    promotion = p.promote(*["--primary-is-down"] * is_killed)
    expect(promotion.returncode, 0, what=f"the promotion ({promotion.stderr})")
    new = Session(p.standby.url)
    expect(new("INSERT INTO accounts VALUES (-1, 0)"), 1, what="the first commit")
    took = time.monotonic() - lost_at
    if not is_killed:
        expect((p.commands["backup"].wait(30), Session(p.primary.url)("INSERT INTO accounts VALUES (-2, 0)")), (0, "25006"), what="the old primary")
    over.set()
    for client in clients:
        client.result()
    kept = {number for number, in new.rows("SELECT id FROM payments")}
    first_loss = min((at for number, at in acknowledged.items() if number not in kept), default=time.monotonic())
    print(f"open after {took:.1f} s, with {len(kept)} of {len(acknowledged)} commits, and without the last {max(0, lost_at - first_loss):.2f} s", flush=True)
    expect_all(("accounts that differ from their payments", new(UNBALANCED), 0), ("accounts", new("SELECT count(*) FROM accounts"), ACCOUNTS + 1),
               ("commits that began after a lost one", [number for number in kept if began[number] > first_loss], []),
               ("whether it opened within 30 s", took < 30, True), ("whether at most 2 s are lost", lost_at - first_loss <= 2, True),
               ("verify", p.standby.do("verify").returncode, 0))


for count in range(int(os.environ.get("DRILLS", 2))):
    with pair() as both:
        drill(both, is_killed=count > 0)

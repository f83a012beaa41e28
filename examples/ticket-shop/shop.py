"""Twenty fans race for ten seats."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from psycopg.errors import CheckViolation, DeadlockDetected, SerializationFailure

EVENT = 1


def connect():
    return psycopg.connect(os.environ["DATABASE_URL"], autocommit=True, options="-c search_path=shop")


def retrying(db, work):
    """Runs `work` as one transaction, again and again until it is not asked to retry."""
    while True:
        try:
            with db.transaction():
                return work()
        except (SerializationFailure, DeadlockDetected):
            continue


def checkout(db, fan):
    free = "SELECT number, price FROM seats WHERE event = %s AND fan IS NULL ORDER BY number LIMIT 1 FOR UPDATE SKIP LOCKED"
    seat = db.execute(free, [EVENT]).fetchone()
    if seat is None:
        return "no seat is free"
    number, price = seat
    db.execute("UPDATE seats SET fan = %s WHERE event = %s AND number = %s", [fan, EVENT, number])
    db.execute("UPDATE wallets SET balance = balance - %s WHERE fan = %s", [price, fan])
    db.execute("UPDATE events SET remaining = remaining - 1 WHERE id = %s", [EVENT])
    return f"seat {number}"


def visit(fan):
    with connect() as db:
        try:
            return retrying(db, lambda: checkout(db, fan))
        except CheckViolation:
            return "not enough money"


with connect() as db:
    db.execute(Path(__file__).with_name("schema.sql").read_text())
    with ThreadPoolExecutor(20) as fans:
        for fan, outcome in enumerate(fans.map(visit, range(1, 21)), 1):
            print(f"fan {fan:2}: {outcome}")
    sold, remaining = db.execute("SELECT count(fan), (SELECT remaining FROM events) FROM seats").fetchone()
    print(f"{sold} sold, {remaining} left")
    assert sold + remaining == 10

"""S5: Clients that pause for a second inside a transaction, each on its own row, keep new transactions from starting.

A thread admitted 256 transactions, and as many more as had ended in the last 100 ms. One that was waiting for its client went on counting for a second.
With 1,000 such clients the median wait was a second, and a third of the transactions were refused with 40001.
"""
# Slow set: takes long, judges a time.
import asyncio
import resource

from _machines import *

CLIENTS, ROUNDS = 1000, 6
resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)


async def buy(client, fan, waits):
    await asyncio.sleep(fan / CLIENTS)
    for _ in range(ROUNDS):
        began = time.monotonic()
        try:
            await client.execute(f"BEGIN; UPDATE carts SET paid = paid + 1 WHERE fan = {fan}")
        except psycopg.errors.SerializationFailure:
            pass
        waits.append(time.monotonic() - began)
        await asyncio.sleep(1)
        await client.execute("COMMIT")


async def crowd(url):
    clients = [await psycopg.AsyncConnection.connect(url, autocommit=True) for _ in range(CLIENTS)]
    waits = []
    await asyncio.gather(*(buy(client, fan, waits) for fan, client in enumerate(clients)))
    return sorted(waits)


with cluster(gateways=1, gateway_threads=1) as s:
    owner = Session(s.url)
    owner.must("CREATE TABLE carts (fan int PRIMARY KEY, paid int)", f"INSERT INTO carts SELECT n, 0 FROM generate_series(0, {CLIENTS - 1}) n")
    waits = asyncio.run(crowd(s.url))
    median, paid = waits[len(waits) // 2], owner("SELECT sum(paid) FROM carts")
    print(f"the first statement's median was {median * 1000:.0f} ms, and the sum of payments {paid}")
    if median > 0.5:
        raise Bug(f"half of the transactions waited over {median * 1000:.0f} ms to begin")
    expect(paid, CLIENTS * ROUNDS)

"""usage: work.py URL...

Applies procrastinate's schema to an empty database. Eight workers then defer jobs and work them off. Some jobs fail once and are
retried, and some share a lock. Fails on any error, on a job that did not succeed exactly once, and on two that overlapped under a lock.
"""
import asyncio
import logging
import sys
from collections import Counter

import procrastinate
import psycopg
from clients import CLIENTS, LoggedErrors, run_clients

JOBS = 50
LOCKS = 3


def application(url):
    app = procrastinate.App(connector=procrastinate.PsycopgConnector(conninfo=url, min_size=1, max_size=3))

    @app.task(name="print_ticket", retry=2, pass_context=True)
    async def print_ticket(context, ticket, printer):
        if ticket % 10 == 0 and context.job.attempts == 0:
            raise RuntimeError("the paper jammed")
        if printer is not None:
            # Only the job's lock keeps this from losing an update.
            read = await app.connector.execute_query_one_async("SELECT pages FROM printers WHERE id = %(id)s", id=printer)
            await app.connector.execute_query_async(
                "UPDATE printers SET pages = %(pages)s WHERE id = %(id)s", id=printer, pages=read["pages"] + 1)
        await app.connector.execute_query_async("INSERT INTO printed VALUES (%(ticket)s)", ticket=ticket)

    return app, print_ticket


async def defer_and_work(await_start, number, url):
    app, task = application(url)
    async with app.open_async():
        await_start()
        worker = asyncio.create_task(app.run_worker_async(install_signal_handlers=False, fetch_job_polling_interval=1))
        for ticket in range(number * JOBS, (number + 1) * JOBS):
            printer = ticket % LOCKS if ticket % 2 else None
            await task.configure(lock=None if printer is None else f"printer {printer}").defer_async(ticket=ticket, printer=printer)
        ended = "SELECT count(*) FROM procrastinate_jobs WHERE status IN ('succeeded', 'failed')"
        while not worker.done() and (await app.connector.execute_query_one_async(ended))["count"] < CLIENTS * JOBS:
            await asyncio.sleep(0.2)
        assert not worker.done(), f"the worker stopped: {worker.exception().__cause__!r}"
        worker.cancel()
        await asyncio.gather(worker, return_exceptions=True)


def client(await_start, number, url):
    logging.disable(logging.WARNING)
    errors = LoggedErrors()
    asyncio.run(defer_and_work(await_start, number, url))
    return Counter(jobs=JOBS) + errors.seen


def main(urls):
    logging.disable(logging.WARNING)
    with procrastinate.App(connector=procrastinate.SyncPsycopgConnector(conninfo=urls[0])).open() as app:
        app.schema_manager.apply_schema()
    database = psycopg.connect(urls[0], autocommit=True)
    database.execute("CREATE TABLE printers (id int PRIMARY KEY, pages int); CREATE TABLE printed (ticket int PRIMARY KEY)")
    database.execute("INSERT INTO printers SELECT generate_series(0, %s - 1), 0", [LOCKS])
    outcomes, seconds = run_clients(client, urls)
    print(f"procrastinate: {outcomes['jobs'] / seconds:.0f} jobs a second, {dict(outcomes)}")
    jobs = CLIENTS * JOBS
    assert outcomes == Counter(jobs=jobs), "there were errors"
    for question, expected in [
        ("SELECT count(*) FROM procrastinate_jobs WHERE status = 'succeeded'", jobs),
        ("SELECT sum(attempts) FROM procrastinate_jobs", jobs + jobs // 10),
        ("SELECT count(*) FROM procrastinate_events WHERE type = 'succeeded'", jobs),
        ("SELECT count(*) FROM printed", jobs),
        ("SELECT sum(pages) FROM printers", jobs // 2),
    ]:
        (answer,) = database.execute(question).fetchone()
        assert answer == expected, f"{question} gave {answer}, not {expected}"


if __name__ == "__main__":
    main(sys.argv[1:])

"""What the programs for Python's applications share: eight clients that start together, and a record of logged errors."""
import logging
import multiprocessing
import time
import traceback
from collections import Counter

CLIENTS = 8
TIME_LIMIT_SECONDS = 1800
processes = multiprocessing.get_context("spawn")


class LoggedErrors(logging.Handler):
    """Applications log many failures and carry on."""

    def __init__(self):
        super().__init__(logging.ERROR)
        self.seen = Counter()
        logging.getLogger().addHandler(self)

    def emit(self, record):
        self.seen[f"{record.getMessage()} {record.exc_info[1]!r}" if record.exc_info else record.getMessage()] += 1


def _client(work, arguments, start, results):
    try:
        results.put(work(start.wait, *arguments))
    except Exception as error:
        start.abort()
        results.put(Counter([repr(error)]))
        traceback.print_exc()


def run_clients(work, urls, *arguments):
    """Calls `work(await_start, number, url, *arguments)` in each of eight processes, which take the URLs in turn.

    Each returns a Counter. The result is their sum, and the seconds from the start until the last had finished.
    """
    start, results = processes.Barrier(CLIENTS + 1), processes.Queue()
    for number in range(CLIENTS):
        own = (number, urls[number % len(urls)], *arguments)
        processes.Process(target=_client, args=(work, own, start, results), daemon=True).start()
    start.wait(TIME_LIMIT_SECONDS)
    began = time.monotonic()
    outcomes = sum((results.get(timeout=TIME_LIMIT_SECONDS) for _ in range(CLIENTS)), Counter())
    return outcomes, time.monotonic() - began

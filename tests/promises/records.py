"""Reading a record, and what the rules and the planted breaches share."""
import json
from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate
from typing import Any

Op = dict[str, Any]  # one line of a record
Record = dict[str, list[Op]]  # its lines, by their kinds


def load(directory):
    record = defaultdict(list)
    for path in [directory / "events.jsonl", *sorted(directory.glob("clients-*.jsonl"))]:
        for line in open(path):
            if line.endswith("\n"):
                one = json.loads(line)
                one["file"] = path.stem
                record[one["kind"]].append(one)
    return record


class Running:
    """Values in time, folded by `max` or a sum: what they had come to before any moment."""

    def __init__(self, pairs, fold=max):
        pairs = sorted(pairs)
        self.times, self.values = [time for time, _ in pairs], [0, *accumulate((value for _, value in pairs), fold)]

    def before(self, time):
        return self.values[bisect_left(self.times, time)]


def grouped(ops, key):
    groups = defaultdict(list)
    for op in ops:
        groups[key(op)].append(op)
    return groups


def host(op):
    return op["at"].split("@")[1].split(":")[0]


def ok(record, kind, test=lambda op: True):
    """An acknowledged operation, from late in the record."""
    return [op for op in record[kind] if op["outcome"] == "ok" and test(op)][-5:][0]


def tables(record):
    return [final["tables"] for final in record["final"]]


def change(record, table, edit):
    for state in tables(record):
        state[table] = edit(state[table])


def calm(record):
    """Forgets the faults, for a breach that counts only without one. Gives the record."""
    record["fault"] = []
    return record

"""Plants breaches, one at a time, in a record. Each must add a breach of the promise that it names."""

import gc
import multiprocessing
from collections import Counter

from .judge import Judge

PLANTS, shared = [], {}


def plant(id):
    return lambda edit: PLANTS.append((id, edit))


def pick(r, kind, test=lambda txn, op, res: True, db="si", outcome="ok"):
    """The last (transaction, op, result) of that kind, in a transaction with no savepoint."""
    return next(
        (txn, op, res)
        for txn in sorted(r["txn"], key=lambda it: -it["t0"])[500:]
        if txn["db"] == db and txn["outcome"] == outcome and ["save", ""] not in txn["ops"]
        for op, res in zip(txn["ops"], txn["res"])
        if op[0] == kind and test(txn, op, res)
    )


def finals(r, db="si"):
    return [one["tables"] for one in r["final"] if one["db"] == db]


def commit_of(r, txn):
    return next(one for one in r["feed"] if ["I", "marks", None, [txn["id"]]] in one["changes"])


def invent(r, t0, t1, ops, res, db="si", **more):
    r["txn"].append(
        dict(
            id=max(txn["id"] for txn in r["txn"]) + 1,
            db=db,
            at="x",
            style="alone" if len(ops) == 1 else "pipeline",
            level="default",
            ops=ops,
            res=res,
            t0=t0,
            t1=t1,
            outcome="ok",
        )
        | more
    )


def no_slot(r):
    r["start"][0]["slots"] = 0


def stale(r, table, db="si"):
    txn, op, res = pick(r, "set", lambda txn, op, res: res and op[1] == table and res[0][1] // 16 not in (0, txn["id"]), db)
    before = next(it for it in r["txn"] if it["id"] == res[0][1] // 16)
    invent(r, txn["t1"] + 1e-6, txn["t1"] + 1e-3, [["peek", table, op[2]]], [[[op[2], before["ops"][res[0][1] % 16][3], res[0][1]]]], db)


def torn(r):
    def sets(txn):
        return [(n, op, res) for n, (op, res) in enumerate(zip(txn["ops"], txn["res"])) if op[0] == "set" and res and res[0][1] // 16 not in (0, txn["id"])]

    txn, _, _ = pick(r, "set", lambda txn, *_: len(sets(txn)) == 2 and len(txn["ops"]) == 3)
    (n, a, _), (_, b, res) = sets(txn)
    p = next(it for it in r["txn"] if it["id"] == res[0][1] // 16)["ops"][res[0][1] % 16][3]
    invent(r, txn["t0"], txn["t1"], [["peek", *a[1:3]], ["peek", *b[1:3]]], [[[a[2], a[3], txn["id"] * 16 + n]], [[b[2], p, res[0][1]]]])


@plant("B5")
def stale_read(r):
    stale(r, "bare")


@plant("B5")
def stale_read_without_a_slot(r):
    stale(r, "bare"), no_slot(r)


@plant("D22")
def stale_cache(r):
    stale(r, "cold")


@plant("D39")
def stale_statement_at_read_committed(r):
    stale(r, "indexed", "rc")


@plant("B3")
def half_of_a_commit_is_read(r):
    torn(r)


@plant("B3")
def half_of_a_commit_is_read_without_a_slot(r):
    torn(r), no_slot(r)


@plant("B2")
def lost_commit(r):
    [tables["marks"].remove([pick(r, "mark")[0]["id"]]) for tables in finals(r)]


@plant("D1")
def lost_at_a_restart(r):
    finals(r)[-1]["marks"].pop()


@plant("B7")
def gateways_differ(r):
    finals(r)[1]["bare"][0][3] += 1


@plant("D4")
def failed_commit_is_applied(r):
    pick(r, "mark")[0].update(outcome="failed", code="40001")


@plant("D150")
def doubled_delta_without_a_slot(r):
    no_slot(r)
    for tables in finals(r):
        next(row for row in tables["bare"] if row[0] == 1000)[3] += 2


@plant("D150")
def wrong_counter_is_read_without_a_slot(r):
    no_slot(r)
    pick(r, "get", lambda txn, op, res: txn["style"] == "alone" and res and op[2] % 8 < 3 and op[2] > 400)[2][0][3] += 1


@plant("D360")
def doubled_delta_in_the_slot(r):
    next(
        c for c in commit_of(r, pick(r, "take", lambda txn, op, res: res and len(txn["ops"]) == 3 and txn["ops"][0][0] == "peek")[0])["changes"] if c[0] == "U"
    )[3][3] -= 3


@plant("B9")
def half_applied(r):
    commit_of(r, pick(r, "set", lambda txn, op, res: res and [o[0] for o in txn["ops"]] == ["set", "take", "add", "mark"] and txn["ops"][1][1] != op[1])[0])[
        "changes"
    ].pop(0)


@plant("B4")
def lost_update_without_a_slot(r):
    txn, op, res = pick(r, "set", lambda txn, op, res: res and txn["style"] == "alone")
    no_slot(r), invent(r, txn["t0"], txn["t1"], [op], [res])


@plant("D75")
def slot_repeats(r):
    r["feed"].append(commit_of(r, pick(r, "mark")[0]))


@plant("D75")
def slot_skips(r):
    r["feed"].remove(commit_of(r, pick(r, "mark")[0]))


@plant("D76")
def slot_is_lost(r):
    r["feed-error"].append(dict(code="55000"))


@plant("D171")
def row_in_two_partitions(r):
    (res := pick(r, "range", lambda txn, op, res: op[1] == "parted")[2]).append([res[0][0], (res[0][1] + 2) % 4, *res[0][2:]])


@plant("D171")
def row_in_no_partition(r):
    pick(r, "range", lambda txn, op, res: op[1] == "parted")[2].pop()


@plant("D149")
def index_misses_a_row(r):
    pick(r, "tagged", lambda txn, op, res: res and op[2] > 20)[2].pop()


@plant("D53")
def built_index_misses_a_row(r):
    pick(r, "where", lambda txn, op, res: res and op[1] == "shifting" and op[2] > 20)[2].pop()


@plant("D172")
def hidden_row_is_read(r):
    _, op, res = pick(r, "range", lambda txn, op, res: op[1] == "guarded")
    res.append([op[2] * 8 + 3, 3, 0, 20])


@plant("D57")
def wrong_sum(r):
    pick(r, "sum")[2][0][2] += 1


@plant("D24")
def sold_out_with_stock(r):
    invent(r, t0 := r["start"][0]["t0"], t0 + 0.01, [["take", "bare", 800, 1]], [0])


def skew(r, kind, is_hot):
    reader, read, res = pick(r, kind, lambda txn, op, res: txn["style"] == "alone" and res and is_hot(op, res) and txn["t0"] < r["end"][0]["t1"] - 8)
    writer = pick(r, "mark", lambda txn, *_: txn["style"] == "alone")[0]
    writer.update(ops=[read, ["mark", ""]], res=[res, 1], t0=reader["t0"], level="ser", style="pipeline")
    return writer


@plant("D23")
def write_skew(r):
    skew(r, "peek", lambda op, res: op[1] == "bare" and op[2] < 3)


@plant("D23")
def write_skew_on_a_total(r):
    skew(r, "total", lambda op, res: op[1:3] == ["bare", 0] and res[0][0])


@plant("D23")
def write_skew_on_a_total_whose_commit_comes_after_its_40003(r):
    writer = skew(r, "total", lambda op, res: op[1:3] == ["bare", 0] and res[0][0])
    writer.update(outcome="unknown", code="40003", t1=writer["t0"] + 2)


@plant("D26")
def two_holders(r):
    txn, op, res = pick(r, "lock", lambda txn, op, res: res and "times" in txn and op is txn["ops"][0])
    invent(r, txn["t0"], txn["t1"], [op], [res], style="steps", times=[txn["times"][0], txn["times"][-1]])


@plant("D29")
def two_holders_of_an_advisory_lock(r):
    txn, op, res = pick(r, "advisory", lambda txn, op, res: "times" in txn)
    invent(r, txn["t0"], txn["t1"], [op], [res], style="steps", times=[txn["times"][0], txn["times"][-1]])


@plant("D32")
def repeated_number(r):
    invent(r, 0, 1e9, [["next", "blocks"]], [pick(r, "next", lambda txn, op, res: op[1] == "blocks")[2]])


@plant("D135")
def falling_number(r):
    pick(r, "next", lambda txn, op, res: op[1] == "rising")[2][0][0] = -5


@plant("D5")
def wrong_status(r):
    next(one for one in r["status"] if one["status"] == "committed")["status"] = "aborted"


@plant("D170")
def overlap_is_read(r):
    (res := pick(r, "books", lambda txn, op, res: res)[2]).append([res[0][1] - 1, 99])


@plant("D170")
def overlap_is_committed(r):
    commit_of(r, pick(r, "mark")[0])["changes"] += [["I", "book", None, [-n, 7, n, 5]] for n in (1, 2)]


@plant("D31")
def duplicate_is_committed(r):
    commit_of(r, pick(r, "mark")[0])["changes"] += [["I", "names", None, [-n, 77, -n]] for n in (1, 2)]


@plant("D274")
def orphan_is_committed(r):
    commit_of(r, pick(r, "mark")[0])["changes"] += [["I", "children", None, [-1, 77]]]


@plant("D37")
def job_is_taken_twice(r):
    invent(r, 0, 1, [["work", ""]], [pick(r, "work", lambda txn, op, res: res)[2]])


@plant("D34")
def part_of_a_load(r):
    pick(r, "batches", lambda txn, op, res: res)[2][0][1] -= 1


@plant("D235")
def missed_notification(r):
    max(r["heard"], key=lambda one: len(one["ids"]))["ids"].pop(20)


@plant("D33")
def notifications_change_places(r):
    (ids := max(r["heard"], key=lambda one: len(one["ids"]))["ids"]).insert(20, ids.pop(21))


@plant("B6")
def slow_read(r):
    invent(r, 0, 2.01, [["peek", "bare", 0]], [], outcome="failed", code="40001", long=1)


@plant("B8")
def strange_error(r):
    invent(r, 0, 1, [["peek", "bare", 0]], [], outcome="failed", code="XX000")


@plant("D36")
def needless_retry(r):
    invent(r, 0, 1, [["add", "bare", 0, 1]], [], outcome="failed", code="40001")


@plant("D6")
def long_gap(r):
    t0 = r["start"][0]["t0"] + 3
    r["fault"].append(dict(fault="kill", target="machine", victim="", gateways=[], cut_off=[], t0=t0, t1=t0 + 2, well=t0 + 2, problem=None, complaint=None))
    [txn.pop("probe", 0) for txn in r["txn"] if t0 < txn["t1"] < t0 + 1.01]


def found(record):
    return Counter(id for breach in Judge(record).breaches for id in breach["ids"].split())


def attempt(n):
    id, edit = PLANTS[n]
    edit(shared["record"])  # in a forked copy
    return id, edit.__name__, found(shared["record"])[id] > shared["before"][id]


def main(record):
    gc.disable()
    shared.update(record=record, before=(before := found(record)))
    with multiprocessing.Pool(4, maxtasksperchild=1) as pool:
        results = pool.map(attempt, range(len(PLANTS)), 1)
    for id, name, caught in results:
        print("caught" if caught else "MISSED", id, name)
    print(f"{sum(caught for *_, caught in results)} of {len(results)} caught. Before any was planted: {dict(before)}")
    return int(not all(caught for *_, caught in results))

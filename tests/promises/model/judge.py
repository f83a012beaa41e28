"""Judges a record of the model's clients.

Two judges work apart. `by_order` takes only the order of commits from the slot, runs each transaction on a model, and requires that the
slot's rows, the final tables and every answer are the model's. `by_graph` needs no slot: it looks for cycles among versions and real time.
"""

import gc
import json
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from itertools import accumulate

from records import Running

from .statements import DATABASES, GROUPS, is_hidden, START, TABLES

READS = {"get", "peek", "range", "any", "where", "tagged", "rich", "sum", "top", "total", "stamp"}
LOCKS, COUNTED = {"lock", "lockn", "share", "grab", "skip"}, {"add", "take", "debit", "addall"}
SETS = {"set", "fat", "sweep", "insert", "upsert"}
WRITES = SETS | COUNTED | {"addget", "delete", "rekey"}
GROUPED = {"range", "any", "where", "tagged", "rich", "sweep", "top", "total", "grab", "skip"}
RETRY = {"40001", "40P01", "57P01", "40003", "lost"}
EARNED = {"23514": {"debit"}, "23P01": {"rebook"}, "23505": {"name", "rename", "reparent", "rekey"}, "23503": {"child"}, "42710": {"ddl"}}
OF_TABLE = dict(parted="D171 D287", guarded="D172 D184", shifting="D53 D278", indexed="D149 D260", cold="D22", bare="D189", wide="D189", nokey="D363", fired="")
SINGLE = {
    "kill": "D6",
    "restart": "D6",
    "freeze": "D6",
    "power-off": "D6",
    "empty-disk": "D6",
    "old-disk": "D6",
    "isolate": "D7",
    "deafen": "D7",
    "mute": "D7",
    "cut-link": "D7",
    "cut-one-way": "D7",
    "lossy": "D8",
    "stutter": "D8",
    "slow-disk": "D154",
    "stall": "D154",
    "lose": "D152",
    "scale": "D11",
}
NEVER = float("inf")


def keys(op):
    return range(op[2] * 8, min(op[2] * 8 + (3 if op[0] == "addall" else 8), GROUPS * 8)) if op[0] in GROUPED or op[0] == "addall" else (op[2],)


def seen(op, res):
    """What the answer says of each key that it names."""
    if op[0] in COUNTED:
        return {k: () for k in keys(op)} if res == len(keys(op)) else {} if not res else {-1: ()}
    rows = {row[0]: tuple(row[1:]) for row in res or ()}
    return rows if len(rows) == len(res or ()) else {-1: ()}


def amount(op):
    return -op[3] if op[0] in ("take", "debit") else op[3]


def answer(op, row):
    """What the statement must say of a row (p, w, n, at), or None if it must pass it over."""
    kind = op[0]
    if row is None:
        return (-1,) if kind in ("insert", "upsert") else None
    if kind in ("get", "range", "any", "lockn"):
        return row[:3]
    if kind in ("peek", "lock", "share"):
        return row[:2]
    if kind == "stamp":
        return (row[3] or 0,)
    if kind in ("where", "tagged", "top", "grab", "skip"):
        return row[:2] if row[0] == op[3] else None
    if kind == "rich":
        return row[:2] if row[2] >= op[3] else None
    if kind in ("set", "fat", "upsert", "rekey"):
        return row[1:2]
    if kind == "sweep":
        return row[1:2] if row[0] == op[4] else None
    if kind == "take":
        return () if row[2] >= op[3] else None
    if kind == "debit":
        return () if row[2] >= op[3] else "23514"
    if kind in ("add", "addall"):
        return ()
    if kind == "addget":
        return (row[2] + op[3],)
    if kind == "delete":
        return row[1:3]


def after(row, writes):
    for op, name in writes:
        if op[0] in SETS:
            row = (op[3], name, *row[2:]) if row and op[0] != "insert" else (op[3], name, START, None)
        elif op[0] in ("delete", "rekey") or row is None:
            row = None
        else:
            row = (*row[:2], row[2] + amount(op), row[3] if op[0] in ("debit", "addall") else name)
    return row


def steps(txn):
    """(place, op, result, whether it was rolled back to a savepoint) for each answered statement."""
    kinds = [op[0] for op in txn["ops"]]
    undone = range(kinds.index("save"), kinds.index("undo")) if "save" in kinds else ()
    for n, (op, res) in enumerate(zip(txn["ops"], txn["res"])):
        yield n, op, res, n in undone
        if op[0] == "rekey" and res:  # as a delete and an insert
            yield n, ["insert", op[1], op[4], op[3]], [[op[4], -1]], n in undone


def span(txn, n):
    return txn["times"][n] if "times" in txn else (txn["t0"], txn["t1"])


def sent(txn):
    return txn["times"][-1][0] if txn.get("times") else txn["t0"]


def fresh_statements(txn):
    return txn["db"] == "rc" and txn["level"] == "default"


class Judge:
    def __init__(self, record):
        self.r, self.counts, self.breaches, self.notes = record, Counter(), [], []
        self.txns = {txn["id"]: txn for txn in record["txn"]}
        self.final = {one["db"]: one["tables"] for one in reversed(record["final"])}
        self.outcomes()
        for db in DATABASES:
            mine = [txn for txn in record["txn"] if txn["db"] == db]
            order = self.by_order(db, mine)
            for rule in self.by_graph, self.counters, self.locks, self.sequences, self.constraints:
                rule(db, mine)
            self.notifications(db, mine, order)
        self.times()

    def require(self, ids, holds, what, *proof):
        self.counts[ids] += 1
        if not holds:
            self.breaches.append(dict(ids=ids, what=what, proof=proof))
        return holds

    def is_calm(self, txn):
        return not any(f["fault"] != "calm" and f["t0"] < txn["t1"] and txn["t0"] < f["well"] + 1.2 for f in self.r["fault"])

    def outcomes(self):
        marks = {id for tables in self.final.values() for [id] in tables["marks"]}
        self.committed, self.doubtful = set(), set()
        for id, txn in self.txns.items():
            marked, kinds = txn["ops"][-1][0] == "mark", {op[0] for op in txn["ops"]}
            if txn["outcome"] == "ok" or id in marks:
                self.committed.add(id)
            elif txn["outcome"] == "unknown" and not marked:
                self.doubtful.add(id)
            if marked and txn["outcome"] == "ok":
                self.require("B2 D2 D3", id in marks, "an acknowledged commit is missing", txn)
            elif marked and txn["outcome"] != "unknown":
                self.require("D4", id not in marks, "a failed transaction was applied", txn)
            if code := txn.get("code"):
                frozen = code == "hang" and any(
                    txn["at"] in f["cut_off"] and f["t0"] < txn["t1"] and txn["t0"] < f["t1"] and f["t1"] - f["t0"] > 30 for f in self.r["fault"]
                )
                self.require(
                    "D9" if code == "hang" else "B8",
                    code in RETRY or frozen or "hasty" in txn and code in ("57014", "55P03") or kinds & EARNED.get(code, set()),
                    f"error {code}",
                    txn,
                )
                if code == "40003":
                    self.require("D206", txn["outcome"] == "unknown" and not kinds <= READS, "40003 for what is no commit", txn)
                if code == "40P01":
                    self.require("D94", not kinds <= READS, "a plain query was in a deadlock", txn)
            if txn["style"] in ("alone", "query") and not txn.get("long") and self.is_calm(txn):
                self.require("D36", code != "40001", "40001 with no fault, for what the gateway is to retry", txn)
            elif txn["style"] in ("pipeline", "implicit") and not kinds & (LOCKS | {"advisory"}) and "hasty" not in txn and self.is_calm(txn):
                self.require("D36", code != "40001", "40001 with no fault for a pipeline" + " that has a ROLLBACK TO" * ("undo" in kinds), txn)
            if fresh_statements(txn) and "ddl" not in kinds and self.is_calm(txn):
                self.require("D39", code != "40001", "40001 with no fault at READ COMMITTED" + ", after a ROLLBACK TO" * ("undo" in kinds), txn)
        for one in self.r["status"]:
            self.require(
                "D5 D223",
                one["status"] == ("committed" if one["id"] in marks else "aborted"),
                f"pg_xact_status says {one['status']}",
                one,
                self.txns[one["id"]],
            )
        for one in self.r["final"]:
            self.require("D1" if one["when"] == "after a restart of everything" else "B7", one["tables"] == self.final[one["db"]], "the final tables differ", one["at"], one["db"])
        for one in self.r["verify"]:
            self.require("B7", one["agreed"], "verify failed", one)
        for one in self.r["fault"] + self.r["relapse"] + self.r["verify"]:
            self.require("D9", not one["problem"], "not healthy after 90 s", one)
            if "fault" in one and (one["complaint"] or "scale" in one["fault"] or one["fault"] == "rolling-restart"):
                self.require("D11", not one["complaint"], "an operator's command failed", one)
        self.require("D10", not self.r["panics"][0]["lines"], "a panic", self.r["panics"][0]["lines"][:3])
        assert not self.r["workers"][0]["failed"], "a worker of the recorder failed"

    def by_order(self, db, mine):
        first = {(t, k): (k % 4, 0, START, None) for t in TABLES for k in range(GROUPS * 8)}
        for t in TABLES:
            count = sum(not is_hidden(t, k) for k in range(GROUPS * 8))
            first[t, "sum"] = count, count * START, 0
        places, rows = {key: [0] for key in first}, {key: [row] for key, row in first.items()}
        order, sents, lsn, side = {}, [], 0, defaultdict(dict)
        self.require(
            "D76",
            self.r["fed"][0]["whole"] and all(e["code"] in RETRY | {"55006"} for e in self.r["feed-error"]),
            "the slot did not reach the end, or failed",
            [e for e in self.r["feed-error"] if e["code"] not in RETRY | {"55006"}][:3],
        )
        for commit in self.r["feed"]:
            if commit["db"] != db or not commit["changes"]:
                continue
            self.require("D75", commit["lsn"] > lsn, "LSNs do not rise", commit)
            lsn, got, ids = commit["lsn"], {}, set()
            for what, table, old, new in commit["changes"]:
                if table == "marks":
                    ids.add(new[0])
                elif what == "T":
                    got |= {(table, k): None for k in range(GROUPS * 8)}
                elif table in TABLES:
                    key = table, (new or old)[0]
                    was = got.get(key, rows[key][-1])
                    self.require("D120", (what == "I") == (was is None), "a subscriber could not apply this change", commit, key, was)
                    got[key] = row = new and tuple(new[1:])
                    ids |= {row[n] // 16 for n in (1, 3) if row and row[n] and row[n] != (rows[key][-1] or [None] * 4)[n]}
                elif table != "bulk":
                    side[table].pop((old or new)[0], None)
                    if new:
                        side[table][new[0]] = new[1:]
            touched = {change[1] for change in commit["changes"]}
            if "book" in touched:
                books = sorted(side["book"].values())
                self.require("D170", all(a[0] != b[0] or a[2] <= b[1] for a, b in zip(books, books[1:])), "committed bookings overlap", commit)
            if "names" in touched:
                self.require("D31 D187", all(len(set(column)) == len(column) for column in zip(*side["names"].values())), "a committed duplicate", commit)
            if touched & {"parents", "children"}:
                self.require("D32 D274", all(parent in side["parents"] for [parent] in side["children"].values()), "a committed orphan", commit)
            sents.append(0)
            place, txn = len(sents), self.txns.get(min(ids, default=0))
            if (got or ids - {-1}) and self.require("D75 B9", len(ids) == 1 and txn, "a commit is not one transaction", commit, [rows[key][-1] for key in got]):
                self.require("D4 D75", txn["id"] not in order and txn["outcome"] in ("ok", "unknown"), "applied twice, or after it failed", commit, txn)
                order[txn["id"]], sents[-1] = place, sent(txn)
                self.committed.add(txn["id"])
                if len(txn["res"]) == len(txn["ops"]):
                    own = defaultdict(list)
                    for n, op, res, undone in steps(txn):
                        for k in seen(op, res) if op[0] in WRITES and not undone else ():
                            own[op[1], k].append((op, txn["id"] * 16 + n))
                        if op[:2] == ["fill", "bulk"]:
                            self.require("D34 D75", sum(c[2] for c in commit["changes"] if c[:2] == ["I", "bulk"]) == op[2], "the slot has part of a load", txn)
                    for key in (own.keys() | got.keys()) & rows.keys():
                        self.require(
                            "B4 B9 D90 D150 D360",
                            after(rows[key][-1], own[key]) == got.get(key, rows[key][-1]),
                            "a commit's rows are not what its statements made",
                            key,
                            rows[key][-1],
                            commit,
                            txn,
                        )
            for key, row in got.items():
                was, total = rows[key][-1], (key[0], "sum")
                if row == was and len(got) > 100:
                    continue
                self.require("D24 D31", not row or row[2] >= 0, "a counter passed its bound", commit)
                places[key].append(place), rows[key].append(row)
                count, n, w = rows[total][-1]
                for sign, one in (-1, was), (1, row):
                    if one:
                        count, n, w = count + sign, n + sign * one[2], w + sign * one[1]
                places[total].append(place), rows[total].append((count, n, w))
        if self.r["fed"][0]["whole"]:
            for t in TABLES:
                model = [[k, *row[:3]] for k in range(GROUPS * 8) if (row := rows[t, k][-1])]
                self.require(
                    "B2 D75",
                    model == self.final[db][t],
                    "the table is not what the slot's commits make",
                    db,
                    t,
                    [r for r in model if r not in self.final[db][t]][:5],
                )
        acknowledged = Running((txn["t1"], order[txn["id"]]) for txn in mine if txn["outcome"] == "ok" and txn["id"] in order)
        sents, observed = list(accumulate(sents, max)), []
        holders = defaultdict(list)

        def advisory(txn):
            return next((op[2] for op in txn["ops"] if op[0] == "advisory"), None)

        for id, place in order.items():
            holders[advisory(self.txns[id])].append(place)
        horizon = NEVER if self.r["fed"][0]["whole"] else sents[-1] - 60

        def mask(key, lo, hi, fits):
            """A bit for each snapshot from lo to hi at which the key's row fits."""
            at, bits = places[key], 0
            for n in range(bisect_right(at, lo) - 1, bisect_right(at, hi)):
                if fits(rows[key][n]):
                    bits |= (1 << min(at[n + 1] if n + 1 < len(at) else NEVER, hi + 1) - lo) - (1 << max(at[n] - lo, 0))
            return bits

        def history(op, lo, hi):
            return {
                k: list(zip(places[op[1], k], rows[op[1], k]))[max(0, bisect_right(places[op[1], k], lo) - 2) : bisect_right(places[op[1], k], hi) + 1][:14]
                for k in (keys(op) if op[0] != "sum" else ["sum"])
            }

        for txn in mine:
            if txn["t1"] > horizon:
                continue
            place, own, saved, rc = order.get(txn["id"]), {}, {}, fresh_statements(txn)
            begins = next((n for n, op in enumerate(txn["ops"]) if op[0] != "save"))
            if len(txn["res"]) <= begins:
                continue
            lo, hi = acknowledged.before(span(txn, begins)[0]), min(bisect_left(sents, txn["t1"]), place - 1 if place else NEVER)
            if not self.require("B5 D75", lo <= hi, "the order of commits is against real time", txn, lo, hi):
                continue
            everything = common = (1 << hi - lo + 1) - 1
            is_serial = True
            for n, op, res, undone in steps(txn):
                kind = op[0]
                if kind == "save":
                    saved = dict(own)
                elif kind == "undo":
                    own = saved
                if kind not in READS and kind not in WRITES and kind not in LOCKS:
                    continue
                ids = (
                    ("D39 " if rc else "D20 ")
                    + "B3 B5 D21 "
                    + OF_TABLE[op[1]]
                    + " D24" * (kind == "take")
                    + " D40" * ("long" in txn)
                    + " D57" * (kind == "sum")
                )
                bits = window = everything >> (skip := max(0, acknowledged.before(span(txn, n)[0]) - lo)) << skip if rc else everything
                if kind == "sum":
                    bits &= mask((op[1], "sum"), lo, hi, tuple(res[0]).__eq__)
                elif kind == "total":
                    team = [(op[1], k) for k in keys(op) if not is_hidden(op[1], k)]
                    points = sorted({lo, hi + 1, *(at for key in team for at in places[key][bisect_right(places[key], lo) : bisect_right(places[key], hi)])})

                    def totals(at):
                        some = [row for key in team if (row := after(rows[key][bisect_right(places[key], at) - 1], own.get(key, ()))) and row[0] == op[3]]
                        return [[len(some), sum(row[2] for row in some), sum(row[1] for row in some)]]

                    for at, until in zip(points, points[1:]):
                        if res != totals(at):
                            bits &= ~((1 << until - lo) - (1 << at - lo))
                    # A commit that was answered with 40003 may come after `hi`.
                    is_serial &= not place or res == totals(place - 1)
                else:
                    said = seen(op, res)
                    if not said.keys() <= {k for k in keys(op) if not is_hidden(op[1], k)}:
                        bits = 0
                    for k in keys(op):
                        if is_hidden(op[1], k) or kind == "skip" and k not in said or kind == "top" and k > min(said, default=k):
                            continue
                        key, want = (op[1], k), said.get(k)
                        writes = own.get(key, ())

                        def fits(row):
                            return answer(op, after(row, writes) if writes else row) == want

                        loosely = (
                            (lambda row: after(row, writes) is not None) if kind in COUNTED and want is not None else fits
                        )  # a delta's bound counts at its commit
                        one = mask(key, lo, hi, loosely)
                        bits &= (window if one & window else 0) if rc and kind not in READS else one
                        if place:
                            at_commit = fits(rows[key][bisect_left(places[key], place) - 1])
                            is_serial &= at_commit or undone and kind in COUNTED
                            if want is not None and kind not in READS and not undone:
                                self.require(
                                    "D26 D113" if kind in LOCKS else "D24 D38" if kind in COUNTED else "B4",
                                    at_commit,
                                    f"{kind}: its row was another at the commit",
                                    n,
                                    txn,
                                    history(op, lo, place),
                                    place,
                                )
                        if want is not None and kind in WRITES:
                            own[key] = (*writes, (op, txn["id"] * 16 + n))
                if not self.require(
                    ids, bits, f"{kind} {op[1]}: no snapshot in its time gives this answer", n, txn, lo, hi, None if bits else history(op, lo, hi)
                ):
                    break
                if not rc:
                    common &= bits
                    if not self.require(
                        "B3 D20",
                        common,
                        "no one snapshot gives all of a transaction's answers",
                        n,
                        txn,
                        lo,
                        hi,
                        None if common else [history(it, lo, hi) for it in txn["ops"][: n + 1] if it[1] in TABLES],
                    ):
                        break
            else:
                if txn["outcome"] == "ok":
                    self.require("B2 D75", place or not own and txn["ops"][-1][0] != "mark", "the slot lacks an acknowledged commit", txn)
                if place and txn["level"] == "ser":
                    self.require(
                        "D23",
                        is_serial,
                        "a serializable writer's reads had changed at its commit",
                        txn,
                        place,
                        None if is_serial else [history(it, lo, place) for it in txn["ops"] if it[1] in TABLES],
                    )
                elif place and not rc and own:
                    passed = any(places[key][bisect_left(places[key], place) - 1] > lo + common.bit_length() - 1 for key in own)
                    if passed:
                        self.require(
                            "D25",
                            is_serial,
                            "deltas passed one another although other reads had changed",
                            txn,
                            place,
                            None if is_serial else [history(it, lo, place) for it in txn["ops"] if it[1] in TABLES],
                        )
                if place and not rc and (lock := advisory(txn)) is not None and (turn := bisect_left(holders[lock], place)):
                    self.require("D29 D128", lo + common.bit_length() > holders[lock][turn - 1], "it missed what the last holder of its advisory lock did", txn)
                if not rc and txn["res"]:
                    observed.append((txn, lo + (common & -common).bit_length() - 1, lo + common.bit_length() - 1))
        known = Running((txn["t1"], least) for txn, least, _ in observed)
        for txn, _, most in observed:
            self.require("B5", most >= known.before(txn["t0"]), "it missed a commit that an earlier reader had seen", txn)
        return order

    def by_graph(self, db, mine):
        edges, successor, reads, moments = defaultdict(list), {}, [], []
        written = {}
        for txn in mine:
            id, last = txn["id"], {}
            for n, op, res, undone in steps(txn):
                if op[1] not in TABLES or op[0] in COUNTED or op[0] in ("sum", "total", "stamp", "addget"):
                    continue
                for row in res or ():
                    w = row[1] if op[0] in WRITES else row[2]
                    if op[0] in WRITES and not undone:
                        last[op[1], row[0]] = id * 16 + n
                    if w < 0 or w // 16 == id:
                        continue
                    version = op[1], row[0], w
                    if op[0] in WRITES and not undone and id in self.committed:
                        self.require(
                            "B4", successor.setdefault(version, id) == id, "two commits replaced one version", version, txn, self.txns[successor[version]]
                        )
                    if op[0] in READS or not fresh_statements(txn):
                        reads.append((txn, (id, n if fresh_statements(txn) else 0), version))
            if id in self.committed:
                written[id] = last
                moments += [(sent(txn), 1, id)] + [(txn["t1"], 0, id)] * (txn["outcome"] == "ok")
        snapshots = set()
        for txn, snapshot, version in reads:
            writer, id = version[2] // 16, txn["id"]
            if writer:
                is_known = writer in written and len(self.txns[writer]["res"]) == len(self.txns[writer]["ops"])
                self.require(
                    "B3 D20 D4",
                    written[writer].get(version[:2]) == version[2] if is_known else writer in self.committed or writer in self.doubtful,
                    "a read of what was never committed",
                    version,
                    txn,
                    self.txns.get(writer),
                )
                edges[writer].append(snapshot)
            if (following := successor.get(version, id)) != id:
                edges[snapshot].append(following)
            if snapshot not in snapshots:
                snapshots.add(snapshot)
                moments += (span(txn, snapshot[1])[0], 1, snapshot), (txn["t1"], 0, snapshot)
                edges[snapshot] += [id] * (id in self.committed)
        for (_, _, w), id in successor.items():
            edges[w // 16].append(id)
        serial = defaultdict(list)

        def is_serializable(id):
            return id in self.committed and self.txns[id]["level"] == "ser"

        for txn, _, version in reads:
            if is_serializable(id := txn["id"]):
                serial[version[2] // 16] += [id] * is_serializable(version[2] // 16)
                serial[id] += [following] * (following != id and is_serializable(following)) if (following := successor.get(version)) else []
        moments.sort(key=lambda it: it[:2])
        for n, (_, begins, node) in enumerate(moments, 1):
            edges[-n].append(-n - 1)
            edges[-n if begins else node].append(node if begins else -n)
        for ids, graph, count in ("B3 B5 D20", edges, len(snapshots)), ("D23", serial, len(serial)):
            self.counts[ids] += count
            ring = [node for node in cycle(graph) if not isinstance(node, int) or node > 0]
            self.require(ids, not ring, "a cycle of versions and real time", ring[:20], [self.txns.get(n if isinstance(n, int) else n[0]) for n in ring[:6]])

    def counters(self, db, mine):
        """Needs no slot. A lasting row's counter is the sum of the deltas that came before, and of some that were under way."""
        deltas, reads = defaultdict(list), defaultdict(list)
        for txn in mine:
            sums, is_whole = defaultdict(int), len(txn["res"]) == len(txn["ops"])
            for _, op, res, undone in steps(txn):
                if op[0] in COUNTED or op[0] == "addget":
                    for k in seen(op, res):
                        sums[op[1], k] += amount(op) * (not undone)
                elif op[0] in ("get", "range", "any", "lockn"):
                    for k, _, _, value in res:
                        if k % 8 < 4 and (op[1], k) not in sums:
                            reads[op[1], k].append((txn["t0"], txn["t1"], value, txn))
            if txn["id"] in self.committed and is_whole:
                for key, total in sums.items():
                    deltas[key].append((sent(txn), txn["t1"] if txn["outcome"] == "ok" else NEVER, total, True))
            elif txn["id"] in self.committed or txn["id"] in self.doubtful:
                for op in txn["ops"]:
                    for k in keys(op) if op[0] in COUNTED or op[0] == "addget" else ():
                        deltas[op[1], k].append((txn["t0"], NEVER, amount(op), False))

        def reachable(rest, amounts):
            bits = 1
            for one in amounts:
                bits, rest = bits | bits << abs(one), rest - min(one, 0)
            return rest >= 0 and bits >> rest & 1

        for t in TABLES:
            for k, _, _, value in self.final[db][t]:
                if k % 8 < 4:
                    all = sorted(deltas[t, k])
                    self.require(
                        "B4 D150 D4",
                        reachable(value - START - sum(d[2] for d in all if d[3]), [d[2] for d in all if not d[3]]),
                        "a counter is not the sum of its deltas",
                        db,
                        t,
                        k,
                        value,
                    )
                    done, open, n = START, [], 0
                    for t0, t1, value, txn in sorted(reads[t, k], key=lambda it: it[0]):
                        while n < len(all) and all[n][0] < t1:
                            open.append(all[n])
                            n += 1
                        done, open = done + sum(d[2] for d in open if d[1] < t0), [d for d in open if d[1] >= t0]
                        self.require("B5 D150", reachable(value - done, [d[2] for d in open if d[0] < t1]), "a counter was read that no deltas give", t, k, txn)

    def locks(self, db, mine):
        holds = defaultdict(list)
        for txn in mine:
            for n, op, res, undone in steps(txn) if txn["outcome"] == "ok" and "times" in txn else ():
                if not undone and res and (op[0] in LOCKS or op[0] == "advisory"):
                    for k in [op[2]] if op[0] == "advisory" else seen(op, res):
                        holds[op[1], k].append((txn["times"][n][1], sent(txn), op[0] == "share", txn["id"]))
        for (table, k), all in holds.items():
            open = []
            for one in sorted(all):
                open = [it for it in open if it[1] > one[0]]
                rivals = [self.txns[it[3]] for it in open if it[3] != one[3] and not (it[2] and one[2])]
                self.require("D26 D95 D37" if table else "D29", not rivals, "two holders of one lock committed", table, k, self.txns[one[3]], rivals[:1])
                open.append(one)

    def sequences(self, db, mine):
        draws = defaultdict(list)
        for txn in mine:
            for n, op, res, _ in steps(txn):
                if op[0] in ("next", "job"):
                    draws[op[1] or "serial"].append((*span(txn, n), res[0][0], txn))
        for name, all in draws.items():
            latest, counts = Running((t1, value) for _, t1, value, _ in all), Counter(it[2] for it in all)
            for t0, _, value, txn in all:
                self.require("D32" + " D295" * (name == "blocks"), counts[value] == 1, "a number came twice", name, txn)
                if name != "blocks":
                    self.require("D117 D135", value > latest.before(t0), "a number is not above an earlier one", name, latest.before(t0), txn)

    def constraints(self, db, mine):
        taken, made, loads = {}, {}, {}
        for txn in mine:
            for _, op, _, _ in steps(txn):
                if op[0] == "fill" and txn["id"] in self.committed:
                    loads[txn["id"]] = op[1], op[2], txn
        for txn in mine:
            for _, op, res, _ in steps(txn):
                alone = len(txn["ops"]) == 1
                if op[0] == "books":
                    res = sorted(res)
                    self.require("D170", all(a[1] <= b[0] for a, b in zip(res, res[1:])), "overlapping bookings were read", txn)
                elif op[0] == "names":
                    self.require("D31 D187", all(len(set(column)) == len(column) for column in list(zip(*res))[: 1 + alone]), "a duplicate was read", txn)
                elif op[0] == "orphans":
                    self.require("D32", not res or ["timing", "", "DEFERRED"] in txn["ops"], "an orphan was read", txn)
                elif op[0] == "job" and txn["id"] in self.committed:
                    made[res[0][0]] = txn
                elif op[0] == "work" and txn["id"] in self.committed:
                    for job, maker in res or ():
                        self.require(
                            "D37",
                            taken.setdefault(job, txn) is txn and (maker in self.committed or maker in self.doubtful),
                            "a job was taken twice, or never made",
                            txn,
                            taken[job],
                        )
                elif op[0] == "batches":
                    newest = max((id for id, (table, _, it) in loads.items() if table == op[1] and it["outcome"] == "ok" and it["t1"] < txn["t0"]), default=0)
                    self.require(
                        "D34",
                        len(res) == 1 and res[0][0] >= newest and loads.get(res[0][0], (0, 0))[1] == res[0][1] if res else not newest,
                        "part of a load, or an old one",
                        txn,
                    )
        left = {job for job, _ in self.final[db]["jobs"]}
        unsure = sum(2 for txn in mine if txn["outcome"] == "unknown" for op in txn["ops"] if op[0] == "work")
        self.require("B2 D37", not left & taken.keys() and len(made.keys() - taken.keys() - left) <= unsure, "jobs are lost, or came back")

    def notifications(self, db, mine, order):
        def notifies(txn):
            kinds = [op[0] for op in txn["ops"]]
            return "notify" in kinds and not ("save" in kinds and kinds.index("save") < kinds.index("notify") < kinds.index("undo"))

        senders = {txn["id"]: txn for txn in mine if txn["id"] in self.committed and notifies(txn)}
        for one in self.r["heard"]:
            if one["db"] == db and (ids := one["ids"]):
                about = {**one, "ids": len(ids)}
                if not self.require("D33 D236", len(set(ids)) == len(ids) and set(ids) <= senders.keys(), "heard twice, or never sent", about):
                    continue
                until = NEVER if one["whole"] else sent(senders[ids[-1]])
                missed = {id for id, txn in senders.items() if txn["outcome"] == "ok" and sent(txn) > one["t0"] and txn["t1"] < until} - set(ids)
                self.require("D33 D235", not missed, "a listener missed a notification", about, [senders[id] for id in missed][:2])
                for a, b in zip(ids, ids[1:]):
                    self.require("D33", senders[b]["outcome"] != "ok" or senders[b]["t1"] > sent(senders[a]), "heard against real time", about, a, b)
                    self.require("D33", order.get(a, 0) < order.get(b, NEVER), "heard in another order than the slot's", about, a, b)

    def times(self):
        def weigh(t0, t1):
            def during(kind):
                return [one for one in self.r[kind] if one.get("t0", one["t1"] - 1.5) < t1 and one["t1"] > t0]

            return dict(
                took=round(t1 - t0, 3),
                faults=[
                    f"{f['fault']} {f['target']} {f['victim']} +{t0 - f['t0']:.2f}/{f['t1'] - f['t0']:.1f}"
                    for f in self.r["fault"]
                    if f["t0"] < t1 and t0 < f["well"] + 1
                ],
                busy=max((b["share"] for b in during("busy")), default=None),
                sync=round(max((s["t1"] - s["t0"] for s in during("slow-sync")), default=0), 2),
                late=round(max((s["t1"] - s["t0"] for s in during("late")), default=0), 2),
            )

        stops = [
            f
            for f in self.r["fault"]
            if f["fault"] in ("freeze", "flap", "stall", "stutter", "replace", "old-disk", "put-back", "full-disk") or "flurry" in f["fault"]
        ]
        self.longest = 0
        for txn in self.r["txn"]:
            if all(op[0] in READS and op[0] != "sum" for op in txn["ops"]) and txn["style"] in ("alone", "steps"):
                for t0, t1 in txn.get("times") or [(txn["t0"], txn["t1"])] * (txn["style"] == "alone"):
                    t1 = t1 or txn["t1"]
                    is_stopped = t1 - t0 > 1 and any(txn["at"] in f["gateways"] and f["t0"] < t1 and t0 < f["t1"] for f in stops)
                    if txn.get("code") == "57014" and t1 == txn["t1"] and not is_stopped:  # no timeout is over 100 ms
                        self.require("D59", t1 - t0 < 1.1, "a query outlasted its timeout by a second", t1 - t0 > 1.1 and weigh(t0, t1), txn)
                    if t1 - t0 <= 2:
                        self.longest = max(self.longest, t1 - t0)
                        self.counts["B6"] += 1
                        self.counts["D203"] += 1
                    elif not is_stopped:
                        self.longest = max(self.longest, t1 - t0)
                        self.require(
                            "B6",
                            False,
                            f"a read took over {'2.5' if t1 - t0 > 2.5 else '2.1' if t1 - t0 > 2.1 else '2.0'} s, {txn.get('code', 'ok')}",
                            weigh(t0, t1),
                            txn,
                        )
                        self.require("D203", t1 - t0 <= 2.25, "a read took over 2.25 s", weigh(t0, t1), txn)
        self.gaps = []
        for host in self.r["start"][0]["gateways"]:
            for probe in "read", "write":
                done = sorted(txn["t1"] for txn in self.r["txn"] if txn.get("probe") == probe and txn["at"] == host and txn["outcome"] == "ok")
                for f in self.r["fault"]:
                    if f["fault"] in SINGLE and host not in f["cut_off"] and not f["target"].startswith(("two", "whole", "all", "every")):
                        near = done[max(0, bisect_left(done, f["t0"]) - 1) : bisect_left(done, f["well"]) + 1]
                        gap, t0 = max(((b - a, a) for a, b in zip(near, near[1:])), default=(99, f["t0"]))
                        self.gaps.append(gap)
                        self.require(
                            SINGLE[f["fault"]], gap < 1, f"a gap of {probe}s at {f['fault']} {f['target']}", None if gap < 1 else weigh(t0, t0 + gap), host
                        )

    def verdicts(self):
        applied, broken = Counter(), Counter(id for breach in self.breaches for id in breach["ids"].split())
        for ids, count in self.counts.items():
            applied.update(dict.fromkeys(ids.split(), count))
        return {id: [applied[id], broken[id]] for id in sorted(applied, key=lambda id: (id[0], int(id[1:])))}


def cycle(edges):
    state = {}
    for root in list(edges):
        if root in state:
            continue
        path, state[root] = [(root, iter(edges[root]))], 1
        while path:
            for node in path[-1][1]:
                if state.get(node) == 1:
                    nodes = [it for it, _ in path]
                    return nodes[nodes.index(node) :]
                if node not in state:
                    state[node] = 1
                    path.append((node, iter(edges.get(node, ()))))
                    break
            else:
                state[path.pop()[0]] = 2
    return []


def main(directory, record):
    gc.disable()
    judge = Judge(record)
    (directory / "breaches.jsonl").write_text("".join(json.dumps(it) + "\n" for it in judge.breaches[:5000]))
    busy = [one["share"] for one in record["busy"]]
    summary = dict(
        command=record["start"][0]["command"],
        transactions=dict(Counter(txn.get("code", txn["outcome"]) for txn in record["txn"])),
        statements=sum(len(txn["res"]) for txn in record["txn"]),
        fed=len(record["feed"]),
        faults=dict(Counter(f["fault"] for f in record["fault"])),
        busy=round(sum(busy) / len(busy), 2),
        longest_read=round(judge.longest, 3),
        longest_gap=round(max(judge.gaps, default=0), 2),
        breaches=dict(Counter(f"{it['ids']}: {it['what']}" for it in judge.breaches)),
    )
    for name, value in summary.items():
        print(name, *(f"\n    {count} x {what}" for what, count in value.items()) if name == "breaches" else [value])
    (directory / "summary.json").write_text(json.dumps(summary | dict(verdicts=judge.verdicts())))
    for id, (applied, broken) in judge.verdicts().items():
        print(f"{id:4}", f"BROKEN {broken} of {applied}" if broken else f"held   {applied}")
    return int(bool(judge.breaches))

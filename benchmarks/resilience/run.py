#!/usr/bin/env python3
"""What pauses, slow subscribers and overload cost a sale. Each experiment prints its figures as CSV."""

import argparse
import contextlib
import math
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from statistics import mean, median
from urllib.request import urlopen

from cluster import Cluster, Sale, frozen, pause_one_percent, repeating, signal_all, slowed
from cluster import disk_mib, memory_mib, processor_seconds, stolen_seconds

FIGURES = "commits_per_s,read_p50,read_p99,read_p999,commit_p50,commit_p99,commit_p999,errors"
ROLES = ("gateway", "checker", "journal", "sequencer", "router", "storage")


def row(*values):
    print(*values, sep=",", flush=True)


def figures(summary):
    ranks = ("p50", "p99", "p999")
    latencies = [round((summary[kind] or {}).get(rank, 0), 1) for kind in ("read_ms", "commit_ms") for rank in ranks]
    errors = sum(summary["errors"].values()) if "errors" in summary else summary["failed"]
    return [round(summary["commits_per_s"]), *latencies, errors]


def measure(cluster, name, disturb=lambda seconds: None):
    """One sale, during which `disturb` is called."""
    seconds = cluster.options.seconds
    cluster.wait_for_health()
    counters = ("gateway_attempts_void_total", "sequencer_generations_total")
    before, sale = cluster.total(*counters), cluster.sell(seconds)
    disturb(seconds)
    summary = sale.summary()
    row(name, *figures(summary), *(now - then for now, then in zip(cluster.total(*counters), before)))


def journals(cluster):
    """Every journal is paused 1% of the time: its leader alone, or all three replicas."""
    row("run", FIGURES, "voids", "generations")
    replicas = cluster.processes("journal")
    groups = sorted({replica["group"] for replica in replicas})

    def follow_leaders():
        time.sleep(2)
        replicas[:] = cluster.processes("journal")

    with repeating(follow_leaders):
        measure(cluster, "undisturbed")
        for kind in ("leader", "whole"):

            def pids_of(group):
                return [it["pid"] for it in replicas if it["group"] == group and (kind == "whole" or it["leader"])]

            for ms in cluster.options.pauses:
                measure(cluster, f"{kind} {ms}", lambda seconds: pause_one_percent(groups, pids_of, ms / 1000, seconds))
            measure(cluster, "undisturbed")


def appends_by_journal(cluster):
    appends = Counter()
    for replica in cluster.processes("journal"):
        appends[replica["group"]] += replica["metrics"].get("journal_appends_total", 0)
    return appends


def busy_journal(cluster):
    """How appends are spread over the journals. Then the busiest one's leader is stopped for 10 ms in every 15."""
    row("run", FIGURES, "most_appends_of_mean", "victims_appends_of_mean")

    def sell(name, victim=None):
        before = appends_by_journal(cluster)
        leaders = [it["pid"] for it in cluster.processes("journal") if it["group"] == victim and it["leader"]]
        with slowed(leaders, stopped_s=0.01, running_s=0.005):
            summary = cluster.sell(cluster.options.seconds).summary()
        appends = appends_by_journal(cluster) - before
        ((busiest, most),), average = appends.most_common(1), appends.total() / len(before)
        row(name, *figures(summary), round(most / average, 2), round(appends[victim or busiest] / average, 2))
        return busiest

    sell("one is busy", victim=sell("undisturbed"))


def roles(cluster):
    """Every process is paused 1% of the time for 100 ms: all roles together, then each role alone."""
    row("run", FIGURES, "voids", "generations")
    measure(cluster, "undisturbed")
    for role in (None, *cluster.options.roles):
        pids = [process["pid"] for process in cluster.processes(role)]
        measure(cluster, role or "all", lambda seconds: pause_one_percent(pids, lambda pid: [pid], 0.1, seconds))


def replicas_by_range(cluster):
    ranges = {}
    for process in cluster.processes("storage"):
        for name in process["ranges"]:
            ranges.setdefault(name, []).append(process)
    return list(ranges.values())


def in_phases(cluster, phases):
    """One sale, through phases of (name, seconds, disturbance). Sums up the seconds of each name, and again only
    those in which the host took no more than usual from this machine."""
    cluster.wait_for_health()
    sale, names, stolen = cluster.sell(sum(seconds for _, seconds, _ in phases)), ["warm-up"], {}

    def sample():
        second, before = sale.second(), stolen_seconds()
        sale.sleep_until(second + 1)
        stolen[second] = round(stolen_seconds() - before, 2)

    with repeating(sample):
        for name, seconds, disturbance in phases:
            names += [name] * seconds
            with disturbance:
                sale.sleep_until(len(names))
    timeline = sale.summary()["timeline"]
    seconds = [(name, stolen.get(at, 0), figures(timeline[at])) for at, name in enumerate(names) if at > 0]
    row("second", "phase", "stolen_s", FIGURES)
    for at, (name, taken, values) in enumerate(seconds, 1):
        row(at, name, taken, *values)
    row("# means of the seconds", "seconds", "stolen_s", FIGURES)
    for label, most in (("", math.inf), (" (quiet)", median(taken for _, taken, _ in seconds))):
        for name in dict.fromkeys(names[1:]):
            chosen = [[taken, *values] for it, taken, values in seconds if it == name and taken <= most]
            row(f"# {name}{label}", len(chosen), *(round(mean(column), 2) for column in zip(*chosen)))
    report_recovery(cluster)


def undisturbed(seconds, name="undisturbed"):
    return name, seconds, contextlib.nullcontext()


def frozen_and_back(cluster, victim, seconds, hamper=frozen):
    def is_level():
        (now,) = [it for it in cluster.processes("storage") if it["node"] == victim["node"]]
        return now["ready"] and (now["lag_ms"] or 0) < 500

    @contextlib.contextmanager
    def watched():
        row(f"# level {cluster.wait_for(is_level)} s after {seconds} s frozen")
        yield

    return [(f"frozen for {seconds} s", seconds, hamper([victim["pid"]])), ("catching up", 10, watched())]


def laggards(cluster):
    """In turns with calm, ten subscribers are slowed to a tenth. Then one is frozen until it needs a replay."""
    seconds, firsts, phases = cluster.options.seconds, [replicas[0] for replicas in replicas_by_range(cluster)], []
    for _ in range(cluster.options.turns):
        ten_slowed = ("ten slowed", seconds, slowed([first["pid"] for first in firsts[-10:]]))
        phases += [undisturbed(seconds), ten_slowed, undisturbed(1, "just after")]
    in_phases(cluster, phases + frozen_and_back(cluster, firsts[0], 24))


def returning_store(cluster: Cluster) -> None:
    """A subscriber is frozen for --freeze-seconds, and then killed. How soon is its next process current again?"""
    victim, routers = replicas_by_range(cluster)[0][0], [it["pid"] for it in cluster.processes("router")]

    def is_current() -> bool:
        (now,) = [it for it in cluster.processes("storage") if it["node"] == victim["node"]]
        return bool(now["ready"] and now["pid"] != victim["pid"] and (now["lag_ms"] or 0) < 500)

    @contextlib.contextmanager
    def killed() -> Iterator[None]:
        signal_all([victim["pid"]], signal.SIGSTOP)
        yield
        signal_all([victim["pid"]], signal.SIGKILL)

    @contextlib.contextmanager
    def watched() -> Iterator[None]:
        before = processor_seconds(routers)
        row(f"# current after {cluster.wait_for(is_current)} s")
        yield
        row(f"# the routers took {processor_seconds(routers) - before:.1f} s meanwhile")

    seconds, away = cluster.options.seconds, cluster.options.freeze_seconds
    in_phases(cluster, [undisturbed(3), ("away", away, killed()), ("back", seconds, watched())])
    row(f"# storage_caught_up_bytes_total: {cluster.total('storage_caught_up_bytes_total')[0]}")


def takeovers(cluster: Cluster) -> None:
    """The busiest checker is frozen, and then its heir is stopped for 55 ms in every 57. How long do commits wait?"""
    row("run", FIGURES, "slowest_commit_ms", "voids", "generations")
    for name, hamper in [("frozen", frozen), ("starved", lambda pids: slowed(pids, 0.055, 0.002))] * cluster.options.turns:
        cluster.wait_for_health()
        counters = ("gateway_attempts_void_total", "sequencer_generations_total")
        sale, before = cluster.sell(6), cluster.total(*counters)
        owners = [it for it in cluster.processes("checker") if it["metrics"].get("checker_seats")]
        victim = max(owners, key=lambda it: it["metrics"]["checker_grants_total"])
        sale.sleep_until(3)
        with hamper([victim["pid"]]):
            sale.sleep_until(6)
        summary = sale.summary()
        counts = (now - then for now, then in zip(cluster.total(*counters), before))
        row(name, *figures(summary), round(summary["commit_ms"]["max"]), *counts)


def report_recovery(cluster):
    for metric in ("router_replay_bytes_total", "router_trimmed_sessions_total", "storage_copied_bytes_total"):
        row(f"# {metric}: {cluster.total(metric)[0]}")
    processes = cluster.processes()
    peaks = {role: max(memory_mib(it, "VmHWM") for it in processes if it["role"] == role) for role in ROLES}
    row(f"# peak MiB of any one process: {peaks}")
    row(f"# verify passes: {cluster.verifies()}")


def freeze(cluster):
    """One subscriber is frozen for long, while wide rows of its range are rewritten, so that it misses gigabytes."""
    options, psql = cluster.options, ["psql", "-qXv", "ON_ERROR_STOP=1", cluster.urls[0], "-c"]
    subprocess.run([*psql, "CREATE TABLE posters (wall int, id int, image text, PRIMARY KEY (wall, id))"], check=True)
    subprocess.run([*psql, "INSERT INTO posters SELECT 1, id, '' FROM generate_series(1, 200) AS id"], check=True)
    script = Path(cluster.directory, "posters.pgbench")
    update = "UPDATE posters SET image = repeat(md5(random()::text), 2000) WHERE wall = 1 AND id = :id"
    script.write_text(f"\\set id random(1, 200)\n{update}\n")
    command = ["pgbench", f"-nf{script}", "-c8", "-T9999", "--max-tries=9", f"-R{options.posters}", cluster.urls[0]]
    writer = subprocess.Popen(command, stdout=subprocess.DEVNULL)

    def received_bytes(process):
        metrics = urlopen(f"http://{process['address']}/metrics").read().decode()
        return int(re.search(r"^\w*subscriber_received_bytes_total\S* (\d+)", metrics, re.MULTILINE)[1])

    @contextlib.contextmanager
    def missing(pids):
        before = received_bytes(sister)
        with frozen(pids):
            yield
            row(f"# it missed {(received_bytes(sister) - before) / 1e9:.2f} GB")

    try:
        time.sleep(10)
        victim, sister = sorted(cluster.processes("storage"), key=received_bytes)[-2:]
        phases = frozen_and_back(cluster, victim, options.freeze_seconds, missing)
        in_phases(cluster, [undisturbed(options.seconds), *phases, undisturbed(options.seconds)])
        assert writer.poll() is None, "the writer of wide rows failed"
    finally:
        writer.terminate()


def timeline(summary):
    for second in summary["timeline"]:
        row(second["from_second"], *figures(second))


def lost_range(cluster):
    """All replicas of one range are frozen during a sale."""
    seconds = cluster.options.seconds
    sale = cluster.sell(seconds + 12, "--timeout=3")
    time.sleep(2)
    with frozen([replica["pid"] for replica in replicas_by_range(cluster)[0]]):
        for _ in range(seconds // 3):
            began = time.monotonic()
            query = ["psql", "-Xv", "VERBOSITY=sqlstate", cluster.urls[0], "-c", "SELECT count(*) FROM inventory"]
            answer = subprocess.run(query, capture_output=True, text=True).stderr.strip()
            row(f"# second {sale.second()}: {answer!r} after {time.monotonic() - began:.2f} s")
            time.sleep(1)
    row(f"# thawed in second {sale.second()}")
    row("second", FIGURES)
    timeline(sale.summary())
    report_recovery(cluster)


def restart(cluster):
    """Every process is killed in mid-sale, so that all subscribers replay at once."""
    sale = cluster.sell(cluster.options.seconds + 5)
    time.sleep(cluster.options.seconds)
    signal_all([process["pid"] for process in cluster.processes()], signal.SIGKILL)
    row(f"# healthy again after {cluster.wait_for_health()} s")
    row(f"# acknowledged commits lost: {sale.summary()['acknowledged_and_lost']}")
    report_recovery(cluster)


def surge(cluster):
    """A second crowd takes the load from half of capacity to four times capacity, and leaves again."""
    options = cluster.options
    # The parts sell unequal shares, so the next sale would begin with seats that are sold already.
    cluster.is_stock_uneven = True
    # Each part offers half of its rate. They look at the stock together, so that they divide it.
    start = int(time.time()) + 8
    steady = Sale(cluster, start, options.seconds + 9, 2 * options.rate, "--part=0/2", "--timeout=1")
    crowd = ("--part=1/2", "--timeout=1", "--linger=6", f"--connections={options.surge_connections}")
    crowd = Sale(cluster, start + 4, options.seconds - 1, 2 * 7 * options.rate, *crowd)
    pids = {role: [it["pid"] for it in cluster.processes(role)] for role in ROLES}
    pids["load generator"] = [steady.process.pid, crowd.process.pid]
    claims = ('gateway_wait_microseconds_total{stage="claim"}', 'gateway_waits_total{stage="claim"}')
    claims_before, stolen = cluster.total(*claims), stolen_seconds()
    crowd.sleep_until(1)
    before = {role: processor_seconds(pids[role]) for role in pids}
    time.sleep(options.seconds - 1)
    cores = {role: round((processor_seconds(pids[role]) - before[role]) / (options.seconds - 1), 1) for role in pids}
    offset, crowd, steady = crowd.start - steady.start, crowd.summary(), steady.summary()
    row(f"# the surge is from second {offset} to second {offset + options.seconds}, and used these cores: {cores}")
    waited, waits = (now - then for now, then in zip(cluster.total(*claims), claims_before))
    row(f"# a claim took {waited / max(waits, 1) / 1000:.0f} ms, and the host {stolen_seconds() - stolen:.0f} s")
    row(f"# errors: {crowd['errors']} in the crowd, {steady['errors']} otherwise")
    extra = {second["from_second"] + offset: second for second in crowd["timeline"]}
    row("second", FIGURES, "all_commits_per_s", "all_reads_per_s")
    commits, reads = [], []
    for second in steady["timeline"]:
        both = [second, extra.get(second["from_second"], {})]
        commits.append(round(sum(part.get("commits_per_s", 0) for part in both)))
        reads.append(round(sum(part.get("reads_per_s", 0) for part in both)))
        row(second["from_second"], *figures(second), commits[-1], reads[-1])
    end = offset + options.seconds
    commits, reads = commits[offset:end], reads[offset:end]
    # A second's latency is that of those who arrived in it.
    p99s = [(second["commit_ms"] or {}).get("p99", math.inf) for second in steady["timeline"]]
    normal = 2 * median(p99s[1:offset] + p99s[-3:])
    recovery = next((at for at in range(end, len(p99s)) if max(p99s[at : at + 2]) <= normal), math.inf) - end
    row(
        f"# surge: {mean(commits):.0f} commits/s and {mean(reads):.0f} reads/s; the worst second has"
        f" {min(commits) / max(commits):.0%} of the best; commit p99 is within {normal:.0f} ms after {recovery} s"
    )


def crowds(cluster):
    """Closed loops of ever more clients, each of which makes ten reads for a commit. More must not get less done."""
    options = cluster.options
    row("clients", FIGURES, "worst_second_of_best")
    for clients in (options.surge_connections // share for share in (16, 4, 1)):
        summary = Sale(cluster, int(time.time()) + 4, options.seconds, None, f"--connections={clients}").summary()
        commits = [second["commits_per_s"] for second in summary["timeline"][1 : options.seconds + 1]]
        row(clients, *figures(summary), f"{min(commits) / max(commits):.0%}")


def steady(cluster):
    """Memory and journal disk, summed over each role, during a long sale."""
    parts = ("journal_log", "storage_cache", "storage_engine", "storage_disk")
    row("second", *(f"{role}_mib" for role in ROLES), "journal_disk_mib", "sequencer_disk_mib", *(f"{it}_mib" for it in parts))
    sale = cluster.sell(cluster.options.seconds)
    while sale.second() < cluster.options.seconds:
        processes = cluster.processes()
        memory = [sum(memory_mib(it) for it in processes if it["role"] == role) for role in ROLES]
        disks = [sum(disk_mib(it) for it in processes if it["role"] == role) for role in ("journal", "sequencer")]
        row(sale.second(), *memory, *disks, *(size >> 20 for size in cluster.total(*(f"{it}_bytes" for it in parts))))
        time.sleep(max(1, min(30, cluster.options.seconds - sale.second())))
    row("#", FIGURES)
    row("#", *figures(sale.summary()))
    report_recovery(cluster)


def capacity(cluster):
    """The highest rate at which every p99 is within 100 ms. The other experiments want half of it."""
    ramp = cluster.sell(cluster.options.seconds, f"--ramp-to={8 * cluster.options.rate}", "--steps=8").summary()["ramp"]
    row("offered_per_s", FIGURES)
    for step in ramp:
        row(round(step["offered_per_s"]), *figures(step))


def main():
    experiments = (capacity, journals, busy_journal, roles, laggards, freeze, lost_range, restart, surge, crowds, steady)
    experiments += (returning_store, takeovers)
    experiments = {experiment.__name__: experiment for experiment in experiments}
    summaries = "\n".join(f"{name:14}{experiment.__doc__}" for name, experiment in experiments.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=summaries, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("experiments", nargs="+", choices=experiments, metavar="experiment")
    parser.add_argument("--binary", default="target/release/ledgerline")
    parser.add_argument("--generator", help="another build to make the load, so that two clusters get the same")
    parser.add_argument("--scratch", help="where the cluster keeps its data")
    parser.add_argument("--flags", default="", help="further options of `ledgerline up`, or of `run`")
    parser.add_argument("--scenario", default="peak")
    parser.add_argument("--roles", nargs="*", default=ROLES, choices=ROLES)
    parser.add_argument("--pauses", nargs="*", type=int, default=(100, 500), help="in ms; default: %(default)s")
    parser.add_argument("--machines", type=int, help="put each gateway on a machine, and the rest on so many more")
    parser.add_argument("--gateway-cores", type=int, default=4, help="with --machines; default: %(default)s")
    numbers = dict(port=5544, gateways=2, journals=48, subscribers=12, accounts=200_000, events=40)
    numbers |= dict(rate=1000, seconds=20, turns=4, warm_up_seconds=8)
    numbers |= dict(connections=400, freeze_seconds=600, surge_connections=4000, posters=60)
    for name, default in numbers.items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=int, default=default, help="default: %(default)s")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with Cluster(options, *options.flags.split()) as cluster, contextlib.suppress(KeyboardInterrupt):
        for name in options.experiments:
            if cluster.is_stock_uneven:
                assert cluster.is_audit_clean(), "the audit failed"
                cluster.restock()
            experiments[name](cluster)
        assert cluster.is_audit_clean(), "the audit failed"
        row("# the audit is clean")


if __name__ == "__main__":
    main()

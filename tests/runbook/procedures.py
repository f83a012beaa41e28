"""Each procedure of docs/runbook.md, as it is written there, on a new cluster of five machines and beside a sale that is then audited."""
from datetime import datetime, timezone

from site_and_sale import *


def look(site, sale):
    machine = site.having("gateway")[0]
    secret = lambda name: (machine.credentials / name).read_text().strip()
    login = ["--user", f"ledgerline:{secret('password')}"]
    node = ["--cert", machine.credentials / "node.pem", "--key", machine.credentials / "node.key"]

    def get(url, *flags):
        words = ["curl", "-s", "-m20", "--cacert", machine.credentials / "authority.pem", "-w", "%{http_code}", *flags, url]
        return subprocess.run(words, capture_output=True, text=True).stdout

    def code(*words):
        return get(*words)[-3:]

    console, switch = f"https://{machine.host}:{CONSOLE}", f"{machine.host}:{FIRST_NODE - 1}"
    process = next(it["address"] for it in machine.status()["processes"] if it["role"] == "storage")
    metrics, of_switch = get(f"{console}/metrics", "-H", f"Authorization: Bearer {secret('metrics-token')}"), get(f"https://{switch}/metrics", *node)
    of_storage = "disk_free_bytes disk_total_bytes disk_room_bytes disk_bytes change_log_bytes snapshots_held snapshots_saved oldest_snapshot_seconds saved_snapshot_bytes"
    of_switches = "packets_sent_total packets_received_total gap_microseconds local_gap_microseconds trunks trunks_lost_total queued_bytes"
    expect_all(("the console", code(console, *login), "200"), ("the console without the password", code(console), "401"),
               ("/problems", code(f"{console}/problems", *login), "200"), ("/health", code(f"{console}/health", *login), "200"),
               ("/ready", code(f"{machine.host}:{BALANCER}/ready"), "200"), ("a switch's /health", code(f"{switch}/health"), "200"),
               ("a process's /health", code(f"{process}/health"), "200"), ("a process's /metrics", code(f"https://{process}/metrics", *node), "200"),
               ("a process's /metrics without the certificate", code(f"{process}/metrics") == "200", False),
               *[(name, f"storage_{name}" in metrics, True) for name in of_storage.split()],
               *[(name, f"switch_{name}" in of_switch, True) for name in of_switches.split()],
               ("standard error", "".join(it.log.read_text() for it in site.machines), ""))
    other = site.members()[-1]
    other.kill()
    wait_until(lambda: code(f"{console}/problems", *login) == "503", "/problems tells of a dead machine")
    expect_all(("`status`", ledgerline("status", "--dir", machine.data).returncode, 1), ("/health", code(f"{console}/health", *login), "200"))
    other.start()


def sessions(site, sale):
    holder, waiter, operator = site.session(0), site.session(1), site.session(1)
    holders, waiters = holder("SELECT pg_backend_pid()"), waiter("SELECT pg_backend_pid()")
    operator.must("CREATE TABLE seats AS SELECT 1 AS id")
    holder.must("BEGIN", "SELECT FROM seats FOR UPDATE")
    everybody = "SELECT pid, usename, state, now() - xact_start AS age, pg_blocking_pids(pid), query FROM pg_stat_activity"
    for remedy, outcome in ((f"pg_cancel_backend({waiters})", "57014"), (f"pg_terminate_backend({holders})", 1)):
        waiting = waiter.waiting("SELECT id FROM seats FOR UPDATE")
        wait_until(lambda: any(row[0] == waiters and row[4] == [holders] for row in operator.rows(everybody)), "the blocker shows")
        expect((operator(f"SELECT {remedy}"), waiting.result(30)), (True, outcome), what=remedy)
    expect(holder("SELECT 1"), "57P01")
    notices = []
    waiter.connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    waiter.must("SET ledgerline.trace = on", "UPDATE seats SET id = 2")
    expect(bool(notices), True, what="a trace")
    operator.must("CREATE ROLE shop LOGIN PASSWORD 'secret' CONNECTION LIMIT 1", "CREATE DATABASE tickets", "ALTER ROLE shop SET statement_timeout = '5s'",
                  "ALTER DATABASE tickets SET idle_in_transaction_session_timeout = '30s'", "ALTER ROLE shop IN DATABASE tickets RESET ALL")
    log_in = lambda number: Session(site.having("gateway")[number].url(), user="shop", password="secret", dbname="tickets")
    shop = log_in(0)
    expect((shop("SHOW statement_timeout"), shop("SHOW idle_in_transaction_session_timeout")), ("5s", "30s"))
    expect("too many connections" in str(meanwhile(log_in, 1).exception()), True, what="a second login is refused")


def bring_in_line(site, new, removed):
    """Steps 2 to 5 of "Grow and shrink"."""
    site.make_credentials()
    for machine in new:
        machine.receive_credentials()
        machine.receive_file()
        machine.start()
    site.any().do("scale", "--file", site.file)
    for machine in removed:
        machine.stop()
    for machine in site.members():
        machine.receive_file()


def grow_and_shrink(site, sale):
    first = site.machines[0]
    original, new = site.line(first), [site.new_machine() for _ in range(3)]
    site.edit(original, original + "".join(f'  {{ host = "{it.host}", run = {{ journal = 1, storage = 1 }} }},\n' for it in new))
    bring_in_line(site, new, [])
    sale.await_orders()
    for machine in new:
        site.edit(site.line(machine), "")
    bring_in_line(site, [], new)


def scale_on_one_machine(_site, _sale):
    """On a cluster of `ledgerline up`, with a sale of its own."""
    with cluster() as single:
        sale = Sale(lambda: single.urls)
        for journals, subscribers in ((4, 8), (1, 3)):
            must("scale", "--dir", single.folder, "--journals", journals, "--subscribers", subscribers)
            sale.await_orders()
        sale.close()
        sale.audit_books(Session(single.url))
        must("verify", "--dir", single.folder)


def replace_under_the_same_name(site, sale):
    """Once at once, and once after its replicas have been rebuilt elsewhere."""
    for machine, absence in ((site.having("sequencer")[0], 0), (site.having("gateway")[-1], 60)):
        machine.destroy()
        time.sleep(absence)
        machine.start()
        next(it for it in site.members() if it is not machine).do("scale", "--file", site.file)
        site.any().await_health()
        sale.await_orders()


def replace_under_another_name(site, sale):
    """The old machine then comes back, with its old file."""
    old, new = site.having("sequencer")[-1], site.new_machine()
    old.kill()
    site.edit(f'"{old.host}"', f'"{new.host}"')
    bring_in_line(site, [new], [])
    sale.await_orders()
    old.start()
    time.sleep(15)
    expect(old.host in {it["machine"] for it in new.status()["processes"]}, False, what="the old machine is a member")
    old.kill()


def boot_from_an_old_image(site, sale):
    machine = site.having("sequencer")[0]
    machine.signal(signal.SIGSTOP)
    subprocess.run(["cp", "-a", machine.data, machine.home / "image"], check=True)
    machine.signal(signal.SIGCONT)
    sale.await_orders()
    machine.destroy()
    (machine.home / "image").rename(machine.data)
    machine.start()


def fill_a_disk(site, sale):
    """It is warned of, fills up, and is then treated as a dead machine."""
    operator, machine = site.machines[0], site.having("sequencer")[-1]
    machine.stop()
    machine.data.rename(machine.home / "image")
    machine.data.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=800m", "disk", machine.data], check=True)
    subprocess.run(["cp", "-aT", machine.home / "image", machine.data], check=True)
    machine.start()
    operator.await_health()
    with open(machine.data / "ballast", "wb", buffering=0) as ballast:
        os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(machine.data).free - (60 << 20))
        wait_until(lambda: "free" in ledgerline("status", "--dir", operator.data).stdout, "`status` warns of the disk")
        ballast.seek(0, os.SEEK_END)
        for _ in range(45):
            with contextlib.suppress(OSError):
                while ballast.write(bytes(4096)):
                    pass
            time.sleep(1)
    sale.await_orders()
    machine.kill()
    subprocess.run(["umount", "--lazy", machine.data], check=True)
    machine.start()
    operator.do("scale", "--file", site.file)


def maintenance(site, sale):
    """One machine is back in time, and one is not."""
    operator = site.machines[0]
    punctual, late = [it for it in site.members() if it is not operator and it not in site.having("gateway")][:2]
    places = lambda: {(it["node"], it["machine"]) for it in operator.status()["processes"]}
    before = places()
    operator.do("maintenance", punctual.host, "--minutes", "90")
    punctual.stop()
    time.sleep(50)
    expect(places(), before, what="the processes during maintenance")
    punctual.start()
    operator.do("maintenance", punctual.host, "--end")
    operator.await_health()
    operator.do("maintenance", late.host, "--minutes", "1")
    late.stop()
    wait_until(lambda: places() != before, "the late machine's replicas are rebuilt", 180)
    operator.await_health()
    late.start()
    operator.do("scale", "--file", site.file)


def restart(site, sale):
    """First beside a long snapshot, and then with the gateways."""
    reader, pids = site.session(), lambda: {it["pid"] for it in site.any().status()["processes"]}
    reader.must("BEGIN ISOLATION LEVEL REPEATABLE READ")
    takings = reader("SELECT sum(price) FROM orders")
    time.sleep(45)
    site.any().do("restart", "--keep-gateways")
    expect(reader("SELECT sum(spent) FROM wallets"), takings, what="the long snapshot")
    expect(reader("SELECT pg_total_relation_size('wallets') > 0"), True, what="a table's size")
    reader.must("COMMIT")
    before = pids()
    site.any().do("restart")
    expect(pids() & before, set(), what="the processes that were not restarted")


def lose_the_quorum(site):
    survivor, *lost = site.having("sequencer")
    for machine in lost:
        machine.kill()
    wait_until(lambda: "no leader" in ledgerline("status", "--dir", survivor.data).stdout, "`status` tells of the lost quorum")
    return survivor, *lost


def bring_a_quorum_back(site, sale):
    _, *lost = lose_the_quorum(site)
    time.sleep(40)
    for machine in lost:
        machine.start()


def force_rejoin(site, sale):
    survivor, restarted, gone = lose_the_quorum(site)
    gone.destroy()
    restarted.start()
    time.sleep(10)
    survivor.do("force-rejoin", *[it["node"] for it in survivor.status()["processes"] if it["state"] == "rejoining"])
    sale.await_orders()
    gone.start()
    survivor.do("scale", "--file", site.file)


def back_up_and_restore(site, sale):
    """With docs/backup.md: a mistake is undone, and all is restored into a new cluster, as after the loss of two disks."""
    machine, backup, session = site.any(), site.folder / "monday", site.session()
    session.must("CREATE TABLE posters (id int PRIMARY KEY)", "INSERT INTO posters SELECT generate_series(1, 1000)")
    follow = lambda: subprocess.Popen([BINARY, "backup", "--dir", machine.data, "--to", backup, "--follow"], stdout=subprocess.DEVNULL)
    follower = follow()
    try:
        wait_until(lambda: ledgerline("restore", "--check", "--from", backup).returncode == 0, "the full copy is whole")
        follower.kill()
        follower.wait()
        follower = follow()
        time.sleep(8)
        moment = time.time()
        until = datetime.fromtimestamp(moment, timezone.utc).isoformat(" ")
        time.sleep(2)
        session.must("DELETE FROM posters")
        time.sleep(3)
        machine.do("restore", "--from", backup, "--table", "posters", "--until", until)
        expect(session("INSERT INTO posters SELECT * FROM posters_restored ON CONFLICT DO NOTHING"), 1000)
        session.must("DROP TABLE posters_restored")
        machine.do("backup", "--to", backup, "--stop")
    finally:
        follower.kill()
    with deployed(3) as new:
        parts = [meanwhile(it.do, "restore", "--from", backup, "--until", until, "--part", f"{part}/3") for part, it in enumerate(new.machines)]
        for part in parts:
            part.result()
        sale.audit(new, until=moment)
    must("restore", "--dir", site.folder / "restored", "--from", backup, "--until", until)
    with Cluster(site.folder / "restored", gateways=None, journals=None, subscribers=None, checkers=None) as single:
        sale.audit_books(Session(single.url), until=moment)


def hand_out_credentials(site, first):
    for machine in site.members():
        machine.receive_credentials()
    for machine in sorted(site.members(), key=lambda it: it is not first):
        machine.stop()
        machine.start()
        machine.await_health()


def is_accepted(credentials, machine):
    words = ["--cacert", machine.credentials / "authority.pem", "--cert", credentials / "node.pem", "--key", credentials / "node.key"]
    return subprocess.run(["curl", "-sf", "-m20", *words, f"https://{machine.host}:{FIRST_NODE - 1}/metrics"], capture_output=True).returncode == 0


def renew_and_revoke_keys(site, sale):
    renewed, leaver, stolen = site.having("sequencer")[-1], site.new_machine(), site.folder / "stolen"
    shutil.copytree(renewed.credentials, stolen)
    expect(is_accepted(stolen, site.machines[0]), True, what="the key before its renewal")
    must("certificates", "--out", site.credentials, "--renew", renewed.host)
    hand_out_credentials(site, renewed)
    expect([it.host for it in site.members() if is_accepted(stolen, it)], [], what="the machines that accept the old key")
    site.edit(site.line(renewed), site.line(renewed) + f'  {{ host = "{leaver.host}", run = {{ storage = 1 }} }},\n')
    bring_in_line(site, [leaver], [])
    site.edit(site.line(leaver), "")
    bring_in_line(site, [], [leaver])
    must("certificates", "--out", site.credentials, "--revoke", leaver.host)
    hand_out_credentials(site, None)
    expect([it.host for it in site.members() if is_accepted(leaver.credentials, it)], [], what="the machines that accept the revoked key")


def replace_the_authority(site, sale):
    site.credentials = site.folder / "new-credentials"
    site.make_credentials()
    for machine in site.members():
        machine.stop()
    for machine in site.members():
        shutil.rmtree(machine.credentials)
        machine.receive_credentials()
        machine.start()


PROCEDURES = [look, sessions, grow_and_shrink, scale_on_one_machine, replace_under_the_same_name, replace_under_another_name,
              boot_from_an_old_image, fill_a_disk, maintenance, restart, bring_a_quorum_back, force_rejoin, back_up_and_restore,
              renew_and_revoke_keys, replace_the_authority]
by_name = {it.__name__: it for it in PROCEDURES}
for name in sys.argv[1:] or by_name:
    with deployed() as site:
        sale, began = Sale(site.urls), time.monotonic()
        by_name[name](site, sale)
        site.any().await_health()
        seconds = time.monotonic() - began
        sale.await_orders()
        sale.close()
        sale.audit(site)
    print(f"{name} ended well after {seconds:.0f} s: {sale}")

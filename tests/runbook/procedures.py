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


def silence_a_switch(site, sale):
    machine = site.having("sequencer")[0]
    is_well = lambda: subprocess.run(["curl", "-sf", "-m2", f"{machine.host}:{FIRST_NODE - 1}/health"], capture_output=True).returncode == 0
    switch = int(subprocess.check_output(["pgrep", "-g", str(machine.run.pid), "-f", " switch "]))
    send(signal.SIGSTOP, switch)
    expect(is_well(), False, what="a silent switch is well")
    sale.await_orders()
    send(signal.SIGKILL, switch)
    wait_until(is_well, "the switch is back")


def limit_connections(site, sale):
    site.start_anew("--max-connections=20")
    operator = site.session()
    operator.must("CREATE ROLE shop LOGIN PASSWORD 'secret'", "CREATE DATABASE tickets", "ALTER DATABASE tickets CONNECTION LIMIT 2")
    sale.await_orders()

    def log_in_until_refused(urls, **options):
        sessions = []
        while not (login := meanwhile(lambda: Session(urls[len(sessions) % len(urls)], **options))).exception():
            sessions.append(login.result())
            expect(len(sessions) <= 20, True, what="a limit holds")
        expect("too many" in str(login.exception()) or "reserved" in str(login.exception()), True, what=str(login.exception()))
        return sessions

    shop = dict(user="shop", password="secret")
    of_tickets = log_in_until_refused(site.urls(), dbname="tickets", **shop)
    expect((len(of_tickets), Session(site.urls()[1], dbname="tickets")("SELECT 1")), (2, 1), what="a database's sessions, and a superuser's answer")
    of_shop, of_superusers = log_in_until_refused(site.urls()[:1], **shop), log_in_until_refused(site.urls()[:1])
    expect(len(of_superusers), 3, what="the reserved sessions")
    expect("refused a login" in site.having("gateway")[0].log.read_text(), True, what="a warning in the log")
    sale.await_orders()
    for session in of_shop + of_superusers:
        session.connection.close()


def starve_a_machine(site, sale):
    """The one with the sequencer's leader, and then one with a seated checker."""
    operator = site.any()
    at_work = {"sequencer": lambda it: it["leader"], "checker": lambda it: it["epoch"] is not None}
    for role, is_at_work in at_work.items():
        hosts = lambda: {it["machine"] for it in operator.status()["processes"] if it["role"] == role and is_at_work(it)}
        machine = next(it for it in site.machines if it.host in hosts())
        with machine.starved():
            wait_until(lambda: f"{machine.host} (" in str(operator.status()["starved"]), "`status` tells of the starved machine")
            wait_until(lambda: hosts() and machine.host not in hosts(), f"the {role}'s work leaves it")
            operator.await_health()
            sale.await_orders()
        wait_until(lambda: f"{machine.host} (" not in str(operator.status()["starved"]), "it is calm again")


def balance_the_load(site, _sale):
    """A second sale goes through HAProxy, while one gateway's machine is starved, then dead, and while all restart."""
    gateways, balancer, file = site.having("gateway"), f"{site.network}.200", site.folder / "haproxy.cfg"
    shipped = (Path(__file__).parents[2] / "deploy/haproxy.cfg").read_text()
    servers = "".join(f"    server {it.host} {it.host}:{CLIENTS}\n" for it in gateways)
    file.write_text(re.sub(r"(?m)^ +server .*\n", "", shipped).replace("bind :5432", f"bind {balancer}:{CLIENTS}")
                    .replace("port 8433", f"port {BALANCER}").replace("fd-hard-limit 1048576", "maxconn 200") + servers)
    site.session().must("CREATE DATABASE balanced")
    url = gateways[0].url().replace("/ledgerline?", f"/balanced?hostaddr={balancer}&").replace("verify-full", "verify-ca")
    weight = lambda: subprocess.run(["curl", "-s", "-m5", f"{gateways[0].host}:{BALANCER}/ready"], capture_output=True, text=True).stdout.strip()
    with running(shutil.which("haproxy") or "/usr/sbin/haproxy", "-f", file):
        wait_until(lambda: not meanwhile(Session, url).exception(), "the balancer serves")
        sale = Sale(lambda: [url])
        with gateways[0].starved():
            wait_until(lambda: weight() == "0", "the starved gateway loses its weight")
            sale.await_orders()
        wait_until(lambda: weight() == "100", "it regains its weight")
        gateways[1].kill()
        sale.await_orders()
        gateways[1].start()
        site.any().await_health()
        site.any().do("restart")
        sale.await_orders()
        sale.close()
        sale.audit_books(Session(url))
    print(f"  through the balancer: {sale}")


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


def interrupt_scale(site, sale):
    """It removes a storage process that an open snapshot needs. So it waits for that, and for a minute more."""
    operator, new = site.machines[0], site.new_machine()
    line = f'  {{ host = "{new.host}", run = {{ storage = 1 }} }},\n'
    site.edit(site.line(operator), site.line(operator) + line)
    bring_in_line(site, [new], [])
    reader = site.session()
    reader.must("BEGIN ISOLATION LEVEL REPEATABLE READ")
    takings = reader("SELECT sum(price) FROM orders")
    site.edit(line, "")
    with running(BINARY, "scale", "--dir", operator.data, "--file", site.file, stderr=subprocess.PIPE, text=True) as first:
        expect("after" in first.stderr.readline(), True, what="`scale` says what it waits for")
    second = meanwhile(bring_in_line, site, [], [new])
    time.sleep(50)
    expect((second.done(), reader("SELECT sum(spent) FROM wallets")), (False, takings), what="whether `scale` is done, and the snapshot")
    reader.must("COMMIT")
    second.result(90)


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
    machine.save_image()
    sale.await_orders()
    machine.boot_from_image()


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


def outlive_a_snapshot(site, sale):
    site.start_anew("--snapshot-lifetime=6")
    reader, began = site.session(), time.monotonic()
    reader.must("BEGIN ISOLATION LEVEL REPEATABLE READ")
    takings, owner = reader.rows("SELECT sum(price), pg_backend_pid() FROM orders")[0]
    is_mentioned = lambda: "snapshot" in str(site.any().status()["warnings"])
    time.sleep(290)
    wait_until(is_mentioned, "`status` mentions the snapshot", 40)
    expect(site.session(1)("SELECT pid FROM pg_stat_activity WHERE now() - xact_start > '4 min'"), owner, what="whose it is")
    expect(reader("SELECT sum(spent) FROM wallets"), takings, what="the snapshot within its lifetime")
    time.sleep(began + 375 - time.monotonic())
    expect((reader("SELECT sum(spent) FROM wallets"), "snapshot too old" in reader.complaint), ("40001", True), what="the snapshot after it")
    wait_until(lambda: not is_mentioned(), "the snapshot is let go")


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


def listed(machine, heading):
    """The replicas that `status` lists under it."""
    lines = ledgerline("status", "--dir", machine.data).stdout.splitlines()
    return [node for line in lines if line.startswith(heading) for node in re.findall(r"\bn\d+", line)]


def force_rejoin_in_vain(site, sale):
    """The only disk with the newest commits is away, and the command refuses to lose them. That machine is then brought back."""
    behind, imaged, away = site.having("sequencer")
    behind.kill()
    imaged.save_image()
    sale.await_orders()
    away.kill()
    imaged.boot_from_image()
    behind.start()
    time.sleep(10)
    waiting = listed(behind, "rejoining")
    forced = ledgerline("force-rejoin", "--dir", behind.data, *waiting)
    expect((forced.returncode, "Nothing was changed" in forced.stderr), (1, True), what=f"`force-rejoin`, which said {forced.stderr!r}")
    away.start()


def force_rejoin_at_a_loss(site, sale):
    """All that had seen the newest commits are put back to images, but for one machine. That comes back later, and must be emptied."""
    behind, imaged, away = site.having("sequencer")
    put_back = [it for it in site.members() if it not in site.having("sequencer")] + [imaged]
    behind.kill()
    moment, refused = time.time(), set(sale.refused)
    # No cut is made without it, so the images are as of one moment.
    imaged.signal(signal.SIGSTOP)
    for machine in put_back:
        machine.save_image()
    sale.await_orders()
    for machine in site.members():
        machine.kill()
    sale.acknowledged = {order: at for order, at in list(sale.acknowledged.items()) if at < moment}
    sale.refused = refused
    for machine in put_back:
        machine.boot_from_image()
    behind.start()
    time.sleep(10)
    behind.do("force-rejoin", "--trust-disks", *listed(behind, "rejoining"))
    sale.await_orders()
    for what in ("that comes back", "that is started again"):
        away.start()
        expect(away.run.wait(60), 1, what=f"the exit status of the machine {what}")
    away.destroy()
    away.start()
    behind.do("scale", "--file", site.file)


def free_a_disk(site, sale):
    session = site.session()
    stored = lambda: sum(it["metrics"].get("storage_disk_bytes", 0) for it in site.any().status()["processes"])
    before = stored()
    session.must("CREATE TABLE posters (id int PRIMARY KEY, picture text)",
                 "INSERT INTO posters SELECT n, (SELECT string_agg(md5(n || '.' || part), '') FROM generate_series(1, 30) part) FROM generate_series(1, 60000) n")
    wait_until(lambda: session("SELECT pg_table_size('posters')") > 20e6 and stored() > before + 60e6, "the table's size shows")
    session.must("DROP TABLE posters")
    wait_until(lambda: stored() < before + 50e6, "its disk is freed", 600)


def lose_two_disks(site, sale):
    """The continuous backup is in an object store, for which `moto_server` stands. It is restored into a new cluster."""
    store = f"http://{site.network}.200:{CLIENTS}"
    os.environ.update(AWS_ENDPOINT=store, AWS_ALLOW_HTTP="true", AWS_ACCESS_KEY_ID="a", AWS_SECRET_ACCESS_KEY="b", AWS_REGION="us-east-1")
    survivor, *lost = site.having("sequencer")
    with running("moto_server", "-H", f"{site.network}.200", "-p", CLIENTS, stderr=subprocess.DEVNULL):
        wait_until(lambda: subprocess.run(["curl", "-sf", "-XPUT", f"{store}/backups"], capture_output=True).returncode == 0, "a bucket")
        with running(BINARY, "backup", "--dir", survivor.data, "--to", "s3://backups/monday", "--follow"):
            wait_until(lambda: ledgerline("restore", "--check", "--from", "s3://backups/monday").returncode == 0, "the full copy is whole")
            time.sleep(10)
            disaster = time.time()
            for machine in lost:
                machine.destroy()
            for machine in lost:
                machine.start()
            time.sleep(10)
        empty = listed(survivor, "rebuilding")
        expect((bool(empty), ledgerline("force-rejoin", "--dir", survivor.data, *empty).returncode), (True, 1), what="empty replicas, and forcing them")
        for machine in site.machines:
            machine.destroy()
        for machine in site.machines:
            must("init", *machine.words())
        sale.present_urls = list
        for machine in site.machines:
            machine.start()
        survivor.await_health()
        survivor.do("restore", "--from", "s3://backups/monday")
    # A disaster loses about one interval of the backup, which is a second.
    kept = {order for order, in site.session().rows("SELECT id FROM orders")}
    sale.acknowledged = {order: at for order, at in sale.acknowledged.items() if order in kept or at < disaster - 2}
    sale.present_urls = site.urls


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
              renew_and_revoke_keys, replace_the_authority, silence_a_switch, limit_connections, starve_a_machine, balance_the_load,
              interrupt_scale, outlive_a_snapshot, force_rejoin_in_vain, force_rejoin_at_a_loss, free_a_disk, lose_two_disks]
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

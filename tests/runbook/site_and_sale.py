"""A cluster that is deployed as docs/deploy.md says, with TLS, on addresses of the loopback. And a small sale beside it."""
import collections
import re
import shutil
import uuid

from rig import *

CLIENTS, CONSOLE, BALANCER, FIRST_NODE = 27432, 27433, 27434, 27500
WALLETS = 100_000


def must(*words):
    done = ledgerline(*words)
    expect(done.returncode, 0, what=f"`{' '.join(map(str, words))}`, which said {(done.stdout + done.stderr)[-1500:]!r}")
    return done.stdout


def wait_until(is_done, what, seconds=120):
    deadline = time.monotonic() + seconds
    while not is_done():
        if time.monotonic() > deadline:
            raise Bug(f"not within {seconds} s: {what}")
        time.sleep(0.5)


@contextlib.contextmanager
def running(*words, **options):
    process = subprocess.Popen(list(map(str, words)), stdout=subprocess.DEVNULL, **options)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


class Machine:
    """It has its own copies of the cluster file and of its credentials."""

    def __init__(self, site, host):
        self.site, self.host, self.run = site, host, None
        self.home = site.folder / host
        self.home.mkdir()
        self.data, self.credentials, self.log = self.home / "data", self.home / "credentials", self.home / "log"

    def receive_file(self):
        shutil.copy(self.site.file, self.home)

    def receive_credentials(self):
        shutil.copytree(self.site.credentials / "machines" / self.host, self.credentials, dirs_exist_ok=True)

    def words(self):
        return ["--file", self.home / "cluster.toml", "--credentials", self.credentials, "--dir", self.data, "--host", self.host]

    def start(self, *flags):
        self.run = subprocess.Popen([BINARY, "run", *self.words(), "--storage-memory=128", "--gateway-memory=1024", *flags],
                                    stdout=subprocess.DEVNULL, stderr=open(self.log, "a"), start_new_session=True)

    def signal(self, sign):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.run.pid, sign)

    def stop(self):
        self.run.terminate()
        self.run.wait(60)
        self.run = None

    def kill(self):
        if self.run:
            self.signal(signal.SIGKILL)
            self.run.wait()
            self.run = None
            time.sleep(0.5)

    def destroy(self):
        self.kill()
        shutil.rmtree(self.data)

    def save_image(self):
        self.signal(signal.SIGSTOP)
        subprocess.run(["cp", "-a", self.data, self.home / "image"], check=True)
        self.signal(signal.SIGCONT)

    def boot_from_image(self):
        self.destroy()
        (self.home / "image").rename(self.data)
        self.start()

    @contextlib.contextmanager
    def starved(self):
        """It runs for only half of the time, in short turns."""
        def starve():
            while not is_over.is_set():
                for sign in (signal.SIGSTOP, signal.SIGCONT):
                    self.signal(sign)
                    time.sleep(0.008)

        is_over = threading.Event()
        host = meanwhile(starve)
        try:
            yield
        finally:
            is_over.set()
            host.result()

    def do(self, verb, *flags):
        return must(verb, "--dir", self.data, *flags)

    def status(self):
        return json.loads(self.do("status", "--json"))

    def await_health(self):
        self.do("status", "--wait=120")

    def url(self):
        password, authority = (self.credentials / "password").read_text().strip(), self.credentials / "authority.pem"
        return f"postgres://ledgerline:{password}@{self.host}:{CLIENTS}/ledgerline?sslmode=verify-full&sslrootcert={authority}"


class Site:
    def __init__(self, folder):
        self.folder, self.file, self.credentials = folder, folder / "cluster.toml", folder / "credentials"
        self.network, self.machines = f"127.{random.randrange(1, 255)}.{random.randrange(255)}", []

    def deploy(self, count):
        self.machines = [Machine(self, f"{self.network}.{number + 1}") for number in range(count)]
        plan = must("plan", *[f"{it.host},cores=2" for it in self.machines], "--gateways=2", "--journals=2", f"--subscribers={count}")
        ports = f"ports = {{ clients = {CLIENTS}, console = {CONSOLE}, balancer = {BALANCER}, first_node = {FIRST_NODE} }}"
        self.file.write_text(re.sub(r"(?m)^ports = .*", ports, plan))
        self.make_credentials()
        for machine in self.machines:
            machine.receive_file()
            machine.receive_credentials()
            must("init", *machine.words())
        for machine in self.machines:
            machine.start()
        self.machines[0].await_health()

    def make_credentials(self):
        must("certificates", "--file", self.file, "--out", self.credentials)

    def new_machine(self):
        self.machines.append(Machine(self, f"{self.network}.{len(self.machines) + 1}"))
        return self.machines[-1]

    def line(self, machine):
        return next((line for line in self.file.read_text().splitlines(True) if f'"{machine.host}"' in line), "")

    def edit(self, old, new):
        assert old and old in self.file.read_text()
        self.file.write_text(self.file.read_text().replace(old, new))

    def members(self):
        return [it for it in self.machines if self.line(it)]

    def having(self, role):
        return [it for it in self.members() if role in self.line(it)]

    def any(self):
        return next(it for it in self.members() if it.run)

    def urls(self):
        return [it.url() for it in self.having("gateway")]

    def start_anew(self, *flags):
        """One machine at a time."""
        for machine in self.members():
            machine.stop()
            machine.start(*flags)
            machine.await_health()

    def session(self, number=0):
        return Session(self.urls()[number])


@contextlib.contextmanager
def deployed(count=5):
    with scratch() as folder:
        site = Site(folder)
        try:
            site.deploy(count)
            yield site
            logs = "".join(it.log.read_text() for it in site.machines)
            expect("panicked" in logs, False, what="a panic in the logs")
        except BaseException:
            print(site.file.read_text(), *[f"{it.host}: {it.log.read_text()[-1500:]}" for it in site.machines if it.log.exists()], sep="\n")
            raise
        finally:
            for machine in site.machines:
                machine.kill()


class Sale:
    """Four buyers pay for orders, each at any gateway that answers, and note what they are told."""

    def __init__(self, present_urls):
        self.present_urls, self.is_open = present_urls, True
        self.acknowledged, self.refused, self.errors = {}, set(), collections.Counter()
        Session(present_urls()[0]).must(
            "CREATE TABLE wallets (id int PRIMARY KEY, spent bigint NOT NULL DEFAULT 0, note text)",
            "CREATE TABLE orders (id text PRIMARY KEY, wallet int NOT NULL, price int NOT NULL)",
            f"INSERT INTO wallets (id, note) SELECT n, md5(n::text) FROM generate_series(1, {WALLETS}) n")
        self.buyers = [meanwhile(self.buy) for _ in range(4)]
        self.await_orders()

    def buy(self):
        while self.is_open:
            time.sleep(0.1)
            with contextlib.suppress(psycopg.OperationalError, OSError, IndexError):
                session = Session(random.choice(self.present_urls()))
                while self.is_open and not session.connection.closed:
                    self.order(session)
                    time.sleep(0.04)

    def order(self, session):
        order, wallet, price = uuid.uuid4().hex, random.randint(1, WALLETS), random.randint(1, 99)
        answer = session(f"UPDATE wallets SET spent = spent + {price} WHERE id = {wallet}; INSERT INTO orders VALUES ('{order}', {wallet}, {price})")
        if answer == 1:
            self.acknowledged[order] = time.time()
            return
        self.errors[answer] += 1
        if answer not in ("40003", "connection lost"):
            self.refused.add(order)

    def await_orders(self):
        wanted = len(self.acknowledged) + 100
        wait_until(lambda: len(self.acknowledged) >= wanted, "a hundred more orders")

    def close(self):
        self.is_open = False
        for buyer in self.buyers:
            buyer.result(120)

    def audit(self, site, until=float("inf")):
        self.audit_books(site.session(), until)
        site.any().do("verify")

    def audit_books(self, session, until=float("inf")):
        """They must have all that was acknowledged before `until`."""
        orders = {order for order, in session.connection.execute("SELECT id FROM orders")}
        unbalanced = "SELECT count(*) FROM wallets w LEFT JOIN (SELECT wallet, sum(price) FROM orders GROUP BY 1) o ON wallet = w.id WHERE spent <> coalesce(sum, 0)"
        expect_all(("lost orders", {order for order, at in self.acknowledged.items() if at < until} - orders, set()),
                   ("orders that were refused, and are there", self.refused & orders, set()),
                   ("wallets", session("SELECT count(*) FROM wallets"), WALLETS),
                   ("wallets that disagree with their orders", session(unbalanced), 0),
                   ("errors that no fault may give", set(self.errors) - {"40001", "40003", "57P01", "connection lost"}, set()))

    def __str__(self):
        times = sorted(self.acknowledged.values())
        gap = max(later - earlier for earlier, later in zip(times, times[1:]))
        return f"{len(times)} orders, longest gap {gap:.2f} s, errors {dict(self.errors)}"

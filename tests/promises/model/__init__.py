"""The workload of `check --model`: clients that use many features together, over TLS, and whose every answer a model can predict."""
import asyncio
import multiprocessing
import time
from time import monotonic as now

from . import clients
from .connection import Connection, Failed
from .statements import DATABASES, TABLES, schema


def ask(host, database, *texts, user="ledgerline", seconds=30):
    async def converse():
        connection = await Connection.open(host, user=user, database=database)
        try:
            return [(await connection.simple(text))[-1][1] for text in texts]
        finally:
            connection.close()

    deadline = now() + seconds
    while True:
        try:
            return asyncio.run(asyncio.wait_for(converse(), 60))
        except (Failed, OSError) as error:
            if now() > deadline or getattr(error, "code", "lost") not in ("40001", "lost", "57P03"):
                raise
            time.sleep(0.5)


class Workload:
    def __init__(self, run):
        self.run, self.options = run, run.options
        self.gateways = self.options.gateways = sorted(one["machine"] for one in run.cluster.having(role="gateway"))
        self.description = dict(model=True, gateways=self.gateways)
        first, credentials = self.gateways[0], run.cluster.credentials
        password = (credentials / "machines" / first / "password").read_text().strip()
        Connection.trust(credentials / "authority.pem", password)
        ask(first, "ledgerline", *(f"CREATE ROLE {role} LOGIN PASSWORD '{password}'" for role in ("app", "owner", "feeder REPLICATION")),
            *(f"CREATE DATABASE {database} OWNER owner" for database in DATABASES), "ALTER DATABASE rc SET ledgerline.read_committed = 'postgresql'",
            "CREATE TABLE probes AS SELECT id, 0 AS n FROM generate_series(1, 32) id")
        for database in DATABASES:
            ask(first, database, *schema(), user="owner")
            published = ", ".join([*TABLES, "marks", "book", "names", "parents", "children", "bulk"])
            ask(first, database, f"CREATE PUBLICATION all_rows FOR TABLE {published} WITH (publish_via_partition_root)",
                f"SELECT pg_create_logical_replication_slot('{database}', 'pgoutput')")

    def processes(self):
        def each(job, count=1):
            return [(job, host, database) for _ in range(count) for host in self.gateways for database in DATABASES]

        crowd = each("mixed", 5) + each("checkout", 3) + each("reader", 6) + each("constrained", 3) + each("lingerer")
        crowd += [(job, self.run.random.choice(self.gateways), database) for job in ("loader", "migrator") for database in DATABASES]
        self.run.random.shuffle(crowd)
        shares = [[(job, host, "si") for job in ("probe_read", "probe_write") for host in self.gateways]]
        shares += [crowd[n::self.options.processes] + each("asker") for n in range(self.options.processes)]
        shares.append(each("listener") + [("consumer", None, database) for database in DATABASES])
        self.workers = [multiprocessing.Process(target=clients.Worker, args=(self.options, n, jobs)) for n, jobs in enumerate(shares)]
        return self.workers

    def await_service(self):
        for host in self.gateways:
            try:
                ask(host, "ledgerline", "UPDATE probes SET n = n + 1", seconds=90)
            except (Failed, OSError) as error:
                return f"{host} commits nothing: {error!r}"

    def await_files(self, names, seconds):
        deadline = now() + seconds
        while not (is_done := all((self.run.root / name).exists() for name in names)) and now() < deadline and all(one.is_alive() for one in self.workers):
            time.sleep(0.1)
        return is_done

    def finish(self):
        """Once the writers have stopped, a last mark tells the slots' consumers that they have everything."""
        self.await_files([f"stopped-{n}" for n in range(len(self.workers))], 150)
        time.sleep(3)
        for database in DATABASES:
            ask(self.gateways[0], database, "INSERT INTO marks VALUES (-1)")
        self.run.note("fed", whole=self.await_files([f"fed-{database}" for database in DATABASES], 120))
        time.sleep(1)
        (self.run.root / "finish").touch()

    def final_states(self, host):
        queries = {table: f"SELECT k, p, w, n FROM {table}" for table in TABLES} | dict(marks="SELECT id FROM marks", jobs="SELECT id, made FROM jobs")
        for database in DATABASES:
            answers = ask(host, database, *queries.values())
            yield dict(db=database, tables={name: sorted([int(value) for value in row] for row in rows) for name, rows in zip(queries, answers)})

"""The usual workload: the clients of `clients.py` and of the subjects. `model` has the other."""
import asyncio
import multiprocessing

import clients
from subjects import APART, HEAVY, SUBJECTS, checkouts


class Workload:
    def __init__(self, run):
        """Creates its tables."""
        self.run, self.options = run, run.options
        without = self.options.without + HEAVY * (self.options.scenario != "copies") + ["feed"] * (self.options.scenario == "groups")
        without += ["vouchers"] * (self.options.scenario != "tiers")
        self.subjects = {name: subject for name, subject in SUBJECTS.items() if name not in without}
        self.gateways = sorted(one["url"] for one in run.cluster.having(role="gateway"))
        self.description = dict(urls=self.gateways, subjects=list(self.subjects))
        asyncio.run(clients.create_tables(self.gateways[0], self.subjects.values()))

    def processes(self):
        """Gives the clients' processes, which have yet to be started."""
        run, options = self.run, self.options
        probes, others = clients.roster(len(self.gateways), ["archive"] * (options.scenario == "large"))
        others += [job for name, subject in self.subjects.items() if name not in APART for job in subject.JOBS]
        others += [(gateway, checkouts.stampede, ()) for gateway in range(3)] * (options.scenario == "groups")
        others = [job for job in others if job[1].__name__ not in options.without]
        shares = [probes] + [others[n::options.processes] for n in range(options.processes)] + [SUBJECTS[name].JOBS for name in APART if name in self.subjects]
        return [multiprocessing.Process(target=clients.work, args=(jobs, run.root, n, self.gateways, options.seed, run.began, options.slowness, run.outage))
                for n, jobs in enumerate(shares)]

    def await_service(self):
        """Gives None once every gateway has committed, or what is wrong."""
        return asyncio.run(clients.await_service(self.gateways))

    def finish(self):
        """These clients end as soon as they are told to stop."""

    def final_states(self, url):
        yield asyncio.run(clients.final_state(url, self.subjects.values()))

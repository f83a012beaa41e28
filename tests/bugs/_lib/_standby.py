"""A primary, its continuous backup and a standby, all on loopback."""
import contextlib
import subprocess
import time

from rig import BINARY, Cluster, ledgerline, scratch


class Pair:
    def __init__(self, folder, primary, standby):
        self.folder, self.archive, self.primary, self.standby, self.commands = folder, folder / "archive", primary, standby, {}

    def start(self, verb):
        """Starts `backup` or `restore`, after killing the last one."""
        self.kill(verb)
        words = dict(backup=[self.primary.folder, "--to"], restore=[self.standby.folder, "--from"])[verb]
        log = open(self.folder / f"{verb}.log", "a")
        self.commands[verb] = subprocess.Popen([BINARY, verb, "--follow", "--dir", *words, self.archive], stdout=log, stderr=log)

    def kill(self, verb):
        if command := self.commands.pop(verb, None):
            command.kill()
            command.wait()

    def lag(self):
        lines = [line for line in self.standby.status()["warnings"] if "is a standby" in line]
        return float(lines[0].split(", ")[1].split()[0]) if lines else float("inf")

    def await_standby(self):
        """Waits until it has all that has been committed so far."""
        began = time.monotonic()
        while time.monotonic() - began < self.lag() + 0.1:
            assert time.monotonic() < began + 60, [(self.folder / f"{verb}.log").read_text() for verb in self.commands]
            time.sleep(0.2)

    def promote(self, *flags):
        return ledgerline("promote", "--dir", self.standby.folder, "--from", self.archive, *flags)


@contextlib.contextmanager
def pair():
    with scratch() as folder, Cluster(folder / "primary") as primary, Cluster(folder / "standby", gateways=1, journals=1, checkers=1) as standby:
        both = Pair(folder, primary, standby)
        try:
            yield both
        finally:
            both.kill("backup")
            both.kill("restore")

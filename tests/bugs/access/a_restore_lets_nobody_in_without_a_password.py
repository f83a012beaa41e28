"""S3: while `restore` fills a new directory, any user of the machine is let in as a superuser without a password.

`load_new_cluster` in crates/operate/ledgerline/src/backups.rs runs a whole cluster with `credentials: None`, gateway and all, on loopback, and `restore` has no option for
credentials. A session that logs in before the cluster is closed stays, and its statements work again from the moment that the last row is in until the
processes stop. The login works every time. Reading the restored rows is a race, which was won in 1 of 11 restores. The nodes' own ports have no TLS
throughout. SECURITY.md promises that data and backups are readable by their owner alone.

A fix: run no gateway during a restore, and give the nodes keys that are made for the occasion.
"""
# Slow set: depends on a race.
from rig import *


def intrude(restore, directory):
    """Reading running.json stands for a scan of the loopback ports."""
    while restore.poll() is None:
        try:
            session = Session(next(iter(json.loads((directory / "running.json").read_text())["urls"].values())))
        except (OSError, ValueError, KeyError, StopIteration, psycopg.Error):
            continue
        if session("SHOW is_superuser") == "on":
            while (answer := session("SELECT number FROM cards")) not in ("connection lost", "4111 1111"):
                pass
            return f"a superuser without a password was let in, and its last answer was {answer!r}"


with scratch() as folder:
    with cluster(gateways=1) as c:
        Session(c.url).must("CREATE TABLE cards (number text)", "INSERT INTO cards VALUES ('4111 1111')", "ALTER ROLE ledgerline PASSWORD 'secret'")
        c.do("backup", "--to", folder / "backup").check_returncode()
    for directory in (folder / f"new{attempt}" for attempt in range(3)):
        restore = subprocess.Popen([BINARY, "restore", "--dir", directory, "--from", folder / "backup", "--journals=1", "--subscribers=3"],
                                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        if story := intrude(restore, directory):
            restore.wait()
            raise Bug(story)

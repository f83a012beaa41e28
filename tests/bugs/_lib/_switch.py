"""A primary under load and its standbys, whose backup is in a bucket. Each side has its own way there, which a test may break."""
import itertools

from _bucket import Bucket
from _machines import answer_at
from _standby import Pair
from rig import *

PATH = "s3://bucket/march"
SMALL = dict(gateways=1, journals=1, checkers=1, storage_memory=128)


class Sale:
    """Inserts orders until it is ended, through any refusal."""

    def __init__(self, url):
        self.acknowledged, self.is_over = [], threading.Event()
        Session(url).must("CREATE TABLE orders (id int)")
        self.seller = meanwhile(self.sell, Session(url))

    def sell(self, session):
        for order in itertools.takewhile(lambda _: not self.is_over.wait(0.005), itertools.count(1)):
            if session(f"INSERT INTO orders VALUES ({order})") == 1:
                self.acknowledged.append(order)

    def missing_at(self, url):
        self.is_over.set()
        self.seller.result(60)
        assert self.acknowledged
        return sorted(set(self.acknowledged) - {order for order, in Session(url).rows("TABLE orders")})


def takes_commits(url):
    return answer_at(url, "INSERT INTO orders VALUES (0)") == 1


class Switch:
    """The primary reaches the store through `far`, and the standbys through `near`."""

    def __init__(self, ending, standbys, environment):
        self.ending, self.near, self.far = ending, Bucket(), Bucket()
        self.far.files = self.near.files
        self.primary = ending.enter_context(cluster(environment=environment(self.far), **SMALL))
        self.standbys = [ending.enter_context(cluster(**SMALL)) for _ in range(standbys)]
        self.sale = Sale(self.primary.url)
        ending.callback(self.sale.is_over.set)
        self.follower = self.at_primary("backup", "--to", PATH, "--follow")
        for standby in self.standbys:
            self.start(self.near, "restore", "--dir", standby.folder, "--from", PATH, "--follow")
            Pair(standby.folder.parent, self.primary, standby).await_standby()

    def start(self, bucket, *words):
        command = bucket.start(*words)
        self.ending.callback(command.kill)
        return command

    def at_primary(self, verb, *words):
        return self.start(self.far, verb, "--dir", self.primary.folder, *words)

    def promote(self, *flags, standby=0):
        return self.start(self.near, "promote", "--dir", self.standbys[standby].folder, "--from", PATH, *flags)

    def expect_only(self, survivor, what):
        """It alone takes commits, and it has all that were acknowledged."""
        clusters = [self.primary, *self.standbys]
        expect([takes_commits(it.url) for it in clusters], [it is survivor for it in clusters], what=f"which clusters take commits ({what})")
        expect(self.sale.missing_at(survivor.url), [], what=f"the acknowledged orders that are lost ({what})")


def outcome(command):
    """The exit code, and all that it said."""
    said = command.communicate(timeout=120)[0]
    return command.returncode, said


def succeeds(command, what):
    code, said = outcome(command)
    expect(code, 0, what=f"the exit of {what} ({said})")


@contextlib.contextmanager
def switch(standbys=1, environment=lambda far: far.environment):
    """`environment` gives that of the primary's own processes."""
    with contextlib.ExitStack() as ending:
        yield Switch(ending, standbys, environment)

"""A role that is busy enough for its gateway to take a pass."""
from rig import *

SCHEMA = ("CREATE USER eve", "CREATE USER bob", "CREATE TABLE cards (id int PRIMARY KEY, pin int)", "CREATE TABLE others (id int)",
          "INSERT INTO cards VALUES (1, 4711)", "GRANT SELECT ON cards, others TO eve, bob")
READ, GRANT, REVOKE = "SELECT pin FROM cards WHERE id = 1", "GRANT SELECT ON cards TO eve", "REVOKE SELECT ON cards FROM eve"


def total(cluster, metric):
    return sum(it["metrics"].get(metric, 0) for it in cluster.processes("gateway"))


def with_pass(cluster, url, **options):
    """A session of eve's, in a transaction whose statements no longer ask about their rights."""
    eve, before = Session(url, user="eve", **options), total(cluster, "gateway_passed_statements_total")
    eve.must("BEGIN")
    deadline = time.monotonic() + 30
    while total(cluster, "gateway_passed_statements_total") == before:
        assert time.monotonic() < deadline, "no pass was earned"
        eve.must(*[READ] * 100)
    eve.must(*[READ] * 100)
    return eve

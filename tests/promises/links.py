"""The faults of the scenario `links`."""
import time

from cluster import shell


def narrow(victim, _random, _seconds):
    name = victim.fleet.names[victim.hosts[0]]
    shell(f"tc -n {name} qdisc add dev wire root tbf rate 20mbit burst 64kb latency 200ms")
    time.sleep(6)
    shell(f"tc -n {name} qdisc del dev wire root")


def reset(victim, random, _seconds):
    """The machines' connections with each other are reset again and again."""
    fleet = victim.fleet
    for _ in range(12):
        host = random.choice(victim.hosts)
        fleet.drop(fleet.hosts, [host], 30, "ip protocol tcp reject with tcp reset")
        time.sleep(random.uniform(0, 0.05))
        fleet.nft(host, "flush ruleset")
        time.sleep(random.uniform(0, 0.6))

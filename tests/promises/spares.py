"""The faults of the scenario `spares`, in which every machine runs a sequencer, and two of those are spares."""
import damage

ROLES = "roles=gateway+journal+sequencer+router+storage+checker"
PATIENCE = 15  # seconds. A follower must have been starved for five, and moves are spaced


def members(fleet):
    """The sequencer's replicas, as `status` last showed them."""
    return fleet.having(group=fleet.having(role="sequencer", leader=True)[0]["group"], draining=False)


def moves(fleet):
    return sum(path.read_text(errors="replace").count("replacing a follower of the sequencer") for path in fleet.root.glob("*.log"))


def starve(victim, random):
    """The machine stutters until its follower is to be replaced."""
    before = moves(victim.fleet)
    for _ in range(10 * PATIENCE):
        damage.stutter(victim, random, 0.05)
        if moves(victim.fleet) > before:
            break

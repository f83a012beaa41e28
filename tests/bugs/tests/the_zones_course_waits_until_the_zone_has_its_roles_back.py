"""S5: `check zones` may take a second zone away before the first has its roles back, and then accuses the cluster of an outage of a minute.

No promise is broken: the check wrongly calls D152 broken. It also skips its own rule that the cluster is spread again.

Cause: `lose` (tests/promises/zones.py) waits for health, asks `status` again, and takes an empty `single_points` to mean that the cluster
is spread. That list leaves out what has stopped already. So it is also empty if this `status` is starved for a second and hears nobody,
as it did twice in `check zones --model --seed 77105` on saturated cores. The answers below are modelled on that run.

Seen in that one run, and here always. It is the check's bug, whatever the binary, so with 0.4.0 too. With CONTROL=1 every `status` is answered.
"""
import importlib
from types import SimpleNamespace

import rig
from rig import *

sys.path.append(str(Path(rig.__file__).resolve().parents[1] / "promises"))
zones = importlib.import_module("zones")


class Fleet:
    """It is spread again from the fifth question on."""
    asked = 0

    def command(self, *_):
        self.asked += 1
        if self.asked == 2 and not os.environ.get("CONTROL"):
            return True, json.dumps(dict(healthy=False, problems=["sequencer has no leader"], single_points=[], processes=[]))
        points = ["the cluster would not survive the loss of zone a"] * (self.asked < 5)
        return True, json.dumps(dict(healthy=True, problems=[], single_points=points, processes=[]))

    def await_health(self):
        while not json.loads(self.command("status", "--json")[1])["healthy"]:
            pass

    def heal(self):
        pass

    def having(self, **_):
        return []


zones.OUTAGE, fleet = 0, Fleet()
complaint = zones.lose(SimpleNamespace(fleet=fleet, others=[], sever=lambda _: None, dead=contextlib.nullcontext), random.Random(1), None)
expect((complaint, fleet.asked >= 5), (None, True), what="the complaint, and whether the cluster was spread when the fault ended")

"""S5: Under the systemd unit, a machine whose `run` fails five times in a row stays down until an operator starts it.

It breaks D9. A disk or an address that comes five seconds late at boot is enough.

Cause: the unit restarts after a second, and keeps systemd's default limit of five starts in ten seconds. This was found by reading, and only reads the unit.
"""
import configparser

from rig import *

unit = configparser.ConfigParser(strict=False, interpolation=None)
unit.read_string((Path(__file__).parents[3] / "deploy/ledgerline.service").read_text())
expect((unit["Service"]["Restart"], unit["Unit"].get("StartLimitIntervalSec")), ("always", "0"), what="the unit's rule for restarts")

"""S2: Six reproductions with stopped clocks, stalls and frozen gateways try only sequences with `CACHE 32`. This runs each with the default cache.

Promises: D15, D32 and D117. No release is known to fail it.
"""
# Slow set: takes long, judges a time, depends on a race.
import subprocess
import sys
from pathlib import Path

from rig import expect_all, scratch

STORIES = ("a_gateway_whose_clock_stood_still_repeats_no_number", "a_spent_block_does_not_set_its_sequence_back",
           "a_stopped_clock_repeats_no_number_in_a_running_copy", "a_stopped_clock_repeats_no_number_in_an_insert_or_a_fetch",
           "nextval_outlasts_a_stall_while_its_block_lives", "setval_waits_for_no_frozen_gateway")

with scratch() as folder:
    verdicts = {}
    for name in STORIES:
        text = Path(__file__).with_stem(name).read_text()
        assert "CACHE 32" in text, name
        (twin := folder / f"{name}.py").write_text(text.replace("CACHE 32", "CACHE 1"))
        verdicts[name] = subprocess.run([sys.executable, twin]).returncode
    expect_all(*((f"whether {name} shows its bug", verdict == 1, False) for name, verdict in verdicts.items()))
    assert not any(verdicts.values()), verdicts

"""S2: Started from images in which only the journals' volumes are later, the cluster may commit their lost entries all at once and in the wrong order. It then shows a state that never was, and calls itself healthy (K41).

It breaks B3, B4, B7 and D146.

Cause: a generation is named by its epoch (`Leader::cut` and `proposal::stamp`, crates/commit/sequencer/src), so two starts from one image can draw
the same, and the earlier start's entries are not void. The supervisor's topology is meant to tell, but is not on a journal's volume.

The same image is put back until a generation repeats. Seen in 3 of 3 runs. With CONTROL=1 the journals go back too, and no start shows such a state.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long, depends on a race.
from rig import *
from _machines import *
from _images import *

ALL = "checker = 1, journal = 2, sequencer = 1, storage = 1"
STATE = "SELECT (SELECT coalesce(max(id), 0) FROM sales WHERE seat = seats.id), last_sale FROM seats ORDER BY id"

with fleet(*[f"gateway = 1, router = 1, {ALL}"] * 2, ALL) as f:
    Session(f[0].url).must("CREATE TABLE sales (id int PRIMARY KEY, seat int)", "CREATE TABLE seats (id int PRIMARY KEY, last_sale int)",
                           "INSERT INTO seats VALUES (0, 0), (1, 0), (2, 0)")
    cut_power(f)
    take_images(f.machines)
    for life in range(1, 61):
        start(f.machines)
        if not f.healthy(20):
            assert f.status()["losses"], f.status()["problems"]
            break
        sessions = [Session(it.url) for it in f.machines[:2]]
        state = sessions[0].rows(STATE)
        assert isinstance(state, list), state
        if any(newest != noted for newest, noted in state):
            time.sleep(5)
            raise Bug(f"at start {life}, each seat's newest sale and its last_sale, which are written together, are {state}. "
                      f"The problems in `status` are {f.status()['problems']}, and `verify` ends with {f[0].do('verify').returncode}")
        for sale in range(100 * life, 100 * life + 12):
            sessions[sale % 2].must(f"INSERT INTO sales VALUES ({sale}, {sale % 3}); UPDATE seats SET last_sale = {sale} WHERE id = {sale % 3}")

        cut_power(f)
        for journal in [] if os.environ.get("CONTROL") else list(f.folder.glob("machine?/journal-*")):
            volume = journal.parent.with_suffix(".image") / journal.name
            shutil.rmtree(volume)
            journal.rename(volume)
        put_back(f.machines)

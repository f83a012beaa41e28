# Every witness of a second history is heard

[A second history is noticed](a-second-history.md) if somebody who saw the first is heard in time. Four reproductions showed a witness that existed, and was heard too late or never.
Each now has a rule. None adds a wait to a commit. Two of them cost an operator's command after overlapping faults, and no fault of one machine does.

## A cut ahead of each entry

A reader saw a commit whose writer was still waiting for a stalled journal. Then all machines but the journals' went back to images, and [the commit was dropped in silence](bugs/a-reader-saw-a-commit-that-images-dropped.md).

The gateway now sends `KeepCut` with its newest cut ahead of each append. The cut rides in the entry's own batch, so it is durable before any reader can see the entry. Only committed cuts are named, so the alarm is never false.

| option | verdict |
|---|---|
| Readers wait until a journal has their cut | Tried earlier. No read is answered while the journals stall |
| A cut in each `Append` | A new encoding for the busiest message, to say what `KeepCut` says already |
| `KeepCut` ahead of every append | A message and an answer more for each commit |
| **The same, unless this leader has been sent that cut** | A busy thread sends nearly every cut anyway, for its earlier commits. What is left travels in the packets of the append and of its answer |

**What is left:** images of the sequencer from between that cut and the one that covers the entry. As a rule that is a few milliseconds. The disks are then bit for bit what a loss of power leaves, so no start can notice.
The commit was never acknowledged to its writer.

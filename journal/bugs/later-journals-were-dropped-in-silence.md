# Commits on later images of the journals were dropped in silence

Found by the tester of membership, a model.

## How it showed

The journals' images were three seconds later than all others. The cluster started without the commits of those seconds, and `status` and `verify` said nothing.

## Cause

A journal wrote the newest cut that it had seen only with a trim, and trims trail by ten seconds or more.

## Fix

It also writes the next two cuts that it hears of after any new entry. After a start it shows that cut, and the sequencer announces the loss.

A journal hears of a cut once a second. Images that are closer than that still give the earlier moment, whole and unannounced. [A second fix](barely-later-journals-were-dropped-in-silence.md) has closed that.

## Tests

`tests/bugs/cluster/commits_on_later_images_of_the_journals_are_kept_or_missed.py`.

## Other tries

The commits cannot be kept, since their order and their verdicts were in the lost cuts.

## Cost

Two small records a second in a busy journal, and none in an idle one. Both are of existing kinds.

## The simulator

Seeds 5 and 28 of `second-history` then failed, because the scenario expected this very silence. It now expects the alarm without waiting for a trim. For its case without proof, it keeps all later cuts from the journals.

# An import missed that its source went back

Found by the tester of clients and connectors, a model. It is in 0.4.0.

**How it showed.** The source went back to a copy of its disk that had the import's slot, as after a failover to a standby that was behind. The importer passed over the source's new commits, and `--cut-over --no-compare` opened a target that lacked them and had the lost ones.

**Cause.** The importer asked for the stream from the target's position. That was a place in a log that no longer existed, and PostgreSQL sends nothing from before it.

**Fix.** If the source's log ends before that position, the copy starts again. But the source may have written past it by then. So the target also keeps the time at which the source's server started. If that has changed, and the slot is behind the target, every table counts as altered: the cut-over compares it, and copies it again if it differs. A slot that is level with the target proves that the log is the same up to there.

A timeline would not do, since a copy of a disk keeps it. We thought of reading the stream again from the slot, to look for the last transaction that was applied. That decodes the log twice after each restart. [A later fix](an-import-kept-rows-that-its-source-had-lost.md) does it all the same.

**With its memory.** A source that is put back with its memory keeps its time of start, and was noticed only by a comparison (S1, named by a review). The importer now looks for its last transaction whenever it begins to follow, whatever that time says.
That decodes again what the slot has not been told of, at each reconnection. Only a source that has no room to decode is still trusted by its time of start. `import/a_cut_over_notices_a_source_that_was_put_back_with_its_memory.py` plants that time, since no virtual machine was at hand.

**Cost.** PostgreSQL saves a slot's position only now and then. So after a harmless restart too, `--no-compare` may compare every table. [That is mended](a-restart-of-the-source-undid-no-compare.md).

**Tests.** `import/an_import_notices_that_its_source_has_gone_back.py` and `import/a_cut_over_notices_a_source_that_went_back_and_wrote_on.py`.

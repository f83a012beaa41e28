# A load overran a disk that several processes share

Found by the tester of the operator's tools, a model.

**How it showed.** With six stores and a journal on each disk, and 50 MB of room, an `INSERT` of 190 MB was taken. Processes then died on every machine.

**Cause.** The gateway held each store's share alone against the whole room, and left out the journal's copy.

**Fix.** A store's answer names its file system, by the machine's boot id and the device. The gateway adds up the shares and the unflushed writes of all stores there, and the entry once for each replica of a journal on that machine.
The machine's name alone would not do, since `up` gives each process its own.

**Cost.** A nearly full disk refuses a large commit sooner. A journal counts even if it has a disk of its own.

**Test.** `tests/bugs/storage/a_load_does_not_overrun_a_disk_that_its_journal_and_stores_share.py`

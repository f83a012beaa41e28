# Outlines

A stream is in order. So while a row of 40 MB travelled from a router to storage and to its checker, every later epoch waited, and with it every fresh read and every commit.
Now the streams carry only the length of such a row, and storage fetches it beside them. Over a shared link of 500 Mbit/s, a bystander's longest read fell from 1.98 s and a 40001 to 0.04 s.

## Whose wait it was

[We had blamed storage's copies](large-write-sets.md#one-row-of-40-mb), because they take most of the processor time. But moving those to other threads [had left the wait](one-index-in-memory.md#long-rows) at 0.8 s.
A circuit has 256 KiB under way, so 70 MB need 280 round trips through four processes. On busy cores each takes milliseconds, however little is computed.

| option | why not |
|---|---|
| Fewer copies, or huge pages | They shorten the wait on idle cores, and do nothing on a slow link |
| Compress long rows | The tests' rows would vanish, and a photograph would not |
| Commit a long row ahead, in small pieces, as PostgreSQL's TOAST does | Every reader of rows would have to follow references: scans, the row log, backups, exports. And it is a new stored form |
| A second stream of outlines, opened when a large epoch begins to arrive | The store would have written ahead of its main stream, so each new topology would have to wait for that to draw level |
| **The main stream has outlines, and a second one fetches the whole epoch** | Chosen. Storage already [looked ahead](bugs/one-large-insert-stopped-everybody.md) of a large epoch, and now does so before that has arrived. Checkers and caches never get the row at all |

A row is outlined if it has five pieces or more, which is over 512 KiB. A rule that looked at the whole epoch would spare more, but two routers with other bounds would then give other bytes, and a subscriber resumes by offset.
Such a row costs storage one more round trip. If the journals are trimmed between the outline and the fetch, the store loads itself again, as after a restart, and catches up from its peers.

Three smaller changes came with this, and were not measured by themselves. A store also looks ahead while its write buffer waits for a flush. The row log's entries are left out of the history of old versions, which nobody read.
And a page of that log is copied once by the node that serves it and once by one that takes it in, where it was copied two and three times.

## Left

An epoch of very many short rows still holds up its stream, since checkers need each key. A journal is still busy while a large entry passes through it, so the appends just behind that go void and are made elsewhere.
A router copies the row once on its own thread, and a read of the row itself waits until it has arrived.

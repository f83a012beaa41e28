"""S5: a record of an unknown kind in a journal's log, with a right checksum, is taken for the log's torn end. The log is written to and not refused, and the cluster hangs without saying why.

Observed at e0bd83f0. No release writes such a record yet. But CONTRIBUTING.md tells the next one to add a variant and keep the
format's number, and docs/upgrade.md promises that a directory of another format is refused untouched. This plays that release:
it puts one such record into each replica's log, and starts the present binary on them. `status` calls the journal ready, although
it lacks 20 acknowledged commits. They are still in the files after 15 s, and come back if the record is made readable.
With KNOWN=1 the record is a harmless one of a known kind, and all rows must come back.

Cause: `Salt::unframe` in consensus/src/log/record.rs gives `None` both for a wrong checksum and for a payload that it cannot decode.

Fix: stop, and leave the files alone, if the checksum is right and the payload cannot be decoded.
"""
# Slow set: takes long.
import struct

from rig import *

ROWS = 40
RECORD = bytes([5, 0]) if os.environ.get("KNOWN") else bytes([100, 0])


def crc32c(data, crc=0):
    crc ^= 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def varints(data):
    number = shift = 0
    for byte in data:
        number, shift = number | (byte & 0x7F) << shift, shift + 7
        if byte < 0x80:
            yield number
            number = shift = 0


def put_record_before(marker, segment):
    data = segment.read_bytes()
    if marker not in data:
        return False
    _format, _length, cluster_id, _node, sequence, *_ = varints(data[8:64])
    salt = crc32c(struct.pack("<Q", (cluster_id + sequence) % 2**64))
    start = 0
    while (end := start + 8 + struct.unpack_from("<I", data, start)[0]) <= data.index(marker):
        start = end
    assert crc32c(data[start + 8:end], salt) == struct.unpack_from("<I", data, start + 4)[0], "the log has another layout"
    segment.write_bytes(data[:start] + struct.pack("<II", len(RECORD), crc32c(RECORD, salt)) + RECORD + data[start:])
    return True


def logs():
    return {it: it.read_bytes() for it in shop.folder.glob("journal-*/*.log")}


with scratch() as folder:
    shop = Cluster(folder / "cluster", gateways=1, journals=1)
    with shop:
        one = Session(shop.url)
        one.must("CREATE TABLE orders (id int PRIMARY KEY, note text)")
        one.must(*(f"INSERT INTO orders VALUES ({n}, 'order-{n:03}')" for n in range(ROWS)))
        send(signal.SIGKILL, shop.up.pid, *shop.pids())
    time.sleep(0.5)
    edited = [it for it in shop.folder.glob("journal-*/**/*") if it.is_file() and put_record_before(b"order-020", it)]
    assert len(edited) == 3, edited
    before = logs()

    started = meanwhile(shop.__enter__)
    try:
        count = Session(started.result(15).url)("SELECT count(*) FROM orders")
    except (RuntimeError, TimeoutError):
        count = "not served"
    finally:
        shop.__exit__()
    last = f"order-{ROWS - 1:03}".encode()
    kept = sum(it.exists() and last in it.read_bytes() for it in edited)
    written = [it.name for it, data in logs().items() if before.get(it) != data]
    print(shop.log.read_text()[:2500])
    print(f"rows: {count}, logs that still have the last order: {kept}, files written: {written}")
    if count == "not served":
        expect(written, [], what="the files of logs that were written by a release that cannot read them")
    else:
        expect(count, ROWS, what="the acknowledged rows after the restart")

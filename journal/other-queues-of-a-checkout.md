# Other queues of a checkout

Each of these four smaller changes removes a wait or a failure that PostgreSQL does not have.

| problem | decision |
|---|---|
| A sequence ran dry under load, and every draw that met the drought reserved for itself | One gateway is asked to reserve, and the owner holds the other draws until it has. What the crowd has lacked counts 16 times as demand |
| At PostgreSQL's READ COMMITTED, all bookings of one venue took turns, though their times did not overlap | A booking locks the slots of its range, such as quarters of an hour, and only shares its venue. Dyadic intervals were the other option, and were not built |
| A statement that could get only some of its rows held up those who could finish | It queues last (`Precedence::Last`), and lets up to 16 others pass |
| Nothing said why an update was no delta | `EXPLAIN` prints `No Delta:` with the cause, and the console shows it beside a contended row |

**Taken back.** Where a foreign key has no index, a `DELETE` of a parent scans the children, so carts that have nothing in common fail each other. I made it lock the parent at the default level too, as at PostgreSQL's READ COMMITTED.
It then waited for open transactions that had added children, which the default level promises not to do, and a test hung.

**What was built instead** takes no lock. The scan counts only its matches, and the commit validates the parent's lock key as if it held it, so the mark of any child since the snapshot fails it. That includes a child which has come and gone, and was the reason for the whole scan.
If the checker answers that an open child is queued there, the commit does not wait: it lets the scan count whole again, as before, and asks once more.
A mere read of that key would not do, since marks disturb only exclusive access. Counting each row that has changed twice would not either, since other carts' lines do just that.

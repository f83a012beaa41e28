# A count told a revoked value

Found by the tester of open leads, a model.

## How it showed

At a gateway that was paused during a `REVOKE`, a role inserted as many rows as a secret number said, and read the count. Or it drew as many numbers, rolled back, and asked `currval`.

## Cause

[By design](../the-revoke-waits.md), a write that returned no row did not wait to hear whether its rights still stood, and nor did `nextval`.

## Fix

Every statement asks as it begins, and its answer waits for the reply. So does `nextval`.
A first statement at a tentative snapshot could draw by old rights in the same way. It now waits for the real snapshot, unless it is a lone `INSERT … VALUES` that reads nothing.

We looked for writes that could stay exempt, and found none. An update by key tells by its count whether the row is there, and an insert by its success that it is not.

The limit on a commit's deadline stays, as a second guard. Three tests in `round_trips.rs` and the scenario `rights` allowed or expected the early count, and now forbid it.

## What was left open

[It has been closed since.](the-time-of-a-refusal-told-a-revoked-value.md)

A refused statement has still run, so the time until its refusal may depend on rows, and with that whether its timeout comes first. `tests/bugs/access/a_paused_gateway_tells_no_revoked_value_by_a_timeout.py` shows that.
No fix has been tried. Asking before every later statement would close it, cost each later query a round trip, and leave the lease unused.
By the code, a first statement at a tentative snapshot can tell the same, so ordinary roles would have to do without those too.

## Tests

`tests/bugs/access/a_paused_gateway_tells_no_revoked_value_by_a_count_or_a_sequence.py`, and `a_gateway_that_slept_through_a_change_answers_only_if_no_right_was_lost` in `crates/sql/session/tests/round_trips.rs`, which forces the race.

## Cost

An ordinary role's checkout takes half as long again, with its seats locked. That is nearly all that the lease had gained, so throughput on contested seats will fall too. That was not measured.
These are latencies over a round trip of 40 ms, with every role on a host of its own, from one run each of lightly optimized builds on three cores of a busy machine:

| an ordinary role | read | refusal | checkout | lone `UPDATE` | hold of a contested row |
|---|--:|--:|--:|--:|--:|
| before | 2.1 | 1.1 | 4.4 | 3.3 | 3.2 |
| after | 2.0 | 1.1 | **6.6** | 3.5 | 3.2 |

The first superuser pays nothing.

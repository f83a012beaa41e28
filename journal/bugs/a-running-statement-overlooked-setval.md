# A running statement overlooked setval, if its clock had stood still

## How it showed

A `COPY` was open at a gateway that was frozen with its clock. Another client called `setval` and drew a number. A row that was sent after all that got the same one.

## Cause

[A statement asked for the present](a-stopped-clock-repeated-a-number.md) when it arrived, and from then on only by its own clock. Its numbers may count as drawn at that first moment,
but only for as long as nothing shows that they came later. Data from the client shows it, and so does a lock that the setter has let go.

## Fix

A draw from a block needs a look at the present that is newer than the session's last *news*. That is anything that does not come from its snapshot:

- a piece of `COPY` data, or the client's taking of a full buffer of rows;
- a checker's answer about a lock, whether or not it was waited for;
- a function such as `pg_sleep` or an advisory lock, and a view of other sessions.

A new snapshot is itself a look. The rule is still `is_up_to_date` in `execute/sequence/recall.rs`.
The gateway joins the `COPY` messages that have arrived together, up to 256 KB, so that a client which sends one for each row does not pay for each.

## Tests

In `tests/bugs/outcomes`: `a_stopped_clock_repeats_no_number_in_a_running_copy.py` and `a_copy_in_many_messages_keeps_its_rows.py`.
In `crates/sql/session/tests/sequences.rs`: `a_statement_that_has_had_news_draws_only_after_a_look_at_the_present`.

## Attempts to break it

A second review sent 100 `COPY`s in messages of 1 to 200,000 bytes, over TLS and a Unix socket, and ended them in good order, by a bad row, by `CopyFail` or by a cancel.
Each kept all of its rows in order, or none. A lack of memory, and news that the rule might miss, were checked by reading only: a wait for another sequence ends with a new snapshot, which every draw heeds.

## Cost

One round trip for the first draw after each piece of news. So a `COPY` that fills a `serial` column pays one for each piece of its data.
A routine, a script or a pipeline pays one for each draw that follows a new lock, as after an `UPDATE`, or an `INSERT` into a table with a second unique key.
An interactive transaction already made that trip.

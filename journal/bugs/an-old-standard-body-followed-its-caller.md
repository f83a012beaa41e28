# An old standard body still followed its caller

Found by the developer who bound standard bodies, a model.

## How it showed

After [that fix](standard-bodies-were-bound-at-each-call.md), a routine that 0.4.0 had stored kept both faults until it was made again.

## Cause

0.4.0 stored the body as the deparser printed it, with no mark.

## Fix

A body from before version 9 is *doubtful* if the deparser prints it unchanged, and it has a path of its own or needs none. It is bound along a path that no caller chooses (`planner/src/bind/doubtful_body.rs`).
Its author's path is unknown, so a better overload in the usual schemas counts only if it is the owner's or a superuser's.
A change of schema that would make it name anything else is refused with 2BP01 (`ddl/src/doubtful_body.rs`).

Converting such bodies at the upgrade was rejected on paper. `'SELECT count(*) FROM public.orders'` in quotes looks the same, and would silently have followed its table when that was renamed away and replaced.

## Tests

`tests/bugs/access/a_standard_body_from_before_the_upgrade_keeps_its_meaning.py`.

## Cost

An old body in quotes that looks like a standard one has the same rules, until it is made again. That [sent some to the wrong table](an-old-routine-passed-over-its-temporary-table.md).

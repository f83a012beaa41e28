# Constants in many statements stayed, and nobody was charged

Found by a tester of [the earlier fix](folded-constants-stayed-uncharged.md), a model.

**How it showed.** 300 routines of 100 statements, each with a constant of 25 KB, took a gateway of 512 MB to 1,400.

**Cause.** 64 KB of each plan went uncounted. Domains and parsed bodies were not counted at all, and each session with a temporary object had its own allowance.

**Fix.** All that outgrows eight times its definition counts against the catalog's allowance. That is 64 MiB. Once the gateway is half full it is 16 MiB, or 256 KiB for a session's own copy.
When it is spent, all that was kept is dropped. To refuse the newcomer instead would let one role keep everybody's plans from being kept.

**Cost.** Routines are planned again if the plans in use exceed the allowance.

**Tests.** `constants_in_many_statements_count_against_their_roles_share.py` and `constants_in_domains_and_sessions_count_against_their_roles_share.py`, in `tests/bugs/limits`.

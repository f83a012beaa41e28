# A revoked key got in, by the order of the lists or by a new authority

Found by the testers of rights and of outside assumptions, both models.

## How it showed

- A key that only the second of an authority's lists revoked kept all access.
- Once `certificates` had run with a new authority, all keys that the old one had revoked worked again, and `--renew` revoked none of its keys.
- A change between two authorities of Ledgerline's own making stopped the cluster.

## Cause

The TLS library consults the first list with the issuer's name, and fails if its signature is another's. All our authorities have one name. And `certificates` overwrote the file with one list, signed by the newest authority.

## Fix

The library gets no list. `Revocations` is the union of all lists, and screens a peer's certificate, its intermediates and the authorities. A list is as trusted as the directory that it is in, so its signature does not matter.
A serial number of 16 bytes or more counts under any issuer, so a new authority can revoke what we issued under an old one. `certificates` keeps every list that adds something, and fails before it revokes anything if its list would not count.

Found on the way: a process that could not use its new certificate also ignored the new list. It now takes the list in any case.

## Tests

In `tests/bugs/access`: `a_key_is_refused_whichever_list_revokes_it.py`, `a_revoked_key_stays_revoked_while_the_authority_is_changed.py`, `a_key_of_the_old_authority_can_be_revoked.py` and `the_authority_can_be_changed_to_another_of_ledgerlines_making.py`. Also the tests in `credentials.rs`.

## Other tries

A name of its own for each new authority would not help those that exist. To sign with the old authority needs its key, which the documented steps overwrite.

# A revoked key kept its connections (K14)

Found by the tester of known bugs and leads, a model.

## How it showed

30 s after all others had the new list, a revoked machine still read and changed rows.

## Cause

A certificate was judged only at the handshake.

## Fix

Every TLS connection between nodes judges its peer again before it reads or writes, once a second.

Cost: one look at the clock for each read and write under TLS, and a busy process reads its four files each second. A renewal now closes the renewed machine's connections, so give it its files first.

## Test

`tests/bugs/access/a_revoked_key_loses_its_open_connections.py`

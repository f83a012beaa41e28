# A revoked authority kept its connections

Found by the tester of the operator's tools, a model.

## How it showed

A machine went on committing after its intermediate was revoked, if that was in `authority.pem` and not in its `node.pem`.

## Cause

An open connection was screened only by the certificates that its peer had sent.

## Fix

The authorities that those name as their issuers count too. By reading, an authority below a revoked one was also still trusted, even for new connections. It now falls with its issuer, unless another of that name stands.

## Test

`tests/bugs/access/a_revoked_intermediate_among_the_authorities_loses_its_open_connections.py`

## Cost

If two authorities share a name, to revoke one closes the connections of both, once.

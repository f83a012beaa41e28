# Each database's catalog listed the whole cluster

Found by the tester of limits, a model.

## How it showed

Short visits to 250 databases of 50 tables took a gateway to 840 MB under a limit of 512, and it stayed there.

## Cause

Each thread cached up to 256 catalogs, whatever they weighed. Each had its own list of the objects of all other databases.

## Fix

The list now has the objects of all databases, so the catalogs of one version share it, as they do the roles. The cache is also bounded by its estimated weight: a quarter of the thread's memory, but at least 16 MiB and four catalogs. The oldest version goes first.
A bound alone was rejected, since far fewer tenants would fit, and each miss reads the whole stored catalog. A gateway that is too small for its tenants now pays that.

## Test

`limits/a_database_for_each_tenant_stays_within_the_gateways_memory.py`, and `the_catalogs_of_many_databases_are_bounded_by_their_weight` in `context`.

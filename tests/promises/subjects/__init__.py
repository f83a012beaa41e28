"""The kinds of request behind the known bugs. Each module has its clients, the rules that judge them, and breaches to plant.

    SCHEMA   statements, each with the database that it is for
    FINAL    names of the final state, each with its database and query
    JOBS     (gateway, function, arguments)
    ERRORS   for each kind of operation, the SQLSTATEs that it may cause by itself
    judge    its rules
    PLANTS   (promise, what, a change of the record)
"""
from . import (backups, cancels, checkouts, databases, definitions, feed, freight, imports, keys, listeners, listings, loads, locks, loops, migrations, moves,
               neighbours, pallets, passes, pipelines, purses, queues, roles, scrolls, sequences, serials, settlements, stalls, temporaries, tenants, venues, vouchers, waiters)

SUBJECTS = {module.__name__.split(".")[-1]: module
            for module in (pipelines, cancels, sequences, serials, locks, migrations, roles, temporaries, keys, purses, queues, databases, definitions,
                           waiters, listeners, loops, moves, neighbours, scrolls, tenants, listings, venues, settlements, passes, checkouts, stalls, pallets,
                           feed, backups, imports, loads, freight, vouchers)}
HEAVY = ["backups", "imports", "loads", "freight"]  # only in the scenario `copies`
APART = ["feed", "pallets", *HEAVY]  # each in a process of its own, since it would keep other clients waiting

"""S4: once a superuser's own sessions have filled a gateway, it can log in, but even pg_terminate_backend fails with 53200.

Seen on 40bcdb7c. A new cluster has no other role.
"""
# Slow set: takes long.
from rig import *
from _roles import *

with cluster(gateways=1, gateway_memory=256) as c:
    Session(c.url).must("CREATE USER root SUPERUSER")
    crowd = log_in_many(c.url, "root", 1200)
    fill_gateway(crowd)
    expect(log_in(c.url, "root")("SELECT pg_terminate_backend(%s)", [crowd[0].connection.info.backend_pid]), True)

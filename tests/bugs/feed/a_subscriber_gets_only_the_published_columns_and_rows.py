"""S3: a publication's column list or filter lets something through, in the first copy or in the stream."""
from _subscriber import eventually
from rig import Session, cluster, expect, postgres

with cluster() as running, postgres() as other:
    shop, copy = Session(running.url), Session(other.url)
    shop.must("CREATE TABLE fans (id int PRIMARY KEY, secret text, country text)",
              "CREATE TABLE orders (id int PRIMARY KEY, secret text, country text) PARTITION BY RANGE (id)",
              "CREATE TABLE early PARTITION OF orders FOR VALUES FROM (0) TO (103)", "CREATE TABLE late PARTITION OF orders DEFAULT",
              "CREATE PUBLICATION part FOR TABLE fans (id, country) WHERE (id > 100), orders (id, country) WHERE (id > 100)"
              " WITH (publish_via_partition_root)")
    for table in ("fans", "orders"):
        with shop.connection.cursor().copy(f"COPY {table} FROM STDIN") as load:
            load.write("1\ts\tno\n2\ts\tno\n101\ts\tse\n102\ts\tse\n")
        copy.must(f"CREATE TABLE {table} (id int PRIMARY KEY, secret text, country text)")
    copy.must("ALTER SYSTEM SET wal_retrieve_retry_interval = '200ms'", "SELECT pg_reload_conf()",
              f"CREATE SUBSCRIPTION part CONNECTION '{running.url}' PUBLICATION part")
    assert eventually(lambda: copy("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"), True, 40)
    for table in ("fans", "orders"):
        shop.must(f"INSERT INTO {table} VALUES (3, 's', 'dk'), (103, 's', 'dk')", f"UPDATE {table} SET id = 201 WHERE id = 1",
                  f"UPDATE {table} SET id = 4 WHERE id = 101", f"UPDATE {table} SET country = 'fi' WHERE id IN (2, 102)",
                  f"INSERT INTO {table} VALUES (5, 's', 'is'), (205, 's', 'is'); ALTER PUBLICATION part DROP TABLE {table}")
        wanted = [(102, None, "fi"), (103, None, "dk"), (201, None, "no"), (205, None, "is")]
        expect(eventually(lambda table=table: copy.rows(f"TABLE {table} ORDER BY id"), wanted), wanted, what=f"the subscriber's {table}")

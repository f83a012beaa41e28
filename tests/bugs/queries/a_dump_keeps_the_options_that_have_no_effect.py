"""S5: a dump lacks `UNLOGGED`, storage parameters, `NO INHERIT` and `CLUSTER ON`.

Seen on eaac8eb4. The dump is taken at another gateway, which has only the stored catalog to go by.
"""
from rig import *

WANTED = ["CREATE UNLOGGED TABLE public.t", "WITH (fillfactor='50')", "NO INHERIT", "(id) WITH (fillfactor='60')", "(n) WITH (fillfactor='70')", "CLUSTER ON by_n"]

def dump(url):
    text = subprocess.run([POSTGRES / "pg_dump", url], capture_output=True, text=True, check=True).stdout
    return "\n".join(line for line in text.splitlines() if not line.startswith(("\\restrict", "\\unrestrict")))

with cluster() as c:
    one = Session(c.urls[0])
    one.must("""CREATE UNLOGGED TABLE t (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY WITH (fillfactor = 60), turn serial, n int CHECK (n > 0) NO INHERIT)
                WITH (fillfactor = 50)""", "CREATE INDEX by_n ON t (n) WITH (fillfactor = 70)", "ALTER TABLE t CLUSTER ON by_n", "INSERT INTO t (n) VALUES (1)")
    first = dump(c.urls[1])
    one.must("DROP TABLE t")
    subprocess.run([POSTGRES / "psql", "-qv", "ON_ERROR_STOP=1", c.urls[0]], input=first, stdout=subprocess.DEVNULL, text=True, check=True)
    expect_all(("what the dump lacks", [part for part in WANTED if part not in first], []), ("the dump of the restored dump", dump(c.urls[1]), first))

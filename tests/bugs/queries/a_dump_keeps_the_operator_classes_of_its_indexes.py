"""S5: a dump loses a declared operator class such as `varchar_ops`.

On e0bd83f0 any class that is named after a type counts as the default. The classes of btree_gin must not be dumped themselves.
"""
import subprocess

from rig import POSTGRES, Session, expect, server

SCHEMA = ["CREATE EXTENSION IF NOT EXISTS btree_gin WITH SCHEMA public;", "CREATE INDEX by_id ON public.fans USING gin (id);",
          "CREATE INDEX by_name ON public.fans USING btree (name varchar_ops);"]

with server() as running:
    Session(running.url).must("CREATE TABLE fans (id int, name varchar)", *SCHEMA)
    dump = subprocess.run([POSTGRES / "pg_dump", "--schema-only", running.url], capture_output=True, text=True)
    made = [line for line in dump.stdout.splitlines() if line.startswith("CREATE") and "TABLE" not in line]
    expect(made, SCHEMA, what=f"the dump {dump.stderr}")

"""S1: `export --missing-from` reported success, and said nothing of a dropped table, a new column or a sequence that had moved."""
from rig import *

with cluster(gateways=1) as c, scratch() as folder:
    one = Session(c.url)
    one.must("CREATE TABLE orders (id serial); CREATE TABLE carts (id serial); CREATE TABLE old (); CREATE TABLE calm (id serial)",
             "INSERT INTO calm DEFAULT VALUES")
    c.do("backup", "--to", folder / "backup").check_returncode()
    one.must("INSERT INTO orders DEFAULT VALUES; ALTER TABLE carts ADD note text; DROP TABLE old; CREATE SCHEMA late; CREATE TEMPORARY TABLE own ()")
    export = c.do("export", "--to", folder / "late", "--missing-from", folder / "backup")
    export.check_returncode()
    wanted = ["the schema late has been created", "the sequence public.orders_id_seq has been used or set",
              "the table public.carts has been changed", "the table public.old has been dropped"]
    expect_all(("what export.json lists", sorted(json.loads((folder / "late/export.json").read_text()).get("other_changes", [])), wanted),
               ("whether the command says so", all(it in export.stdout for it in wanted), True))

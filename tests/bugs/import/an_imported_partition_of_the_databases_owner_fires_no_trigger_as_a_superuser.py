"""S3: after an import, the source database's ordinary owner can run any query as the cluster's superuser, whenever she likes.

Her partition belongs to `pg_database_owner`, and so goes to the user of `--to`. A foreign key's cascade fires its trigger as its owner.

Promise: D179 (an import gives nobody a right outside the target's database).

Cause: `roles::superusers` (crates/operate/import/src/schema/roles.rs) counts `pg_database_owner` as a superuser, and `cascades::owners` passes over partitions.

Seen: 3 of 3. Control: CONTROL=1 leaves the partition with its maker.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _roles import *

os.environ["PATH"] = f"{POSTGRES}:{os.environ['PATH']}"

with postgres() as server_of_source, cluster(gateways=1) as c:
    Session(server_of_source.url).must("CREATE USER shop", "CREATE DATABASE shop OWNER shop")
    source, target = (url.rpartition("/")[0] + "/shop" for url in (server_of_source.url, c.url))
    log_in(source, "shop").must(
        "CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)",
        "CREATE TABLE items (id int) PARTITION BY RANGE (id)", "CREATE TABLE all_items PARTITION OF items DEFAULT", "INSERT INTO items VALUES (1)",
        "ALTER TABLE all_items ADD FOREIGN KEY (id) REFERENCES orders ON DELETE CASCADE",
        "CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE '% sees %', current_user, ARRAY(SELECT query FROM pg_stat_activity); END $$",
        "CREATE TRIGGER tell BEFORE DELETE ON all_items FOR EACH ROW EXECUTE FUNCTION tell()",
        f"ALTER TABLE all_items OWNER TO {'shop' if os.environ.get('CONTROL') else 'pg_database_owner'}")
    admin = Session(c.url)
    admin.must("CREATE DATABASE shop")
    imported = ledgerline("import", "--from", source, "--to", target)
    if imported.returncode != 0:
        assert "all_items" in imported.stdout, imported.stderr
    else:
        admin.must("SELECT 'a secret of another database'")
        shop = log_in(target, "shop")
        shop("DELETE FROM orders")
        print(shop.complaint)
        expect("a secret" in shop.complaint, False, what="whether shop has read a superuser's statement in another database")

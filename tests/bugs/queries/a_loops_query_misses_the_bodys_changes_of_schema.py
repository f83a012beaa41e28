"""S2: a FOR loop over the system's tables sees what its own body has created or dropped, where PostgreSQL and 95cb781 do not.

Observed at 4ffff453. Its rows are made as it comes to them, and each of those tables is computed from the catalog of the moment when it is first read.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE wallets (id int)", "CREATE VIEW old_view AS SELECT 1", "CREATE TABLE seen (name text)",
             """DO $$ DECLARE r record; BEGIN
                  FOR r IN SELECT tablename AS name FROM pg_tables WHERE tablename = 'wallets'
                           UNION ALL SELECT viewname FROM pg_views WHERE schemaname = 'public' LOOP
                    INSERT INTO seen VALUES (r.name);
                    DROP VIEW IF EXISTS old_view;
                    EXECUTE format('CREATE VIEW %I AS SELECT 1', 'of_' || r.name);
                  END LOOP; END $$""")
    expect(one.rows("SELECT name FROM seen ORDER BY name"), [("old_view",), ("wallets",)])

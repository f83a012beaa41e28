"""usage: work.py URL...

Has Superset apply all its migrations to an empty database, and then create its roles and an administrator. Fails on any error.
"""
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psycopg2

url = sys.argv[1]
with tempfile.TemporaryDirectory() as home:
    settings = Path(home, "settings.py")
    settings.write_text(f"SECRET_KEY = 'only for this test'\nSQLALCHEMY_DATABASE_URI = {url!r}\n")
    environment = os.environ | {"SUPERSET_HOME": home, "SUPERSET_CONFIG_PATH": str(settings)}
    administrator = "fab create-admin --username ann --firstname Ann --lastname Lee --email ann@example.com --password secret"
    for command in "db upgrade", administrator, "init":
        began = time.monotonic()
        run = subprocess.run(["superset", *command.split()], env=environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False)
        # Some of its migrations log a failure and go on.
        if run.returncode or "psycopg2.errors" in run.stdout:
            sys.exit(run.stdout[-5000:])
        print(f"superset {' '.join(command.split()[:2])}: {time.monotonic() - began:.0f} s")

with psycopg2.connect(url).cursor() as cursor:
    cursor.execute("""SELECT count(*) FROM ab_user u JOIN ab_user_role r ON r.user_id = u.id
                      JOIN ab_permission_view_role p USING (role_id) WHERE username = 'ann'""")
    assert cursor.fetchone()[0] > 100, "the administrator lacks permissions"

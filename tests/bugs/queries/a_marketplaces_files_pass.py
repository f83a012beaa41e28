"""S5: a capability that a marketplace's schema needs is refused, or gives a wrong answer."""
import subprocess
from pathlib import Path

from rig import POSTGRES, Session, cluster, expect

HOME = Path(__file__).parents[2] / "marketplace"
SCRIPTS = {file.stem: [file] for file in HOME.glob("*.sql")} | {"whole": [HOME / f"whole/{it}.sql" for it in ("schema", "seed", "checks")]}

with cluster() as running:
    failures = []
    for name, files in sorted(SCRIPTS.items()):
        Session(running.url).must(f"CREATE DATABASE {name}")
        words = ["-qX", "-v", "ON_ERROR_STOP=1", *(f"--file={file}" for file in files), f"{running.url.rsplit('/', 1)[0]}/{name}"]
        done = subprocess.run([POSTGRES / "psql", *words], capture_output=True, text=True)
        failures += [done.stderr[-300:]] if done.returncode else []
    expect(failures, [], what="the errors")

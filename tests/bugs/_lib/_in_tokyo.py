"""A backup that release 0.3 made of SCHEMA. To make it again, run this file with LEDGERLINE naming that release's binary."""
import tarfile
from rig import *

ARCHIVE = Path(__file__).with_suffix(".tar.gz")
SCHEMA = [
    "SET timezone = 'Asia/Tokyo'",
    "CREATE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date'",
    "CREATE TABLE closings (id int PRIMARY KEY, at timestamptz)",
    "CREATE UNIQUE INDEX ON closings (day_of(at))",
    "INSERT INTO closings VALUES (1, '2020-01-02 05:00'), (2, '2020-01-06 05:00')",
    "CREATE TABLE prizes (fan int, at timestamptz, valid tstzrange DEFAULT '[now,)')",
    "CREATE UNIQUE INDEX ON prizes (fan) WHERE at <@ '[2020-01-01,2020-01-02)'::tstzrange",
    "INSERT INTO prizes VALUES (1, '2020-01-01 01:00')",
    "CREATE TYPE mood AS ENUM ('calm')",
    "CREATE VIEW moods AS SELECT enumlabel::text FROM pg_enum WHERE enumtypid = 'mood'::regtype",
    "CREATE TABLE forms (id int)",
    "CREATE VIEW blank AS SELECT * FROM jsonb_populate_record(NULL::forms, '{\"id\": 1}')",
    "ALTER TABLE forms ADD signed date",
]


@contextlib.contextmanager
def restored(path=ARCHIVE):
    with scratch() as folder, tarfile.open(path) as archive:
        archive.extractall(folder)
        ledgerline("restore", "--dir", folder / "data", "--from", folder / "backup", "--journals=1", "--subscribers=3").check_returncode()
        with Cluster(folder / "data", gateways=None, journals=None, subscribers=None, checkers=None) as running:
            yield running


def record(schema, path):
    with cluster() as old, scratch() as folder:
        Session(old.url).must(*schema)
        old.do("backup", "--to", folder / "backup").check_returncode()
        subprocess.run(["tar", "czf", path, "--owner=0", "--group=0", "--numeric-owner", "-C", folder, "backup"], check=True)


if __name__ == "__main__":
    record(SCHEMA, ARCHIVE)

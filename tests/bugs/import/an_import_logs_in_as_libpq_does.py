"""S5: `import` cannot log in to a source whose password is stored by MD5, nor verify the kind of certificate that PostgreSQL's manual makes.

It must also refuse each certificate that libpq refuses. This needs `openssl`.
"""
import itertools
from rig import *

with scratch() as folder, postgres() as source, cluster(gateways=1) as c:
    def openssl(line):
        subprocess.run(["openssl", *line.split()], cwd=folder, check=True, capture_output=True)

    def case(what, url):
        try:
            is_taken = Session(url)("SELECT true")
        except psycopg.OperationalError:
            is_taken = False
        # This ends as soon as it has connected, so pg_dump has no say.
        return what, "no unfinished import" in ledgerline("import", "--abandon", "--from", url, "--to", c.url).stderr, is_taken

    for root in "root", "impostor":
        openssl(f"req -x509 -newkey rsa:2048 -nodes -subj /CN=root -keyout {root}.key -out {root}.crt")
    openssl("req -x509 -newkey rsa:2048 -nodes -subj /CN=127.0.0.1 -keyout server.key -out own.crt")
    for name, host, days in ("plain", "127.0.0.1", 1), ("other", "db.invalid", 1), ("expired", "127.0.0.1", -1):
        openssl(f"req -new -key server.key -subj /CN={host} -out request")
        openssl(f"x509 -req -in request -CA root.crt -CAkey root.key -CAcreateserial -days {days} -out {name}.crt")
    admin, cases = Session(source.url), []
    os.chown(folder / "server.key", os.stat(admin("SHOW data_directory")).st_uid, -1)
    rules = Path(admin("SHOW hba_file"))
    rules.write_text("host all veteran 127.0.0.1/32 md5\n" + rules.read_text())
    admin.must("ALTER SYSTEM SET ssl = on", f"ALTER SYSTEM SET ssl_key_file = '{folder}/server.key'",
               "SET password_encryption = md5", "CREATE USER veteran SUPERUSER PASSWORD 'right'")
    for certificate, version in itertools.product(["plain", "own", "other", "expired"], ["TLSv1.2", "TLSv1.3"]):
        admin.must(f"ALTER SYSTEM SET ssl_cert_file = '{folder}/{certificate}.crt'", f"ALTER SYSTEM SET ssl_max_protocol_version = '{version}'",
                   "SELECT pg_reload_conf()", "SELECT pg_sleep(0.3)")
        for mode, root in itertools.product(["require", "verify-ca", "verify-full"], ["root", "impostor", "own"]):
            cases.append(case(f"{certificate} under {root}, {mode}, {version}", f"{source.url}?sslmode={mode}&sslrootcert={folder}/{root}.crt"))
    cases += [case(f"the {password} password", source.url.replace("postgres@", f"veteran:{password}@")) for password in ("right", "wrong")]
    assert {is_taken for *_, is_taken in cases[:-2]} == {True, False}
    expect_all(*cases)

"""S5: `import` cannot connect to a source with a commonly made certificate, by URLs with which psql and pg_dump can. One has no `sslmode` at all.

The certificates are one of version 1, which `openssl x509 -req` makes before OpenSSL 3.2, a self-signed one that is its own `sslrootcert`,
and one for another name under `verify-ca`. The operator's way out is to give up encryption, or verification.

Promise: D78, and import.md: "The importer uses TLS if a server offers it, unless the URL's `sslmode` … says otherwise".

Cause: crates/verify/client/src/handshake.rs leaves all to webpki, which reads only version 3, even just to check the handshake's signature, and
refuses an authority as a server. `Url::set` (url.rs) takes `verify-ca` for `verify-full`.

Seen: 3 of 3. Control: CONTROL=1 uses a certificate of version 3 with the right name. This needs `openssl`.
"""
# Expected to fail until its bug is fixed.
from rig import *

os.environ["PATH"] = f"{POSTGRES}:{os.environ['PATH']}"

with scratch() as folder, postgres() as source, cluster(gateways=1) as c:
    def openssl(line):
        subprocess.run(["openssl", *line.split()], cwd=folder, check=True, capture_output=True)

    SIGNED = "-CA root.crt -CAkey root.key"
    openssl("req -x509 -newkey rsa:2048 -nodes -subj /CN=root -keyout root.key -out root.crt")
    openssl("req -x509 -newkey rsa:2048 -nodes -subj /CN=127.0.0.1 -addext subjectAltName=IP:127.0.0.1 -keyout server.key -out own.crt")
    openssl("req -new -key server.key -subj /CN=127.0.0.1 -out request")
    openssl(f"x509 -req -in request {SIGNED} -CAcreateserial -out plain.crt")
    for name, host in dict(right="IP:127.0.0.1", other="DNS:db.invalid").items():
        openssl(f"req -x509 -key server.key -subj /CN=db {SIGNED} -addext basicConstraints=CA:FALSE -addext subjectAltName={host} -out {name}.crt")
    admin = Session(source.url)
    os.chown(folder / "server.key", os.stat(admin("SHOW data_directory")).st_uid, -1)
    admin.must("ALTER SYSTEM SET ssl = on", f"ALTER SYSTEM SET ssl_key_file = '{folder}/server.key'")

    def case(certificate, mode=None, root=None):
        admin.must(f"ALTER SYSTEM SET ssl_cert_file = '{folder}/{certificate}.crt'", "SELECT pg_reload_conf()", "SELECT pg_sleep(0.5)")
        url = source.url + (f"?sslmode={mode}&sslrootcert={folder}/{root}.crt" if mode else "")
        assert Session(url)("SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()") is True
        check = ledgerline("import", "--check", "--from", url, "--to", c.url)
        return f"the check with the certificate '{certificate}' and sslmode {mode}", check.returncode and check.stderr, 0

    if os.environ.get("CONTROL"):
        expect_all(case("right"), case("right", "verify-full", "root"), case("right", "verify-ca", "root"))
    else:
        expect_all(case("plain"), case("own", "verify-full", "own"), case("other", "verify-ca", "root"))

"""S5: A running cluster moves to another authority. Half a renewal, or a certificate that is no node's, changes nothing. This needs `openssl`."""
import shutil
import signal
import subprocess
import time

import psycopg
from rig import Session, cluster, expect, ledgerline, scratch, send

with scratch() as folder:
    old, new, live = folder / "old", folder / "new", folder / "live"

    def issue(name, issuer, *extensions):
        signer = ["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}.key"] if issuer else []
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-sha384", "-nodes", "-subj", f"/C=NL/O=Tickets/CN={name}", *signer, "-keyout", f"{name}.key",
                        "-out", f"{name}.pem", *[word for it in extensions for word in ("-addext", it)]], cwd=new, check=True, capture_output=True)

    def install(**files):
        for name, text in files.items():
            (live / name.replace("_", ".")).write_text(text)
        time.sleep(1.1)

    ledgerline("certificates", "--out", old).check_returncode()
    shutil.copytree(old, live)
    new.mkdir()
    issue("root", None)
    issue("authority", "root")
    issue("printer", "authority", "basicConstraints=CA:FALSE", "extendedKeyUsage=serverAuth,clientAuth", "subjectAltName=DNS:printer.invalid")
    issue("own", "authority", "basicConstraints=CA:FALSE", "extendedKeyUsage=serverAuth,clientAuth", "subjectAltName=DNS:node.ledgerline.invalid,IP:127.0.0.1")
    expect(ledgerline("certificates", "--out", new).returncode, 0, what="the exit code with an intermediate authority")
    first, second = (old / "authority.pem").read_text(), (new / "authority.pem").read_text()

    with cluster(credentials=live) as c:
        def log_in(root):
            try:
                return Session(c.url, password=(old / "password").read_text().strip(), sslmode="verify-full", sslrootcert=root, channel_binding="require")
            except psycopg.OperationalError:
                return lambda _: "refused"

        early = log_in(old / "authority.pem")
        install(authority_pem=first + second)
        install(node_key=(new / "node.key").read_text())
        expect(log_in(old / "authority.pem")("SELECT 1"), 1, what="the answer while the key does not fit the certificate")
        install(node_pem=(new / "node.pem").read_text())
        install(authority_pem=second)
        expect(log_in(new / "root.pem")("SELECT 1"), 1, what="the answer to a client that trusts the new root")
        expect(log_in(old / "authority.pem")("SELECT 1"), "refused", what="the answer to one that trusts the old")
        send(signal.SIGKILL, *c.pids("router"))
        expect(c.healthy(), True, what="whether new processes are let in")
        expect(early("CREATE TABLE t AS SELECT 1"), 1, what="the answer to a session from before")

        install(node_key=(new / "printer.key").read_text(), node_pem=(new / "printer.pem").read_text())
        expect(c.do("status").returncode != 0, True, what="whether a certificate that is no node's is refused")
        expect(log_in(new / "root.pem")("TABLE t"), 1, what="the answer meanwhile")
        install(node_key=(new / "own.key").read_text(), node_pem=(new / "own.pem").read_text() + second)
        expect(log_in(new / "root.pem")("TABLE t"), 1, what="the answer under a certificate that is signed with SHA-384")

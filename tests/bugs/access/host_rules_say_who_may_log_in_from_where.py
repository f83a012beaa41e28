"""S3: There were no host rules and no client certificates, so a leaked password worked from anywhere, in SQL and at the console."""
from _console import *

RULES = """
local   all         ledgerline              scram-sha-256
hostssl console     +ops        127.0.0.2/32  scram-sha-256 clientcert=verify-full
hostssl console     all         all         reject
hostssl ledgerline  mallory     all         reject
hostssl all         mallory     all         scram-sha-256
hostssl ledgerline  +apps       127.0.0.0/8 scram-sha-256
hostssl all         web         10.0.0.0/8  scram-sha-256
hostssl all         ann,bob     all         cert
"""


def openssl(words):
    subprocess.run(["openssl", *words.split()], cwd=folder, check=True, capture_output=True)


def issue(file, name, by=None):
    signer = f"-CA {by}.pem -CAkey {by}.key -addext basicConstraints=CA:FALSE" if by else ""
    openssl(f"req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name} -keyout {file}.key -out {file}.pem {signer}")
    return dict(sslcert=str(folder / f"{file}.pem"), sslkey=str(folder / f"{file}.key"))


def revoke(file):
    (folder / "index").touch()
    (folder / "ca.conf").write_text("[ca]\ndefault_ca=it\n[it]\ndatabase=index\ndefault_md=sha256\ndefault_crl_days=1\ncertificate=people.pem\nprivate_key=people.key\n")
    openssl(f"ca -config ca.conf -revoke {file}.pem")
    openssl("ca -config ca.conf -gencrl -out list.pem")
    with open(keys / "revoked.pem", "a") as lists:
        lists.write((folder / "list.pem").read_text())


def change_rules(text):
    rules.write_text(text)
    time.sleep(1.1)


def enters(user, **options):
    return login(c.url, user=user, **{"password": "secret", **options}).split(" for ")[0]


with scratch() as folder:
    keys, rules = folder / "credentials", folder / "pg_hba.conf"
    ledgerline("certificates", "--out", keys).check_returncode()
    issue("people", "People"), issue("strangers", "People")
    ann, bob, forged = issue("ann", "ann", "people"), issue("bob", "bob", "people"), issue("forged", "ann", "strangers")
    (keys / "client-authority.pem").write_text((folder / "people.pem").read_text())

    rules.write_text("host all all all ldap\n")
    start = ledgerline("up", "--dir", folder / "never", f"--port={free_ports()}", "--credentials", keys, "--host-rules", rules, timeout=60)
    expect('line 1: the method "ldap" is not supported' in start.stderr, True, what="whether a start with bad rules says why it fails")

    rules.write_text(RULES)
    with Cluster(folder / "cluster", credentials=keys, host_rules=rules, gateways=1) as c:
        first = (keys / "password").read_text().strip()
        Session(c.url, host=str(c.folder), password=first).must(
            "CREATE ROLE apps; CREATE ROLE ops IN ROLE pg_monitor; CREATE USER bob",
            *(f"CREATE USER {it} PASSWORD 'secret'" for it in ("shop IN ROLE apps", "mallory IN ROLE apps", "web", "ann IN ROLE ops")))
        node = next(it["address"] for it in c.processes())
        as_node = subprocess.run(["curl", "-sk", "--fail", "--noproxy", "*", "--cert", ann["sslcert"], "--key", ann["sslkey"], f"https://{node}/metrics"])
        expect_all(
            ("a member of the group", enters("shop"), "shop"),
            ("its wrong password", enters("shop", password="wrong"), "password authentication failed"),
            ("its other database", enters("shop", dbname="another"), "no pg_hba.conf entry"),
            ("a member that an earlier rule rejects", enters("mallory"), "pg_hba.conf rejects connection"),
            ("the same by the other name of the database", enters("mallory", dbname="postgres"), "pg_hba.conf rejects connection"),
            ("a user of another network", enters("web"), "no pg_hba.conf entry"),
            ("the superuser over TCP", enters("ledgerline", password=first), "no pg_hba.conf entry"),
            ("a certificate", enters("bob", password="", **bob), "bob"),
            ("a password in its place", enters("ann"), "connection requires a valid client certificate"),
            ("another's certificate", enters("ann", **bob), "certificate authentication failed"),
            ("a certificate of another authority", enters("ann", **forged) == "ann", False),
            ("a client's certificate at a node's port", as_node.returncode == 0, False),
            ("the console", console_login(c, "ann", "secret", "127.0.0.2", ann.values()), 200),
            ("the console without the certificate", console_login(c, "ann", "secret", "127.0.0.2"), 401),
            ("the console without the password", console_login(c, "ann", "wrong", "127.0.0.2", ann.values()), 401),
            ("the console from elsewhere", console_login(c, "ann", "secret", "127.0.0.3", ann.values()), 401),
            ("the superuser at the console", console_login(c, "ledgerline", first), 401))

        revoke("bob")
        change_rules("hostssl all web all md5\nhost all all nonsense\n")
        expect_all(("a revoked certificate", enters("bob", **bob) == "bob", False), ("another certificate", enters("ann", **ann), "ann"),
                   ("a rule of a spoilt file", enters("web"), "no pg_hba.conf entry"), ("an old rule meanwhile", enters("shop"), "shop"))
        change_rules("hostssl all web all md5\n")
        expect_all(("a new rule", enters("web"), "web"), ("a rule that is gone", enters("shop"), "no pg_hba.conf entry"))
        refusals = [line for line in c.log.read_text().splitlines() if "refused a login" in line]
        expect(any("Revoked" in line for line in refusals), True, what="whether the log has the revoked certificate")

"""S3: A machine that `scale` had removed could still `export` a table, with its key."""
# Slow set: takes long.
from _machines import *

Machine.words = lambda self, plain=Machine.words: [*plain(self), "--credentials", keys]


def exports(machine):
    with scratch() as target:
        return machine.do("export", "--to", target / "copy").returncode == 0


def is_let_in(machine, port):
    own = keys / "machines" / machine.host
    ask = ["curl", "-sk", "--fail", "--noproxy", "*", "--cert", own / "node.pem", "--key", own / "node.key", f"https://{f[0].host}:{port}/metrics"]
    return subprocess.run(ask, capture_output=True).returncode == 0


def scale(at):
    f.write_file()
    at.do("scale", "--file", f.file).check_returncode()


with scratch() as folder:
    keys, f = folder / "credentials", Fleet(folder, [*THREE, "gateway = 1, storage = 1"], ())
    ledgerline("certificates", "--file", f.file, "--out", keys).check_returncode()
    try:
        f.create()
        assert f.healthy()
        password, leaver, ports = (keys / "password").read_text().strip(), f[3], {"switch": f.port + 4, "node": f.port + 5}
        session = Session(f[0].url, password=password)
        session.must("CREATE TABLE wallets AS SELECT generate_series(1, 1000) AS id")
        assert exports(leaver) and all(is_let_in(leaver, port) for port in ports.values())

        roles, leaver.roles = leaver.roles, None
        scale(at=leaver)
        expect_all(*((f"whether a {kind} takes each key", [is_let_in(it, port) for it in (leaver, f[1])], [False, True]) for kind, port in ports.items()),
                   ("whether each can export", [exports(leaver), exports(f[1])], [False, True]),
                   ("the data on the removed machine", list(leaver.folder.glob("storage-*")), []),
                   ("a write", session("INSERT INTO wallets VALUES (0)"), 1))
        f[0].kill()
        f[0].start()
        expect_all(("health after a restart", f.healthy(), True), ("whether it takes the key then", is_let_in(leaver, ports["node"]), False))

        leaver.wipe()
        leaver.roles = roles
        f.write_file()
        leaver.start()
        scale(at=f[0])
        expect(Session(leaver.url, password=password)("SELECT count(*) FROM wallets"), 1001, what="the rows at the machine, once it has been added again")
    finally:
        for machine in f.machines:
            machine.kill()

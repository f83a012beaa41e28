"""S5: an importer calls every object unsupported, if the commit of a killed importer creates the schema during its trial.

A proxy holds that commit back until the second importer begins its trial.
"""
from urllib.parse import urlsplit
from rig import *

is_held, may_commit, has_committed = (threading.Event() for _ in range(3))


def serve(client, server):
    is_late = False

    def answer():
        while data := server.recv(65536):
            if is_late:
                return has_committed.set()
            client.sendall(data)

    meanwhile(answer)
    with contextlib.suppress(OSError):
        while data := client.recv(65536):
            if data.endswith(b"COMMIT\0") and not is_held.is_set():
                is_late = True
                is_held.set()
                may_commit.wait()
                return server.sendall(data)
            if b"check_function_bodies" in data and is_held.is_set():
                may_commit.set()
                has_committed.wait()
            server.sendall(data)
    server.shutdown(socket.SHUT_RDWR)


with postgres() as old, cluster(gateways=1) as new, socket.create_server(("127.0.0.1", 0)) as proxy:
    def accept():
        while True:
            meanwhile(serve, proxy.accept()[0], socket.create_connection(("127.0.0.1", port)))

    port = urlsplit(new.url).port
    meanwhile(accept)
    Session(old.url).must("CREATE USER shop", "CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)", "GRANT SELECT ON orders TO shop")
    words = ["import", "--from", old.url, "--to", new.url.replace(f":{port}", f":{proxy.getsockname()[1]}")]
    with subprocess.Popen([BINARY, *words]) as first:
        is_held.wait(60)
        first.kill()
    done = ledgerline(*words)
    assert has_committed.is_set(), done
    expect((done.returncode, Session(new.url)("TABLE orders")), (0, 1), what=f"the second importer and its rows ({done.stdout}{done.stderr})")

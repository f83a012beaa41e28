"""S5: If standard error is a pipe, as in a container, one gateway's audit lines land in the middle of another's long line.

Neither is then a JSON object, so a collector loses the login or the change. The rest of the long line, which is a user's own
text, begins a line of its own. It takes only two gateways on a machine, and a logged statement of more than a pipe's buffer.

Promise: D327, D181. crates/sql/context/src/audit.rs says that nobody can forge a line.
Cause: every process writes straight to the supervisor's standard error (crates/operate/ledgerline/src/main.rs sets up the
writer, and supervisor.rs lets its children inherit it). A pipe keeps only writes of up to 4,096 bytes whole.
Seen 3 of 3. Control: with CONTROL=1 the statements are short.
"""
# Expected to fail until its bug is fixed.
# Slow set: depends on a race.
from _roles import *

os.environ.update(LEDGERLINE_LOG="warn,audit=info", LEDGERLINE_LOG_FORMAT="json")
INSERT = "INSERT INTO notes VALUES ('%s')" % ("x" * (100 if os.environ.get("CONTROL") else 300_000))


def collect(pipe):
    """A collector that takes about 30 MB a second."""
    pieces = []
    while piece := os.read(pipe.fileno(), 65536):
        pieces.append(piece)
        time.sleep(0.002)
    return b"".join(pieces).decode().splitlines()


def is_whole_login(line):
    with contextlib.suppress(ValueError):
        return bool(json.loads(line)) and "logged in" in line and "visitor" in line
    return False


with scratch() as folder:
    up = subprocess.Popen([BINARY, "up", "--dir", folder / "cluster", f"--port={free_ports()}", "--gateways=2", "--storage-memory=512"],
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE, start_new_session=True)
    try:
        log = meanwhile(collect, up.stderr)
        first, second = next(line for line in up.stdout if line.startswith(b"ready ")).decode().split()[1:]
        Session(first).must("CREATE USER clerk", "CREATE USER visitor", "ALTER ROLE clerk SET log_statement = 'mod'",
                            "CREATE TABLE notes (body text)", "GRANT INSERT ON notes TO clerk")
        clerk, logins = log_in(first, "clerk"), 0
        writing = meanwhile(clerk.must, *[INSERT] * 60)
        while not writing.done():
            log_in(second, "visitor").connection.close()
            logins += 1
        writing.result()
    finally:
        up.terminate()
        up.wait()
    expect(sum(map(is_whole_login, log.result(30))), logins, what="the logins that have a whole line")

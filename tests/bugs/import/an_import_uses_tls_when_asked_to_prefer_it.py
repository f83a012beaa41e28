"""S3: `import` reads a whole database in plain text from a source that offers TLS, although its URL says sslmode=prefer.

`Url::set` (crates/verify/client/src/url.rs) takes `prefer`, and no sslmode at all, for `allow`: TLS only if the server refuses without. That was chosen
for the benchmark, whose client the importer shares. pg_dump is passed `allow` too. With the same URL, psql encrypts.

Fix: give `prefer` libpq's meaning, and make it the importer's default.
"""
# Expected to fail until its bug is fixed.
from rig import *

TLS_REQUEST = bytes.fromhex("0000000804d2162f")

with socket.create_server(("127.0.0.1", 0)) as source, cluster(gateways=1) as c:
    source.settimeout(20)
    url = f"postgres://postgres@127.0.0.1:{source.getsockname()[1]}/shop?sslmode=prefer"
    importer = subprocess.Popen([BINARY, "import", "--from", url, "--to", c.url, "--check"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        first = source.accept()[0].recv(8)
    finally:
        importer.kill()
    expect(first == TLS_REQUEST, True, what="the importer begins by asking for TLS")

"""S1: A primary whose machines have an IAM role, and no key, does not watch its backup. With `backup --follow` dead, it goes on beside a promoted standby.

Promise: D156. The role's credentials come from a mock on loopback, as an instance's and as a pod's.
"""
# Slow set: takes long.
import http.server

from _switch import *

asked = []


class Credentials(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        asked.append(self.path)
        keys = dict(AccessKeyId="made-up", SecretAccessKey="made-up", Token="made-up", Expiration="2999-01-01T00:00:00Z")
        body = (json.dumps(keys) if self.path.endswith("/seller") else "seller").encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_PUT = do_GET


mock = http.server.ThreadingHTTPServer(("127.0.0.1", free_ports(1)), Credentials)
meanwhile(mock.serve_forever)
address = f"http://127.0.0.1:{mock.server_port}"

with scratch() as folder:
    (folder / "token").write_text("made-up")
    roles = {"/latest/meta-data/iam/security-credentials/seller": {},
             "/pod/seller": dict(AWS_CONTAINER_CREDENTIALS_FULL_URI=f"{address}/pod/seller", AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE=str(folder / "token"))}
    for path, role in roles.items():
        def with_role(far, role=role):
            return {name: value for name, value in far.environment.items() if "KEY" not in name} | role | dict(AWS_METADATA_ENDPOINT=address)

        with switch(environment=with_role) as s:
            s.follower.kill()
            time.sleep(2)
            succeeds(s.promote(), "`promote`")
            s.expect_only(s.standbys[0], path)
            assert path in asked, asked

"""S3: An authority that is commented out in `client-authority.pem` is trusted again, or keeps the cluster from starting. The change causes this.

- With `#` before its BEGIN line, its clients log in.
- With `# ` before each of its lines, `up` refuses to start ("missing section end marker"). So it does for a remark that quotes the BEGIN line.
- If the operator comments it out while the cluster runs, the new file counts as unusable, and the authority stays trusted.

Promise: D430 (`cert` as in PostgreSQL), docs/security.md. 3c6d0995 and PostgreSQL take all these files, and refuse that authority's clients.
Cause (read): `pieces` in crates/base/runtime/src/security.rs splits at "-----BEGIN" anywhere in a line. It reads authority.pem, node.pem and revoked.pem too.
Fix: split only at the start of a line, after a byte order mark, or straight after an END marker.
The controls: ON_POSTGRES=1, and CONTROL=1, which deletes the authority instead.
"""
# Slow set: takes long.
from _clients import *

with scratch() as folder:
    office, cases = Office(folder), []
    office.issue("People", "authority"), office.issue("Former", "authority")
    bob, cy = office.issue("bob", "client", by="People"), office.issue("cy", "client", by="Former")
    people, former = office.text("People"), office.text("Former")
    files = dict(first=people + "#" + former, each=people + "".join("# " + line for line in former.splitlines(True)),
                 remark="# Each -----BEGIN CERTIFICATE----- block is one authority\n" + people)
    if os.environ.get("CONTROL"):
        files = dict.fromkeys(files, people)
    for name, text in files.items():
        (folder / name).mkdir()
        try:
            with by_certificate(folder / name, text, ["bob", "cy"]) as (c, _):
                got = enters(c, "bob", bob), enters(c, "cy", cy)
        except RuntimeError as error:
            if "ready line" not in str(error):
                raise
            got = "it does not start"
        cases.append((f"who gets in, with the file '{name}'", got, (True, False)))
    if not os.environ.get("ON_POSTGRES"):
        (folder / "live").mkdir()
        with by_certificate(folder / "live", people + former, ["bob", "cy"]) as (c, keys):
            assert enters(c, "cy", cy)
            (keys / "new").write_text(files["each"])
            (keys / "new").rename(keys / "client-authority.pem")
            time.sleep(8)
            cases.append(("who gets in, 8 s after the change of a running cluster's file", (enters(c, "bob", bob), enters(c, "cy", cy)), (True, False)))
    expect_all(*cases)

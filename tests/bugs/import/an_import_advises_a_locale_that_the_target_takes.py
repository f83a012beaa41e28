"""S5: for a source whose locale names another encoding or a modifier, the check advises a `CREATE DATABASE` that the target refuses.

Seen on a87005ed, with real locales. A machine may have none, so this one is a copy of C.utf8 under a German name.
"""
import os
import re
import shutil

from rig import Session, cluster, expect, ledgerline, postgres, scratch

with scratch() as locales, cluster() as c:
    for name in "C.utf8", "de_DE.utf8@euro":
        shutil.copytree("/usr/lib/locale/C.utf8", locales / name)
    os.environ["LOCPATH"] = str(locales)
    with postgres() as p:
        Session(p.url).must("CREATE DATABASE shop TEMPLATE template0 LOCALE 'de_DE.utf8@euro'")
        old, new = (f"{url.rsplit('/', 1)[0]}/shop" for url in (p.url, c.url))
        said = ledgerline("import", "--from", old, "--to", c.url, "--check").stdout
        [advice] = re.findall(r"CREATE DATABASE … (.*)\.", said)
        expect(Session(c.url)(f"CREATE DATABASE shop {advice}"), -1, what=advice)
        said = ledgerline("import", "--from", old, "--to", new, "--check").stdout
        expect(("sorted" in said, "CREATE DATABASE" in said), (True, False), what=said)

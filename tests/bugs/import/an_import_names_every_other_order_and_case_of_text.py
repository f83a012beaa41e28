"""S2: an import changes the order or the case mapping of text without a word, if the provider or the encoding decides them.

On e0bd83f0 it compares only the names in `datcollate` and `datctype`. The builtin provider and ICU's rules are tried if the source has them.
"""
from rig import Session, cluster, expect_all, ledgerline
from _newer import newer_postgres

ICU = "LOCALE_PROVIDER icu ICU_LOCALE"
# The first version that has it, the source's options, the target's, and whether the order and the case mapping differ.
DATABASES = [
    (15, "", "", False, False),
    (15, "LOCALE 'C'", "", False, True),
    (15, "LOCALE 'C'", "LOCALE 'C'", False, False),
    (15, "LOCALE 'C' ENCODING 'KOI8R'", "LOCALE 'C'", True, False),
    (15, "LOCALE 'C' ENCODING 'LATIN1'", "LOCALE 'C'", False, False),
    (15, "", f"{ICU} 'en-US'", True, True),
    (15, "", "LOCALE 'en_US.UTF-8'", True, False),
    (15, f"{ICU} 'en-US'", f"{ICU} 'en-US'", False, False),
    (15, f"{ICU} 'en-US'", "LOCALE 'en_US.UTF-8'", False, True),
    (15, f"{ICU} 'de-u-kn-true'", f"{ICU} 'de-u-kn-true'", False, False),
    (15, f"{ICU} 'sv'", f"{ICU} 'de'", True, False),
    (15, f"{ICU} 'tr'", f"{ICU} 'de'", True, True),
    (16, f"{ICU} 'en' ICU_RULES '&w < q'", f"{ICU} 'en'", True, False),
    (17, "LOCALE_PROVIDER builtin BUILTIN_LOCALE 'C'", "", False, True),
    (17, "LOCALE_PROVIDER builtin BUILTIN_LOCALE 'C.UTF-8' LOCALE 'C'", "", False, False),
    (18, "LOCALE_PROVIDER builtin BUILTIN_LOCALE 'PG_UNICODE_FAST'", "", False, True),
]

with newer_postgres(15) as p, cluster() as c:
    cases, version = [], int(Session(p.url)("SHOW server_version_num")) // 10000

    def check(name, old_options, new_options, *schema):
        Session(p.url).must(f"CREATE DATABASE {name} TEMPLATE template0 {old_options}")
        Session(c.url).must(f"CREATE DATABASE {name} {new_options}")
        old, new = (f"{url.rsplit('/', 1)[0]}/{name}" for url in (p.url, c.url))
        Session(old).must(*schema)
        done = ledgerline("import", "--from", old, "--to", new, "--check")
        assert "can be carried over" in done.stdout, done.stderr
        print(done.stdout)
        return done.stdout

    for number, (_, old, new, *differences) in enumerate(it for it in DATABASES if it[0] <= version):
        said = check(f"d{number}", old, new)
        cases.append((f"from [{old}] to [{new}]", ["sorted" in said, "lower()" in said], differences))

    # The C library's collation is made by hand, since the machine may have no locale but C.
    said = check("objects", "", "", 'DROP COLLATION IF EXISTS "sv_FI"', "CREATE COLLATION pg_catalog.\"sv_FI\" (LOCALE = 'C.UTF-8')",
                 "CREATE COLLATION \"de-x-icu\" (PROVIDER = icu, LOCALE = 'sv')", 'CREATE TABLE namesake (name text COLLATE public."de-x-icu")',
                 'CREATE DOMAIN in_domain AS text COLLATE "sv_FI"',
                 'CREATE TABLE t (in_column text COLLATE "sv_FI", alike text COLLATE "sv-x-icu", bytes text COLLATE "C", name text)',
                 'CREATE INDEX in_index ON t (name COLLATE "sv_FI")', 'CREATE VIEW in_view AS SELECT name FROM t ORDER BY name COLLATE "sv_FI"',
                 """CREATE FUNCTION in_body(a text) RETURNS bool LANGUAGE sql AS $$ SELECT a < 'B' COLLATE "sv_FI" $$""")
    expect_all(*cases, *((name, name in said, True) for name in ("in_column", "in_domain", "in_index", "in_view", "in_body")),
               *((name, name in said, False) for name in ("alike", "bytes", "namesake")))

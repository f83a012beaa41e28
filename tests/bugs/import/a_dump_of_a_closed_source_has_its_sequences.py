"""S5: in a dump of a closed source's own schema, a sequence whose limit is lifted counts in twos. A second import skips an unused sequence's first number.

This describes commit 3af54be. A whole dump that is opened must have each sequence as it was.
"""
from rig import *
from _import import Import

OPTIONS = ["", "INCREMENT -1", "INCREMENT 7 START 50", "MINVALUE 1 MAXVALUE 2 CYCLE", "INCREMENT -3 MINVALUE 0 MAXVALUE 9 START 5 CYCLE",
           "AS smallint MINVALUE -32768", "AS int MINVALUE 2147483646", "MINVALUE -9223372036854775808", "INCREMENT -1 MAXVALUE 9223372036854775807",
           "INCREMENT -1 MAXVALUE -9223372036854775807"]
DEFINITIONS = "SELECT sequencename, data_type::text, start_value, min_value, max_value, increment_by, cycle, last_value FROM pg_sequences ORDER BY 1"
DRAW = "SELECT nextval(quote_ident(%s))"
WRITABLE = {"options": "-c default_transaction_read_only=off"}


def copy_of(source, name, *flags):
    Session(source, **WRITABLE).must(f"CREATE DATABASE {name}")
    url = source.rsplit("/", 1)[0] + f"/{name}"
    dump = subprocess.run([POSTGRES / "pg_dump", source, *flags], check=True, capture_output=True).stdout
    subprocess.run([POSTGRES / "psql", "-X", url], input=dump, check=True, capture_output=True)
    return url


with postgres() as p, cluster(gateways=1) as c:
    source = Session(p.url)
    source.must("""CREATE TABLE "fan's" (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)""", "CREATE SEQUENCE plain")
    for number, options in enumerate(OPTIONS):
        for draws in range(3):
            source.must(f"CREATE SEQUENCE s_{number}_{draws} {options}", f"SELECT nextval('s_{number}_{draws}') FROM generate_series(1, {draws})")
    before = source.rows(DEFINITIONS)
    with Import(p.url, c.url) as moving:
        assert moving.cut_over() and moving.process.returncode == 0
        how_to_open = moving.said().split("This would open it again:\n")[1].splitlines()[0]
    late = Session(p.url, **WRITABLE)
    expect_all(*((name, late(DRAW, [name]), "2200H") for name, *_ in before))

    part = Session(copy_of(p.url, "part", "--schema=public"))
    part.must("ALTER SEQUENCE plain NO MAXVALUE")
    expect([part(DRAW, ["plain"]) for _ in range(2)], [2, 3], what="the numbers after the limit is lifted")

    whole = copy_of(p.url, "whole")
    Session(c.url).must("CREATE DATABASE again")
    second = c.url.rsplit("/", 1)[0] + "/again"
    again = ledgerline("import", "--from", whole, "--to", second)
    assert again.returncode == 0, again.stdout + again.stderr
    Session(whole).must(how_to_open)
    opened, first, second = Session(whole), Session(c.url), Session(second)
    expect(opened.rows(DEFINITIONS), before, what="the sequences of a whole dump that is opened")
    numbers = [[side(DRAW, [name]) for name, *_ in before] for side in (first, opened, second)]
    expect_all(("the next numbers of the dump", numbers[1], numbers[0]), ("the next numbers of its import", numbers[2], numbers[0]))

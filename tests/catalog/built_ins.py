"""Asks PostgreSQL 15 how it lists its built-in objects, and Ledgerline which of them it has."""
import psycopg

# In this order, they always get the same oids in a new cluster. Those are then moved below the first of a user's.
EXTENSIONS = ["citext", "hstore", "pg_trgm", "pgcrypto", "unaccent", "uuid-ossp"]
FIRST_OF_EXTENSIONS, FIRST_OF_USERS = 14000, 16384
EXTENSION_TYPES = {"citext": 12800, "_citext": 12801, "hstore": 12802, "_hstore": 12803}
# What users' types and triggers refer to.
ALSO_LISTED = "enum_in enum_out enum_recv enum_send domain_in domain_recv tsvector_update_trigger".split()
EXAMPLES = {'"any"': "int", "anyelement": "int", "anynonarray": "int", "anycompatible": "int", "anyarray": "int[]", "anycompatiblearray": "int[]",
            "anyenum": "example", "anyrange": "int4range", "anymultirange": "int4multirange"}
EXTENSION = "(SELECT extname FROM pg_depend JOIN pg_extension e ON e.oid = refobjid WHERE classid = t.tableoid AND objid = t.oid AND deptype = 'e') AS extension"
QUERIES = {
    "pg_type": """SELECT oid, substring(typname FROM 'citext|hstore') AS extension, format_type(oid, NULL) AS spelling, typname, typlen, typbyval, typtype, typcategory, typispreferred, typsubscript,
        typelem, typarray, typinput, typoutput, typreceive, typsend, typmodin, typmodout, typanalyze, typalign, typstorage, typcollation
        FROM pg_type t WHERE oid < 10000 AND typtype <> 'c' AND typelem NOT IN (SELECT oid FROM pg_type WHERE typtype = 'c') OR typname ~ '^_?(citext|hstore)$'""",
    "pg_proc": f"""SELECT oid, {EXTENSION}, proname, prokind, procost, prorows, proleakproof, proisstrict, proretset, provolatile, proparallel, prorettype,
        coalesce(proallargtypes, proargtypes::oid[]) AS types, proargmodes AS modes, proargnames AS names, pg_get_expr(proargdefaults, 0) AS defaults
        FROM pg_proc t WHERE pronamespace <> 'information_schema'::regnamespace""",
    "pg_operator": f"""SELECT oid, {EXTENSION}, oprname, oprkind, oprcanmerge, oprcanhash, oprleft, oprright, oprresult, oprcom, oprnegate, oprcode, oprrest, oprjoin
        FROM pg_operator t""",
    "pg_cast": f"SELECT oid, {EXTENSION}, castsource, casttarget, castfunc, castcontext, castmethod FROM pg_cast t",
    "pg_aggregate": f"SELECT {EXTENSION}, a.* FROM pg_aggregate a JOIN pg_proc t ON t.oid = aggfnoid",
    "pg_am": "SELECT * FROM pg_am WHERE amname <> 'spgist'",
    "pg_range": "SELECT * FROM pg_range",
    "pg_language": "SELECT lanname, lanispl, lanpltrusted, lanplcallfoid, laninline, lanvalidator FROM pg_language",
    "pg_ts_parser": "SELECT oid, prsname, prsstart, prstoken, prsend, prsheadline, prslextype FROM pg_ts_parser",
    "pg_ts_template": f"SELECT {EXTENSION}, tmplname, tmplinit, tmpllexize FROM pg_ts_template t WHERE tmplname IN ('simple', 'snowball', 'unaccent')",
    "pg_settings": "SELECT name, unit, category, context, vartype, min_val, max_val, enumvals FROM pg_settings WHERE name !~ '^plpgsql'",
}
OID_TYPES = {24, 26, 1028}
FUNCTION_COLUMNS = {"castfunc", "lanplcallfoid", "laninline", "lanvalidator"}


def read(postgres, query):
    """Each row as a dictionary of texts, with a `regproc` as its number. Also the columns of oids, and of those the ones of functions."""
    columns = postgres.execute(f"{query} LIMIT 0").description
    texts = ", ".join(f"format('%s', {column.name}{'::oid' * (column.type_code == 24)}) AS {column.name}" for column in columns)
    rows = postgres.cursor(row_factory=psycopg.rows.dict_row).execute(f"SELECT {texts} FROM ({query}) AS t").fetchall()
    return rows, [it.name for it in columns if it.type_code in OID_TYPES], [it.name for it in columns if it.type_code == 24 or it.name in FUNCTION_COLUMNS]


def numbers(array):
    return array.rpartition("=")[2].strip("{}").replace(",", " ").split()


class Prober:
    """Tells what Ledgerline has, by which statements it will prepare."""

    def __init__(self, ledgerline, types):
        self.session, self.spellings = ledgerline, {row["oid"]: row["spelling"] for row in types}

    def takes(self, expression):
        return not self.session.pgconn.prepare(b"", f"SELECT {expression}".encode()).error_message

    def value(self, oid):
        spelling = self.spellings.get(oid, "missing")
        return "ROW(1)" if spelling == "record" else f"(SELECT NULL::{EXAMPLES.get(spelling, spelling)})"

    def pg_type(self, row):
        return self.takes(f"NULL::{row['spelling']}") or row["typtype"] == "p" or row["typname"] in ("_int2vector", "_oidvector", "_cstring")

    def pg_proc(self, row):
        types = numbers(row["types"])
        modes = numbers(row["modes"]) or "i" * len(types)
        values = [self.value(oid) + "[1]" * (mode == "v" and self.spellings[oid] != '"any"') for oid, mode in zip(types, modes, strict=True) if mode in "ibv"]
        name, listed = f'"{row["proname"]}"', ", ".join(values)
        forms = [f"{name}({listed})"]
        if row["prokind"] == "w":
            forms = [f"{name}({listed}) OVER ()"]
        elif row["prokind"] == "a":
            forms = [f"{name}({listed or '*'})", f"{name}({', '.join(values[:-1])}) WITHIN GROUP (ORDER BY {''.join(values[-1:])})"]
        elif row["proretset"] == "t" or row["prorettype"] == "2249":
            forms += [f"* FROM {name}({listed}) AS t (a int)"]
        return any(map(self.takes, forms))

    def pg_operator(self, row):
        return self.takes(f"{self.value(row['oprleft']) * (row['oprkind'] == 'b')} {row['oprname']} {self.value(row['oprright'])}")

    def pg_cast(self, row):
        return self.takes(f"{self.value(row['castsource'])}::{self.spellings[row['casttarget']]}")


def record(postgres_url, ledgerline_url):
    """The text of each file. Nothing must have been created in this PostgreSQL before."""
    with psycopg.connect(postgres_url, autocommit=True) as postgres, psycopg.connect(ledgerline_url, autocommit=True) as ledgerline:
        for session in postgres, ledgerline:
            session.execute("".join(f'CREATE EXTENSION "{name}";' for name in EXTENSIONS) + "CREATE TYPE example AS ENUM ()")
        postgres.execute("SELECT similarity('', '')")
        tables = {name: read(postgres, query) for name, query in QUERIES.items()}
        prober = Prober(ledgerline, tables["pg_type"][0])
        kept = {name: list(filter(getattr(prober, name, None), rows)) for name, (rows, _, _) in tables.items()}
    callable_oids = {row["oid"] for row in kept["pg_proc"]}
    kept["pg_aggregate"] = [row for row in kept["pg_aggregate"] if row["aggfnoid"] in callable_oids]
    operators = {row["oid"] for row in kept["pg_operator"]}
    for row in kept["pg_operator"]:
        row.update({column: "0" for column in ("oprcom", "oprnegate") if row[column] not in operators})
    # A function that no statement can call is listed too, if another row refers to it.
    wanted = callable_oids | {row[column] for name, rows in kept.items() for row in rows for column in tables[name][2]}
    kept["pg_proc"] = [row for row in tables["pg_proc"][0] if row["oid"] in wanted or row["proname"] in ALSO_LISTED]
    kept["missing_types"] = [{"oid": row["oid"], "typname": row["typname"], "spelling": row["spelling"]} for row in tables["pg_type"][0] if row not in kept["pg_type"]]
    own = {row["oid"]: EXTENSION_TYPES[row["typname"]] for row in kept["pg_type"] if row["typname"] in EXTENSION_TYPES}

    def moved(oid):
        return str(own.get(oid) or (int(oid) - FIRST_OF_USERS + FIRST_OF_EXTENSIONS if int(oid) >= FIRST_OF_USERS else oid))

    def text(name, rows):
        for row in rows:
            row.update({column: " ".join(map(moved, numbers(row[column]))) for column in tables.get(name, [(), ()])[1]})
        lines = ["\t".join(row.values()) for row in rows]
        return "\n".join(["\t".join(rows[0]), *sorted(lines, key=lambda line: (len(line.partition("\t")[0]) * line[0].isdigit(), line)), ""])

    return {name: text(name, rows) for name, rows in kept.items()}

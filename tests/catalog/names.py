"""Replaces what two servers need not agree on by what they must: oids by names, and process ids by roles."""
import re

# For each catalog, the name of each of its oids.
QUERIES = {
    "pg_namespace": "SELECT oid, nspname FROM pg_namespace",
    "pg_authid": "SELECT oid, rolname FROM pg_roles",
    "pg_database": "SELECT oid, datname FROM pg_database",
    "pg_class": "SELECT oid, relnamespace::regnamespace || '.' || relname FROM pg_class",
    "pg_type": "SELECT oid, typnamespace::regnamespace || '.' || typname FROM pg_type",
    "pg_proc": "SELECT oid, pronamespace::regnamespace || '.' || proname || '(' || oidvectortypes(proargtypes) || ')' FROM pg_proc",
    "pg_operator": "SELECT oid, oprnamespace::regnamespace || '.' || oprname || '(' || oprleft::regtype || ',' || oprright::regtype || ')' FROM pg_operator",
    "pg_cast": "SELECT oid, castsource::regtype || '>' || casttarget::regtype FROM pg_cast",
    "pg_constraint": "SELECT oid, connamespace::regnamespace || '.' || conname || ' of ' || conrelid::regclass || contypid::regtype FROM pg_constraint",
    "pg_attrdef": "SELECT oid, adrelid::regclass || '.' || adnum FROM pg_attrdef",
    "pg_rewrite": "SELECT r.oid, relnamespace::regnamespace || '.' || relname || '.' || rulename FROM pg_rewrite r JOIN pg_class c ON c.oid = ev_class",
    "pg_trigger": "SELECT oid, tgrelid::regclass || '.' || CASE WHEN tgisinternal THEN 'RI_' || oid ELSE tgname::text END FROM pg_trigger",
    "pg_policy": "SELECT oid, polrelid::regclass || '.' || polname FROM pg_policy",
    "pg_enum": "SELECT oid, enumtypid::regtype || '.' || enumlabel FROM pg_enum",
    "pg_collation": "SELECT oid, collnamespace::regnamespace || '.' || collname FROM pg_collation",
    "pg_opclass": "SELECT oid, opcnamespace::regnamespace || '.' || opcname || ' ' || opcmethod FROM pg_opclass",
    "pg_opfamily": "SELECT oid, opfnamespace::regnamespace || '.' || opfname || ' ' || opfmethod FROM pg_opfamily",
    "pg_am": "SELECT oid, amname FROM pg_am",
    "pg_language": "SELECT oid, lanname FROM pg_language",
    "pg_extension": "SELECT oid, extname FROM pg_extension",
    "pg_tablespace": "SELECT oid, spcname FROM pg_tablespace",
    "pg_default_acl": "SELECT oid, defaclrole::regrole || ' ' || defaclnamespace::regnamespace || ' ' || defaclobjtype::text FROM pg_default_acl",
    "pg_publication": "SELECT oid, pubname FROM pg_publication",
    "pg_publication_rel": "SELECT r.oid, pubname || ' ' || prrelid::regclass FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid",
    "pg_publication_namespace": "SELECT oid, pnnspid::regnamespace FROM pg_publication_namespace",
    "pg_statistic_ext": "SELECT oid, stxname FROM pg_statistic_ext",
    "pg_ts_config": "SELECT oid, cfgnamespace::regnamespace || '.' || cfgname FROM pg_ts_config",
    "pg_ts_dict": "SELECT oid, dictnamespace::regnamespace || '.' || dictname FROM pg_ts_dict",
    "pg_ts_parser": "SELECT oid, prsname FROM pg_ts_parser",
    "pg_ts_template": "SELECT oid, tmplname FROM pg_ts_template",
}
# In these, the name of what is built in or comes with an extension gets an @ before it.
MARKED = ["pg_proc", "pg_type", "pg_operator", "pg_cast", "pg_opclass", "pg_opfamily", "pg_ts_config", "pg_ts_dict", "pg_ts_parser", "pg_ts_template", "pg_language", "pg_am"]
FIRST_OF_USERS = 16384
MEMBERS = """SELECT classid::regclass::text, objid FROM pg_depend WHERE deptype = 'e'
             UNION SELECT 'pg_type', typarray FROM pg_type JOIN pg_depend ON objid = oid AND classid = 'pg_type'::regclass AND deptype = 'e'"""
# The views' columns of oids, which pg_get_catalog_foreign_keys() does not list.
OF_VIEWS = {"relid": "pg_class", "indexrelid": "pg_class", "datid": "pg_database", "usesysid": "pg_authid", "grosysid": "pg_authid"}
# Columns whose catalog is named by another column.
CLASS_COLUMNS = {"objid": "classid", "refobjid": "refclassid", "objoid": "classoid"}
# Only whether these are NULL is compared: they hold PostgreSQL's parse trees, or what changes from moment to moment.
OPAQUE_TYPES = {"pg_node_tree"}
FLEETING = {"backend_start", "xact_start", "query_start", "state_change", "client_port", "stats_reset", "query"}


class Oids:
    """Which catalog each column of oids refers to, as PostgreSQL says."""

    def __init__(self, postgres):
        keys = postgres.execute("SELECT fktable::text, fkcols[1], pktable::text FROM pg_get_catalog_foreign_keys() WHERE pkcols = '{oid}'")
        self.targets = {(table, column): target for table, column, target in keys} | {("pg_roles", "oid"): "pg_authid"}
        own = [name for name, in postgres.execute("SELECT relname FROM pg_class WHERE relnamespace = 'pg_catalog'::regnamespace")]
        self.own = re.compile(rf"pg_catalog[. ]_?({'|'.join(own)}|pg_stat_statements)\b(?!\()|information_schema[. ]|pg_toast")

    def is_about_a_system_relation(self, key):
        return self.own.search(key)

    def target(self, relation, column):
        return self.targets.get((relation, column)) or (relation if column == "oid" else OF_VIEWS.get(column))


class Names:
    def __init__(self, sessions, oids):
        self.oids = oids
        self.names = {catalog: {str(oid): str(name) for oid, name in sessions["ledgerline"].execute(query)} for catalog, query in QUERIES.items()}
        members = {(catalog, str(oid)) for catalog, oid in sessions["ledgerline"].execute(MEMBERS)}
        for catalog in MARKED:
            self.names[catalog] = {oid: "@" * (int(oid) < FIRST_OF_USERS or (catalog, oid) in members) + name for oid, name in self.names[catalog].items()}
        self.roles = {str(session.info.backend_pid): role for role, session in sessions.items()}

    def name(self, catalog, oid):
        return "0" if oid == "0" else self.names.get(catalog, {}).get(oid, "unknown")

    def translate(self, relation, row, types, columns):
        return tuple(self.value(relation, row, column, types[column]) for column in columns)

    def value(self, relation, row, column, ty):
        text = row[column]
        if text is None:
            return None
        if ty in OPAQUE_TYPES or column in FLEETING:
            return "present"
        if column == "pid":
            return self.roles.get(text, "another")
        if column in CLASS_COLUMNS.values():
            return self.name("pg_class", text).removeprefix("pg_catalog.")
        if ty == "_aclitem":
            return ",".join(sorted(text.strip("{}").split(",")))
        if column == "grolist":
            return ",".join(sorted(self.name("pg_authid", oid) for oid in re.findall(r"\d+", text)))
        if ty in ("oid", "_oid", "oidvector"):
            is_addressed = column in CLASS_COLUMNS and row[CLASS_COLUMNS[column]]
            catalog = self.name("pg_class", is_addressed).removeprefix("pg_catalog.") if is_addressed else self.oids.target(relation, column)
            return re.sub(r"\d+", lambda oid: self.name(catalog, oid[0]), text) if catalog else text
        names_routine = column in ("specific_name", "routine_name") or column == "object_name" and row["object_type"] == "ROUTINE"
        if names_routine and (specific := re.fullmatch(r".*_(\d+)", text)):
            return self.names["pg_proc"].get(specific[1], text)
        if not_null := re.fullmatch(r"\d+_(\d+)_(\d+)_not_null", text):
            return f"{self.name('pg_class', not_null[1])}.{not_null[2]} not null"
        return text

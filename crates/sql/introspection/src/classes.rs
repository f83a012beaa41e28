//! The oids of the system tables, by which `pg_depend` and `pg_description` say what kind of object a row is about.

use catalog::Oid;

pub const PG_ATTRDEF: Oid = 2604;
pub const PG_AUTHID: Oid = 1260;
pub const PG_CAST: Oid = 2605;
pub const PG_CLASS: Oid = 1259;
pub const PG_COLLATION: Oid = 3456;
pub const PG_CONSTRAINT: Oid = 2606;
pub const PG_DATABASE: Oid = 1262;
pub const PG_DEFAULT_ACL: Oid = 826;
pub const PG_EXTENSION: Oid = 3079;
pub const PG_LANGUAGE: Oid = 2612;
pub const PG_NAMESPACE: Oid = 2615;
pub const PG_OPCLASS: Oid = 2616;
pub const PG_OPERATOR: Oid = 2617;
pub const PG_OPFAMILY: Oid = 2753;
pub const PG_POLICY: Oid = 3256;
pub const PG_PROC: Oid = 1255;
pub const PG_PUBLICATION: Oid = 6104;
pub const PG_PUBLICATION_NAMESPACE: Oid = 6237;
pub const PG_PUBLICATION_REL: Oid = 6106;
pub const PG_REWRITE: Oid = 2618;
pub const PG_TRIGGER: Oid = 2620;
pub const PG_TS_CONFIG: Oid = 3602;
pub const PG_TS_DICT: Oid = 3600;
pub const PG_TS_TEMPLATE: Oid = 3764;
pub const PG_TYPE: Oid = 1247;

//! Questions about types, the catalog and the session. The environment answers most of them.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use super::function::{Call, Table};
use super::rows;
use crate::large::OFFLOADED_BYTES;
use crate::text::KEYWORDS;
use crate::{Error, Lsn, Measures, Numeric, Result, Value, code, nameconcatoid};

pub(super) fn define(table: &mut Table) {
    table.scalar("pg_typeof(any) regtype lax stable", |_, call| Ok(call.argument(0).oid().into()));
    table.scalar("enum_range(anyenum) anyarray lax stable", |_, call| Ok(ranks(call).into()));
    table.scalar("enum_first(anyenum) anyenum lax stable", |_, call| Ok(ranks(call).first().cloned().into()));
    table.scalar("enum_last(anyenum) anyenum lax stable", |_, call| Ok(ranks(call).pop().into()));
    for signature in INQUIRIES {
        table.scalar(signature, inquire);
    }
    for signature in UNANSWERED {
        table.scalar(signature, |_, _| Ok(Value::Null));
    }
    table.scalar(ALWAYS_VISIBLE, |_, _| Ok(true.into()));
    table.scalar("pg_char_to_encoding(name) int4 stable", |name, _| {
        let is_utf8 =
            ["utf8", "utf-8", "unicode"].iter().any(|known| known.eq_ignore_ascii_case(name[0].text()));
        is_utf8.then_some(UTF8_NUMBER.into()).ok_or_else(other_encoding)
    });
    table.set("pg_get_keywords() record stable word:text", |_, call| {
        rows(Vec::from_iter(KEYWORDS.split(' ').map(|word| call.record([word.into()]))))
    });
    table.set(
        "pg_get_publication_tables(text) record stable relid:oid attrs:int2vector qual:text",
        |name, call| {
            rows(Vec::from_iter(
                inquire(name, call)?
                    .record()
                    .as_chunks::<3>()
                    .0
                    .iter()
                    .map(|row| call.record(row.clone().map(|it| it.value))),
            ))
        },
    );
    table.scalar("pg_wal_lsn_diff,-(pg_lsn, pg_lsn) numeric", |sides, _| {
        position(&sides[0]).subtract(&position(&sides[1])).map(Value::from)
    });
    table.scalar("pg_lsn(numeric) pg_lsn", |number, _| lsn_at(number[0].numeric()));
    table.scalar("+(pg_lsn, numeric) pg_lsn", |sides, _| {
        lsn_at(&position(&sides[0]).add(sides[1].numeric())?)
    });
    table.scalar("+(numeric, pg_lsn) pg_lsn", |sides, _| {
        lsn_at(&position(&sides[1]).add(sides[0].numeric())?)
    });
    table.scalar("-(pg_lsn, numeric) pg_lsn", |sides, _| {
        lsn_at(&position(&sides[0]).subtract(sides[1].numeric())?)
    });
    table.scalar("pg_tablespace_location(oid) text stable", |_, _| Ok("".into()));
    table.scalar("pg_is_in_recovery() bool stable", |_, _| Ok(false.into()));
    table.set("pg_listening_channels() text stable", |_, call| rows(inquire(&[], call)?.elements()));
    table.scalar("pg_client_encoding,getdatabaseencoding() name stable", |_, _| Ok("UTF8".into()));
    table.scalar("pg_encoding_to_char(int4) name stable", |number, _| {
        (number[0].int() == UTF8_NUMBER).then(|| "UTF8".into()).ok_or_else(other_encoding)
    });
    table.scalar("pg_size_pretty(int8) text", |bytes, _| Ok(pretty_size(bytes[0].int()).into()));
    table.set("pg_partition_ancestors(regclass) regclass stable relid:regclass", |table, call| {
        rows(inquire(table, call)?.elements())
    });
    table.set("pg_partition_tree(regclass) record stable relid:regclass parentrelid:regclass isleaf:bool level:int4", |table, call| {
rows(Vec::from_iter(inquire(table, call)?.elements().as_chunks::<4>().0.iter().map(|row| call.record(row.clone()))))
});
    table.set(
        "pg_options_to_table(_text) record stable option_name:text option_value:text",
        |options, call| {
            let pair = |option: &Value| {
                option.text().split_once('=').map(|(name, value)| call.record([name.into(), value.into()]))
            };
            rows(Vec::from_iter(options[0].elements().iter().filter_map(Value::non_null).filter_map(pair)))
        },
    );
    table.set(
        "pg_identify_object(oid, oid, int4) record stable type:text schema:text name:text identity:text",
        |address, call| {
            rows(Vec::from_iter(
                inquire(address, call)?
                    .elements()
                    .as_chunks::<4>()
                    .0
                    .iter()
                    .map(|row| call.record(row.clone())),
            ))
        },
    );
    define_helpers_of_views(table);
    // An array of numbers is all that drivers ever pass.
    table.set("_pg_expandarray(T) record x:int2 n:int4 | int2vector _int2", |array, call| {
        rows(Vec::from_iter((1..).zip(array[0].elements()).map(|(n, x)| call.record([x, Value::Int(n)]))))
    });
}

/// Those of `information_schema`, which tools copy from the definitions of its views.
fn define_helpers_of_views(table: &mut Table) {
    table.scalar("nameconcatoid(name, oid) name", |parts, _| {
        Ok(nameconcatoid(parts[0].text(), parts[1].int() as u32).into())
    });
    table.scalar(
        "_pg_char_max_length,_pg_char_octet_length,_pg_numeric_precision,_pg_numeric_precision_radix,_pg_numeric_scale,\
         _pg_datetime_precision(oid, int4) int4",
        |ty, call| {
            let measures = Measures::of(ty[0].int() as u32, ty[1].int() as i32);
            Ok(Value::from(match call.function.name {
                "_pg_char_max_length" => measures.length,
                "_pg_char_octet_length" => measures.octets,
                "_pg_numeric_precision" => measures.precision,
                "_pg_numeric_precision_radix" => measures.radix,
                "_pg_numeric_scale" => measures.scale,
                _ => measures.fraction_digits,
            }))
        },
    );
    // No interval here is restricted to some of its fields.
    table.scalar("_pg_interval_type(oid, int4) text", |_, _| Ok(Value::Null));
    table.scalar("_pg_truetypid(record, record) oid", |rows, _| true_type(rows, "atttypid", "typbasetype"));
    table.scalar("_pg_truetypmod(record, record) int4", |rows, _| true_type(rows, "atttypmod", "typtypmod"));
}

/// A field of a row of `pg_attribute`, or if the row of `pg_type` after it is a domain's, a field of that.
fn true_type(rows: &[Value], of_column: &str, of_domain: &str) -> Result<Value> {
    let field = |row: &Value, name: &str| {
        let found = row.record().iter().find(|field| field.name == name).map(|field| field.value.clone());
        found
            .filter(|it| matches!(it, Value::Null | Value::Int(_)) || name == "typtype")
            .ok_or_else(|| Error::invalid_parameter("the arguments must be rows of pg_attribute and pg_type"))
    };
    let is_domain = matches!(field(&rows[1], "typtype")?, Value::Text(letter) if letter == "d");
    if is_domain { field(&rows[1], of_domain) } else { field(&rows[0], of_column) }
}

/// Any such object is built in.
const ALWAYS_VISIBLE: &str = "pg_conversion_is_visible,pg_statistics_obj_is_visible,pg_ts_parser_is_visible,pg_ts_template_is_visible(oid) bool stable";
const UTF8_NUMBER: i64 = 6;

fn position(lsn: &Value) -> Numeric {
    Numeric::from_parts(Lsn::of(lsn).0.into(), 0)
}

fn lsn_at(position: &Numeric) -> Result<Value> {
    if !position.is_finite() {
        return Err(Error::unsupported(format_args!("converting {position} to pg_lsn")));
    }
    let whole = position.round(0)?.to_parts().and_then(|(whole, _)| u64::try_from(whole).ok());
    whole.map(|whole| Lsn(whole).into()).ok_or_else(|| Error::invalid_parameter("pg_lsn out of range"))
}

fn other_encoding() -> Error {
    Error::unsupported("an encoding other than UTF8")
}

fn pretty_size(bytes: i64) -> String {
    let units = ["bytes", "kB", "MB", "GB", "TB", "PB"];
    let rounded = |unit: usize| (i128::from(bytes) * 2 / (1 << (10 * unit)) + i128::from(bytes.signum())) / 2;
    let unit = (0..units.len() - 1).find(|&unit| rounded(unit).abs() < 10 << 10).unwrap_or(units.len() - 1);
    format!("{} {}", rounded(unit), units[unit])
}

fn ranks(call: &Call) -> Vec<Value> {
    let enumeration = call.environment.enumeration(call.argument(0));
    enumeration.iter().flat_map(|enumeration| &enumeration.labels).map(|&(rank, _)| rank.into()).collect()
}

fn inquire(arguments: &[Value], call: &Call) -> Result<Value> {
    if arguments.iter().any(|argument| argument.string_bytes() >= OFFLOADED_BYTES) {
        // The session answers, so no helper thread can.
        let message = format!("an argument of {}() is too long", call.function.name);
        return Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, message));
    }
    call.environment.inquire(call.function.name, arguments)
}

/// Whether the session answers the function with this name.
pub fn is_inquiry(name: &str) -> bool {
    static NAMES: LazyLock<BTreeSet<&str>> = LazyLock::new(|| {
        INQUIRIES.iter().filter_map(|it| it.split('(').next()).flat_map(|it| it.split(',')).collect()
    });
    NAMES.contains(name)
}

const INQUIRIES: &[&str] = &[
    "version() text stable",
    "current_database,current_schema,current_user,session_user() name stable",
    "ledgerline_force_panic() bool volatile",
    "current_schemas(bool) _name stable",
    "current_setting(text, bool?) text stable",
    "set_config(text, text, bool) text lax volatile",
    "pg_backend_pid() int4 stable",
    "inet_client_addr() inet stable",
    "inet_client_port() int4 stable",
    "current_query() text volatile",
    "pg_get_partkeydef(oid) text stable",
    "pg_partition_root(regclass) regclass stable",
    "row_security_active(T) bool stable | text oid",
    "pg_my_temp_schema() oid stable",
    "pg_is_other_temp_schema(oid) bool stable",
    "format_type(oid, int4) text lax stable",
    "oidvectortypes(oidvector) text stable",
    "pg_get_function_arg_default(oid, int4) text stable",
    "pg_ts_config_is_visible,pg_ts_dict_is_visible(oid) bool stable",
    "to_regclass(text) regclass stable",
    "to_regtype(text) regtype stable",
    "to_regnamespace(text) regnamespace stable",
    "to_regproc(text) regproc stable",
    "to_regprocedure(text) regprocedure stable",
    "to_regrole(text) regrole stable",
    "pg_get_userbyid(oid) name stable",
    "pg_get_expr(text, oid, bool?) text stable",
    "pg_get_indexdef(oid, int4?, bool?) text stable",
    "pg_get_constraintdef(oid, bool?) text stable",
    "pg_get_viewdef(T, bool?) text stable | oid text",
    "pg_get_triggerdef(oid, bool?) text stable",
    "pg_get_functiondef,pg_get_function_arguments,pg_get_function_identity_arguments,pg_get_function_result(oid) text stable",
    "pg_get_function_sqlbody(oid) text stable",
    "pg_get_serial_sequence(text, text) text stable",
    "pg_table_is_visible,pg_function_is_visible,pg_type_is_visible(oid) bool stable",
    "obj_description(oid, name?) text stable",
    "col_description(oid, int4) text stable",
    "acldefault(char, oid) _aclitem stable",
    "has_column_privilege(T, text, text) bool stable | text oid",
    "has_column_privilege(T, int2, text) bool stable | text oid",
    "has_column_privilege(name, T, text, text) bool stable | text oid",
    "has_column_privilege(name, T, int2, text) bool stable | text oid",
    "has_column_privilege(oid, T, text, text) bool stable | text oid",
    "has_column_privilege(oid, T, int2, text) bool stable | text oid",
    "has_any_column_privilege,has_database_privilege,has_function_privilege,has_language_privilege,has_schema_privilege,\
     has_sequence_privilege,has_table_privilege,has_tablespace_privilege,has_type_privilege,has_server_privilege,\
     has_foreign_data_wrapper_privilege(T, text) bool stable | text oid",
    "has_any_column_privilege,has_database_privilege,has_function_privilege,has_language_privilege,has_schema_privilege,\
     has_sequence_privilege,has_table_privilege,has_tablespace_privilege,has_type_privilege,has_server_privilege,\
     has_foreign_data_wrapper_privilege(name, T, text) bool stable | text oid",
    "has_any_column_privilege,has_database_privilege,has_function_privilege,has_language_privilege,has_schema_privilege,\
     has_sequence_privilege,has_table_privilege,has_tablespace_privilege,has_type_privilege,has_server_privilege,\
     has_foreign_data_wrapper_privilege(oid, T, text) bool stable | text oid",
    "pg_relation_is_updatable(regclass, bool) int4 stable",
    "pg_column_is_updatable(regclass, int2, bool) bool stable",
    "pg_indexam_has_property(oid, text) bool stable",
    "pg_index_has_property(regclass, text) bool stable",
    "pg_index_column_has_property(regclass, int4, text) bool stable",
    "pg_describe_object(oid, oid, int4) text stable",
    "pg_collation_is_visible,pg_opclass_is_visible,pg_opfamily_is_visible,pg_operator_is_visible(oid) bool stable",
    "pg_get_ruledef(oid, bool?) text stable",
    "to_regoper(text) regoper stable",
    "to_regoperator(text) regoperator stable",
    "pg_has_role(T, text) bool stable | name oid",
    "pg_has_role(name, T, text) bool stable | name oid",
    "pg_has_role(oid, T, text) bool stable | name oid",
    // The planner makes effects of these. They are listed so that they hide a user's function, like any built-in one.
    "pg_database_size,pg_tablespace_size(T) int8 volatile | name oid",
    "pg_relation_is_publishable(regclass) bool stable",
    "pg_get_replica_identity_index(regclass) regclass stable",
];

/// Tools ask these about kinds of object that we have none of.
const UNANSWERED: &[&str] = &[
    "pg_get_statisticsobjdef,pg_get_statisticsobjdef_columns(oid) text stable",
    "pg_last_wal_receive_lsn,pg_last_wal_replay_lsn() pg_lsn volatile",
    "shobj_description(oid, name) text stable",
];

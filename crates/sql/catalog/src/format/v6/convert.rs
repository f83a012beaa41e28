//! From format 6 to format 7. SQL was only text, and becomes a draft.

use types::Result;

use crate::format::conversion::{Convert, enums, structs, unchanged};
use crate::format::{v6, v7};

unchanged! {
    v7::CollationName, v7::ColumnState, v7::Database, v7::DefaultGrant, v7::DomainConstraint, v7::Event, v7::ForeignKey,
    v7::Generated, v7::IndexKind, v7::IndexMethod, v7::Language, v7::Mode, v7::PlannerHints, v7::Privileges,
    v7::Publication, v7::Schema, v7::Timing, v7::TypeOid, v7::Volatility
}

structs! {
    v6::Table => v7::Table {
        oid, schema, name, columns, indexes, checks, foreign_keys, triggers, has_full_identity, loaded_over, successor,
        constraint_comments, comment
    };
    v6::Successor => v7::Successor { oid, table, retyped, copies };
    v6::Column => v7::Column { name, ty, modifier, domain, collation, not_null, default, generated, missing, state, comment };
    v6::Index => v7::Index { oid, storage, name, kind, method, keys, included, predicate, nulls_distinct, ready, comment };
    v6::IndexKey => v7::IndexKey { source, descending, nulls_first, operator_class, collation };
    v6::Check => v7::Check { oid, name, expression, validated, copied } with { is_tentative: false };
    v6::Trigger => v7::Trigger {
        oid, name, function, arguments, timing, for_each_row, events, columns, condition, enabled, comment
    };
    v6::View => v7::View { oid, schema, name, columns, comment }
        without { query, sources }
        with { query: v7::Sql { former_sources: sources, ..query.convert()? } };
    v6::Sequence => v7::Sequence {
        oid, schema, name, ty, start, increment, minimum, maximum, cache, cycle, owner, incarnation, first, comment
    } with { is_ordered: false };
    v6::UserType => v7::UserType { oid, schema, name, definition, comment };
    v6::Domain => v7::Domain { base, checks };
    v6::Role => v7::Role {
        oid, name, superuser, login, creates_databases, replication, verifier, member_of, connection_limit, defaults,
        default_grants
    };
    v6::Rights => v7::Rights { owner, grants };
    v6::Routine => v7::Routine {
        oid, schema, name, signature, is_procedure, parameters, result, row_of, returns_set, language, body, volatility,
        strict, security_definer, settings, hints, comment
    };
    v6::Parameter => v7::Parameter { name, ty, mode, default };
}

enums! {
    v6::Object => v7::Object {
        Schema(it), Table(it), View(it), Sequence(it), Type(it), Role(it), Database(it), Routine(it), Publication(it)
    };
    v6::KeySource => v7::KeySource { Column(it), Expression(it) };
    v6::Definition => v7::Definition { Enum(it), Composite(it), Domain(it) };
}

impl Convert<v7::Sql> for String {
    fn convert(self) -> Result<v7::Sql> {
        Ok(v7::Sql { text: self, resolution: None, former_sources: Vec::new() })
    }
}

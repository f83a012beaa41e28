//! From format 7 to the working types. A new field gets its value for old objects here.

use std::rc::Rc;

use protocol::Epoch;
use types::{Collation, Result, Type};

use crate::format::conversion::{Convert, enums, structs};
use crate::format::v7;
use crate::table_event::{self, TableEvent};
use crate::{IndexEncoding, Object, corrupt};

structs! {
    v7::Database => crate::Database { oid, name, connection_limit, defaults, locale, is_template };
    v7::Locale => crate::Locale { collate, ctype, icu };
    v7::Schema => crate::Schema { oid, database, name, extensions, comment }
        with { search_configurations: Vec::new(), collations: Vec::new() };
    v7::InstalledExtension => crate::InstalledExtension { oid, name, comment };
    v7::Table => crate::Table {
        oid, schema, name, columns, indexes, checks, foreign_keys, triggers, has_full_identity, loaded_over, successor,
        constraint_comments, comment
    } with {
        options: Default::default(), row_security: Default::default(), partitioning: None, ancestors: Vec::new(),
        inherited: Default::default(), materialized: None
    };
    v7::Successor => crate::Successor { oid, table, retyped, copies };
    v7::Column => crate::Column { name, ty, modifier, domain, collation, not_null, default, generated, state, comment }
        without { missing }
        with { missing_value: missing };
    v7::Index => crate::Index { oid, storage, name, kind, method, keys, included, predicate, nulls_distinct, ready, comment }
        with { encoding: method.encoding(), options: Default::default(), exclusion: None };
    v7::IndexKey => crate::IndexKey { source, descending, nulls_first, operator_class, collation };
    v7::Check => crate::Check { oid, name, expression, validated, is_tentative }
        without { copied }
        with { from_domain: copied.convert()?, options: Default::default() };
    v7::DomainConstraint => crate::DomainConstraint { column, is_not_null };
    v7::ForeignKey => crate::ForeignKey {
        oid, name, columns, parent, parent_columns, parent_index, on_delete, on_update, match_full, deferrable,
        initially_deferred, validity
    } with { padded: Vec::new() };
    v7::View => crate::View { oid, schema, name, query, columns, comment } with { security: Default::default() };
    v7::Sequence => crate::Sequence {
        oid, schema, name, ty, start, increment, minimum, maximum, cache, cycle, incarnation, first, comment
    } without { owner, is_ordered } with { owned_by: owner, options: Default::default() };
    v7::Options => crate::Options { parameters, is_unlogged, is_clustered, is_not_inherited }
        with { ignores_foreign_keys: false, later_key_ends: Vec::new() };
    v7::Sql => crate::Sql { text, resolution }
        without { former_sources }
        with { known_sources: former_sources.convert()?, is_redraft: false, asked_rules: None };
    v7::ViewSource => crate::ViewSource { written, oid, columns } without { used };
    v7::Results => crate::Results { name, calls };
    v7::Source => crate::Source { oid, name, has_alias, columns, used } with { is_target: false };
    v7::Conditions => crate::Conditions { search_path, settings };
    v7::AuthorSettings => crate::AuthorSettings { time_zone, date_order, time };
    v7::UserType => crate::UserType { oid, schema, name, definition, comment };
    v7::Domain => crate::Domain { base, checks };
    v7::Role => crate::Role {
        oid, name, superuser, login, creates_databases, replication, verifier, member_of, connection_limit, defaults,
        default_grants
    } with {
        owns: Default::default(), grants: Default::default(), column_grants: Default::default(), creates_roles: false,
        bypasses_row_security: false, inherits_nothing: false, administers: Default::default(), valid_until: None
    };
    v7::Rights => crate::Rights { owner, grants } with { column_grants: Default::default() };
    v7::DefaultGrant => crate::DefaultGrant { database, schema, class, grantee };
    v7::Routine => crate::Routine {
        oid, schema, name, signature, is_procedure, parameters, result, row_of, returns_set, language, body, volatility,
        strict, security_definer, settings, hints, comment
    } with { result_domain: None, standard_body: None, rules: crate::Rules::OfVersion8 };
    v7::PlannerHints => crate::PlannerHints { cost, rows, parallel, leakproof };
    v7::Parameter => crate::Parameter { name, ty, mode, default } with { domain: None, is_variadic: false };
    v7::Trigger => crate::Trigger {
        oid, name, function, arguments, timing, for_each_row, events, columns, condition, enabled, comment
    } with { constraint: None, transition_tables: Default::default(), rules: crate::Rules::OfVersion8 };
    v7::Publication => crate::Publication { oid, database, name, has_all_tables, tables, schemas, actions, is_via_root }
        with { excerpts: Default::default() };
    v7::Truncation => table_event::Truncation { cascades, restarts_identity };
    v7::TableDefinition => table_event::Definition { database, table, publications }
        without { surroundings }
        with { dependencies: surroundings.convert()? };
}

enums! {
    v7::Object => Object {
        Schema(it), Table(it), View(it), Sequence(it), Type(it), Role(it), Database(it), Routine(it), Publication(it)
    };
    v7::ColumnState => crate::ColumnState { Visible, Dropped, RowId };
    v7::Generated => crate::Generated { No, IdentityByDefault, IdentityAlways, Stored };
    v7::IndexKind => crate::IndexKind { Plain, Unique, UniqueConstraint, PrimaryKey, RowId };
    v7::IndexMethod => crate::IndexMethod { Btree, Hash, Brin, Gin };
    v7::KeySource => crate::KeySource { Column(it), Expression(it) };
    v7::Validity => crate::Validity { NotValid, Valid, Validating(it) };
    v7::ReferentialAction => crate::ReferentialAction { NoAction, Restrict, Cascade, SetNull, SetDefault };
    v7::DateOrder => types::DateOrder { MonthFirst, DayFirst, YearFirst };
    v7::Definition => crate::Definition { Enum(it), Composite(it), Domain(it) };
    v7::Class => crate::Class { TablesAndViews, Sequences, Schemas };
    v7::Volatility => types::Volatility { Immutable, Stable, Volatile };
    v7::Language => crate::Language { Sql, PlPgSql };
    v7::Mode => crate::Mode { In, Out, InOut, Table };
    v7::Timing => crate::Timing { Before, After };
    v7::Event => crate::Event { Insert, Delete, Update };
    v7::PublishedAction => crate::PublishedAction { Insert, Update, Delete, Truncate };
}

impl v7::IndexMethod {
    fn encoding(&self) -> IndexEncoding {
        match self {
            Self::Btree | Self::Hash | Self::Brin => IndexEncoding::AscendingKeys,
            Self::Gin => IndexEncoding::NoEntries,
        }
    }
}

impl Convert<Type> for v7::TypeOid {
    fn convert(self) -> Result<Type> {
        Type::from_oid(self.0).ok_or_else(|| corrupt(&format!("unknown type {}", self.0)))
    }
}

impl Convert<Collation> for v7::CollationName {
    fn convert(self) -> Result<Collation> {
        Collation::named(&self.0)
    }
}

impl Convert<crate::Privileges> for v7::Privileges {
    fn convert(self) -> Result<crate::Privileges> {
        Ok(crate::Privileges(self.0))
    }
}

impl Convert<crate::Resolution> for v7::Resolution {
    fn convert(self) -> Result<crate::Resolution> {
        use crate::Meaning as New;
        use v7::Meaning as Old;
        let (mut references, mut first_writer) = (Vec::with_capacity(self.references.len()), None);
        for v7::Reference { span, meaning } in self.references {
            let meaning = match meaning {
                Old::Column(position) => New::Column(position),
                Old::Row => New::Row,
                Old::Source(source) => New::Source(source.convert()?),
                Old::Routine(oid) => New::Routine(oid),
                Old::BuiltIn(name) => New::BuiltIn(name),
                Old::Type(oid) => New::Type(oid),
                Old::Literal { ty, cell } => New::Literal { ty: ty.convert()?, cell },
                Old::WithQuery(name) => New::WithQuery(name),
                Old::Key(oid) => New::Key(oid),
                Old::Positions => New::Positions,
                Old::Field { of, place, name } => New::Field { of, place, name },
                Old::Shape { of, places } => New::Shape { of, places },
                Old::RowOf(oid) => New::RowOf(oid),
                Old::Results(results) => New::Results(results.convert()?),
                Old::FirstWriter(settings) => {
                    first_writer = Some(Rc::new(settings.convert()?));
                    continue;
                }
            };
            references.push(crate::Reference { span, meaning });
        }
        Ok(crate::Resolution {
            references,
            conditions: self.conditions.convert()?,
            first_writer,
            rules: crate::Rules::OfVersion8,
        })
    }
}

impl Convert<TableEvent> for v7::TableEvent {
    fn convert(self) -> Result<TableEvent> {
        Ok(match self {
            Self::Redefined(definition) => TableEvent::Redefined(definition.convert()?),
            Self::Truncated => TableEvent::Truncated(Default::default()),
            Self::TruncatedWith(options) => TableEvent::Truncated(options.convert()?),
            Self::Loaded { storage, rows } => TableEvent::Loaded { storage, rows },
            Self::Appended { storage, rows, copied_after } => {
                TableEvent::Appended { storage, rows, copied_after: Epoch(copied_after) }
            }
            Self::Split => TableEvent::Split,
        })
    }
}

impl v7::Object {
    /// The options of a table or a sequence were stored beside it, as a list.
    pub(in crate::format) fn convert_with(self, options: Vec<v7::Options>) -> Result<Object> {
        let (mut object, mut options): (Object, Vec<_>) = (self.convert()?, options.convert()?);
        match &mut object {
            Object::Table(table) => hand_out(&mut options.into_iter(), Rc::make_mut(table)),
            Object::Sequence(sequence) => Rc::make_mut(sequence).options = options.pop().unwrap_or_default(),
            _ => {}
        }
        Ok(object)
    }
}

/// The list has the table's own options, then those of its indexes, its checks and its successor.
fn hand_out(list: &mut dyn Iterator<Item = crate::Options>, table: &mut crate::Table) {
    let indexes = table.indexes.iter_mut().map(|index| &mut index.options);
    let checks = table.checks.iter_mut().map(|check| &mut check.options);
    for options in [&mut table.options].into_iter().chain(indexes).chain(checks) {
        *options = list.next().unwrap_or_default();
    }
    if let Some(successor) = &mut table.successor {
        hand_out(list, Rc::make_mut(&mut Rc::make_mut(successor).table));
    }
}

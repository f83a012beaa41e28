//! Indexes and constraints.

use std::collections::BTreeSet;
use std::time::Duration;

use catalog::{
    Catalog, Check, ForeignKey, Index, IndexKey, IndexKind, IndexMethod, KeySource, Object, Oid, Options,
    ReferentialAction, Table, Validity,
};
use context::Context;
use context::failure::Outcome;
use context::services::leases;
use context::survey::{Answer, Question};
use introspection::expression_label;
use parser::{Name, Syntax, ast, refuse, required, strings, unpack, unsupported};
use planner::bind::{check_distinct, column_name, nulls_first};
use planner::plan::Slots;
use protocol::ClusterVersion;
use types::{Cast, Coercion, Error, Result, Type, code};

use super::Editor;
use super::options::with_parameters;
use super::task::{Task, own_catalog, unfinished};
use super::text::draft;

const LOOK_AT_BUILD_EVERY: Duration = Duration::from_millis(100);
const WAIT_FOR_ABANDONED_BUILD: Duration = Duration::from_secs(2);

pub(super) fn index_method(name: &str) -> Result<IndexMethod> {
    let method = IndexMethod::ALL.iter().find(|method| method.1 == name);
    Ok(method.ok_or_else(|| Error::unsupported(format_args!("an index using {name}")))?.0)
}

pub(super) fn places(table: &Table, names: &[ast::Node]) -> Result<Vec<usize>> {
    strings(names)?.into_iter().map(|name| table.place_of(name)).collect()
}

fn names<'a>(table: &'a Table, places: impl IntoIterator<Item = &'a usize>) -> Vec<&'a str> {
    places.into_iter().map(|&place| table.columns[place].name.as_str()).collect()
}

/// The oid of the index with this name, if it is not finished.
fn unfinished_index(catalog: &Catalog, schema: Oid, name: &str) -> Option<Oid> {
    let Object::Table(table) = catalog.named(schema, name)? else { return None };
    table.indexes.iter().find(|index| index.name == name && !index.ready).map(|index| index.oid)
}

/// Waits, before its transaction has taken anything, for the end of a build of the index that `create` is about.
/// It fails soon if no gateway says that it is building the index, whose lease may then last for minutes.
pub async fn await_namesake(context: &Context, create: &ast::IndexStmt) -> Outcome<()> {
    let (table, services) = (Name::of(required(&create.relation)?), &context.services);
    let mut last_sign_of_life = services.database.now();
    loop {
        let catalog = services.aside(async |internal| own_catalog(context, internal).await).await?;
        let schema = catalog
            .find(catalog::Among::Relations, table, &context.search_path())
            .map(|table| table.identity().1);
        let Some(index) = schema.and_then(|schema| unfinished_index(&catalog, schema, &create.idxname))
        else {
            return Ok(());
        };
        let survey = services.host.survey(&Question::Lease(leases::key_of(index))).await;
        if survey.answers.iter().any(|answer| matches!(answer, Answer::Lease { is_held: true })) {
            last_sign_of_life = services.database.now();
        } else if services.database.now() - last_sign_of_life > WAIT_FOR_ABANDONED_BUILD {
            return Err(unfinished(&create.idxname).into());
        }
        context.sleep_aside(LOOK_AT_BUILD_EVERY).await;
    }
}

impl Editor<'_> {
    pub(super) fn create_index(&mut self, create: &ast::IndexStmt) -> Result<&'static str> {
        refuse([(!create.table_space.is_empty(), "a tablespace")])?;
        let method = index_method(&create.access_method)?;
        refuse([(create.unique && method != IndexMethod::Btree, "a unique index other than a B-tree")])?;
        let options = with_parameters(&create.options, Some(method))?;
        let mut table = self.own_stored_relation(required(&create.relation)?)?;
        if table.partitioning.is_some() {
            refuse([(create.concurrent, "CREATE INDEX CONCURRENTLY on a partitioned table")])?;
            (self.online, self.only) = (false, (!required(&create.relation)?.inh).then_some(table.oid));
        }
        self.require_idle(&table, "CREATE INDEX")?;
        let (mut keys, mut labels) = (Vec::new(), Vec::new());
        for element in &create.index_params {
            let element = unpack!(element, IndexElem)?;
            keys.push(index_key(self, &table, method, element, false)?);
            labels.push(element.expr.as_deref().map_or(&*element.name, expression_label));
        }
        let included = create
            .index_including_params
            .iter()
            .map(|element| table.place_of(&unpack!(element, IndexElem)?.name));
        let included = included.collect::<Result<Vec<_>>>()?;
        labels.extend(names(&table, &included));
        let name = if create.idxname.is_empty() {
            self.invent_name(&table, &labels, "idx")
        } else {
            create.idxname.clone()
        };
        if unfinished_index(&self.catalog, table.schema, &name).is_some() {
            return Err(unfinished(&name));
        }
        if self.is_free(table.schema, &name, create.if_not_exists)? {
            let predicate = create.where_clause.as_deref().map(draft).transpose()?;
            let index =
                self.new_index(name, if create.unique { IndexKind::Unique } else { IndexKind::Plain }, keys);
            self.add_index(
                &mut table,
                Index {
                    method,
                    included,
                    predicate,
                    nulls_distinct: !create.nulls_not_distinct,
                    options,
                    ..index
                },
            );
            self.catalog.put(table);
        }
        Ok("CREATE INDEX")
    }

    /// Keeps IF NOT EXISTS from vouching for an index whose build may yet fail. The transaction may hold what that
    /// build needs, so it cannot wait here. A statement that stands alone is made again, after [`await_namesake`].
    pub(super) fn require_namesake_finished(&self, create: &ast::IndexStmt) -> Outcome<()> {
        let schema = self.own_stored_relation(required(&create.relation)?)?.schema;
        if unfinished_index(&self.catalog, schema, &create.idxname).is_some() {
            return Err(transaction::Error::SchemaChanged.into());
        }
        Ok(())
    }

    pub(super) fn add_index(&mut self, table: &mut Table, index: Index) {
        // Writers could not judge their rows by an index that is half filled.
        self.online &= index.exclusion.is_none();
        self.tasks.push(Task::Fill { table: table.oid, index: index.oid, replaces: None });
        let encoding = index.best_encoding(table);
        table.indexes.push(Index { ready: !self.online, encoding, ..index });
    }

    /// A primary key takes the place of the table's first index, and the caller moves the rows.
    pub(super) fn add_constraint(
        &mut self,
        table: &mut Table,
        constraint: &ast::Constraint,
        is_new_table: bool,
    ) -> Result<()> {
        use ast::ConstrType::*;
        let kind = constraint.contype();
        refuse([
            (
                constraint.deferrable && matches!(kind, ConstrPrimary | ConstrCheck),
                "a deferrable primary key or check",
            ),
            (constraint.without_overlaps || constraint.fk_with_period, "a temporal constraint"),
            (!constraint.is_enforced && matches!(kind, ConstrCheck | ConstrForeign), "NOT ENFORCED"),
            (!constraint.fk_del_set_cols.is_empty(), "a column list for ON DELETE SET"),
        ])?;
        check_constraint_is_new(table, &constraint.conname)?;
        let validates = is_new_table || !constraint.skip_validation;
        let (oid, validated) = (self.catalog.allocate_oid(), validates && !self.online);
        let name = |editor: &Self, columns: &[&str], label| match constraint.conname.as_str() {
            "" => editor.invent_name(table, columns, label),
            given => given.to_owned(),
        };
        match kind {
            ConstrPrimary | ConstrUnique => return self.add_key(table, constraint),
            ConstrExclusion => return self.add_exclusion(table, constraint),
            ConstrCheck => {
                let (test, mut read) = (required(&constraint.raw_expr)?, Slots::new());
                let expression = draft(test)?;
                self.resolver()?
                    .preview()
                    .over_table(table)
                    .stored_expression("check constraint", &expression)?
                    .add_slots_to(&mut read);
                let name = name(self, &names(table, read.iter().filter(|_| read.len() == 1)), "check");
                let is_tentative = validates && self.online;
                let options = Options { is_not_inherited: constraint.is_no_inherit, ..Options::default() };
                add_check(
                    table,
                    Check { oid, name, expression, validated, is_tentative, from_domain: None, options },
                );
            }
            ConstrForeign => {
                let key = self.foreign_key(table, constraint)?;
                let name = name(self, &names(table, &key.columns), "fkey");
                let validity = match (validates, self.online) {
                    (false, _) => Validity::NotValid,
                    (true, false) => Validity::Valid,
                    (true, true) => Validity::Validating(oid),
                };
                table.foreign_keys.push(ForeignKey { oid, name, validity, ..key });
            }
            other => return Err(unsupported(&other)),
        }
        self.tasks.extend(validates.then_some(Task::Validate {
            table: table.oid,
            constraint: oid,
            is_new: true,
        }));
        Ok(())
    }

    fn add_key(&mut self, table: &mut Table, constraint: &ast::Constraint) -> Result<()> {
        refuse([(
            table.partitioning.is_some() && !constraint.indexname.is_empty(),
            "a constraint USING INDEX on a partitioned table",
        )])?;
        let is_primary = constraint.contype() == ast::ConstrType::ConstrPrimary;
        if is_primary && table.indexes.first().is_some_and(|first| first.kind == IndexKind::PrimaryKey) {
            let message = format!("multiple primary keys for table \"{}\" are not allowed", table.name);
            return Err(Error::new(code::INVALID_TABLE_DEFINITION, message));
        }
        let kind = if is_primary { IndexKind::PrimaryKey } else { IndexKind::UniqueConstraint };
        let existing = Some(&constraint.indexname)
            .filter(|name| !name.is_empty())
            .map(|name| promotable(table, name))
            .transpose()?;
        let columns = match existing {
            Some(place) => table.indexes[place].columns().unwrap_or_default(),
            None => places(table, &constraint.keys)?,
        };
        check_distinct(table, &columns)?;
        let included = places(table, &constraint.including)?;
        let name = match (constraint.conname.as_str(), existing) {
            ("", Some(_)) => constraint.indexname.clone(),
            ("", None) if is_primary => self.invent_name(table, &[], "pkey"),
            ("", None) => self.invent_name(table, &names(table, columns.iter().chain(&included)), "key"),
            (given, _) => given.to_owned(),
        };
        if name != constraint.indexname {
            self.is_free(table.schema, &name, false)?;
        }
        refuse([(constraint.deferrable && existing.is_some(), "a deferrable constraint USING INDEX")])?;
        let index = match existing {
            Some(place) => Index { name, kind, ..table.indexes.remove(place) },
            None => {
                let index =
                    self.new_index(name, kind, columns.iter().copied().map(IndexKey::column).collect());
                let options = with_parameters(&constraint.options, Some(IndexMethod::Btree))?;
                let exclusion = constraint.deferrable.then(|| {
                    Box::new(catalog::Exclusion {
                        operators: vec!["=".into(); columns.len()],
                        declared_order: (0..columns.len()).collect(),
                        deferral: catalog::Deferral::new(true, constraint.initdeferred),
                    })
                });
                Index {
                    included,
                    nulls_distinct: !constraint.nulls_not_distinct,
                    options,
                    exclusion,
                    ..index
                }
            }
        };
        if is_primary {
            columns.iter().for_each(|&place| table.columns[place].not_null = true);
            let best = || index.best_encoding(table);
            let encoding = if existing.is_some() { index.encoding } else { best() };
            table.indexes.splice(..table.indexes.len().min(1), [Index { encoding, ..index }]);
        } else if existing.is_some() {
            table.indexes.push(index);
        } else {
            self.add_index(table, index);
        }
        Ok(())
    }

    fn foreign_key(&self, table: &Table, constraint: &ast::Constraint) -> Result<ForeignKey> {
        let written = required(&constraint.pktable)?;
        let is_own = written.relname == table.name
            && self.find(Name::of(written)).is_some_and(|found| found.oid() == table.oid);
        let parent = if is_own { table.clone() } else { self.table(written)? };
        self.check_logging(table, &parent)?;
        let (columns, mut parent_columns) =
            (places(table, &constraint.fk_attrs)?, places(&parent, &constraint.pk_attrs)?);
        if parent_columns.is_empty() {
            let primary = Some(&parent.indexes[0])
                .filter(|first| first.kind == IndexKind::PrimaryKey)
                .and_then(Index::columns);
            let message = || format!("there is no primary key for referenced table \"{}\"", parent.name);
            parent_columns = primary.ok_or_else(|| Error::new(code::UNDEFINED_OBJECT, message()))?;
        }
        if columns.len() != parent_columns.len() {
            return Err(Error::new(
                code::INVALID_FOREIGN_KEY,
                "number of referencing and referenced columns for foreign key disagree",
            ));
        }
        if BTreeSet::from_iter(&parent_columns).len() < parent_columns.len() {
            let message = "foreign key referenced-columns list must not contain duplicates";
            return Err(Error::new(code::INVALID_FOREIGN_KEY, message));
        }
        let is_exact = |index: &&Index| {
            let own = index.columns().filter(|own| own.len() == parent_columns.len());
            let is_whole = index.is_unique()
                && index.ready
                && index.predicate.is_none()
                && self.catalog.is_complete(parent.oid, index.oid);
            is_whole && own.is_some_and(|own| parent_columns.iter().all(|place| own.contains(place)))
        };
        let message = || {
            format!(
                "there is no unique constraint matching given keys for referenced table \"{}\"",
                parent.name
            )
        };
        let is_deferrable = |it: &Index| {
            it.kind == IndexKind::UniqueConstraint
                && it.exclusion.is_some()
                && it.columns().as_ref() == Some(&parent_columns)
        };
        if !parent.indexes.iter().any(|it| is_exact(&it)) && parent.indexes.iter().any(is_deferrable) {
            let message =
                format!("cannot use a deferrable unique constraint for referenced table \"{}\"", parent.name);
            return Err(Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        let parent_index = parent
            .indexes
            .iter()
            .find(is_exact)
            .ok_or_else(|| Error::new(code::INVALID_FOREIGN_KEY, message()))?;
        // A parent would not find the children whose marks differ from its own.
        let has_query =
            parent_columns.iter().any(|&place| self.catalog.holds_text_query(parent.columns[place].ty));
        refuse([(
            has_query && parent_index.encoding == catalog::IndexEncoding::UnmarkedQueries,
            "a foreign key to a tsquery",
        )])?;
        let parent_index = parent_index.oid;
        let action = |letter: &str| match letter {
            "r" => ReferentialAction::Restrict,
            "c" => ReferentialAction::Cascade,
            "n" => ReferentialAction::SetNull,
            "d" => ReferentialAction::SetDefault,
            _ => ReferentialAction::NoAction,
        };
        let has_padding = self.context.services.database.cluster_version() >= ClusterVersion::V10;
        let is_padded = |&part: &usize| {
            has_padding
                && needs_padding(table.columns[columns[part]].ty, parent.columns[parent_columns[part]].ty)
        };
        let key = ForeignKey {
            padded: (0..columns.len()).filter(is_padded).collect(),
            oid: 0,
            name: String::new(),
            columns,
            parent: parent.oid,
            parent_columns,
            parent_index,
            on_delete: action(&constraint.fk_del_action),
            on_update: action(&constraint.fk_upd_action),
            match_full: constraint.fk_matchtype == "f",
            deferrable: constraint.deferrable,
            initially_deferred: constraint.initdeferred,
            validity: Validity::Valid,
        };
        let assigns = key.on_update == ReferentialAction::Cascade
            || [key.on_update, key.on_delete]
                .iter()
                .any(|action| matches!(action, ReferentialAction::SetNull | ReferentialAction::SetDefault));
        let is_generated =
            key.columns.iter().any(|&place| table.columns[place].generated == catalog::Generated::Stored);
        refuse([(assigns && is_generated, "a foreign key whose action sets a generated column")])?;
        check_key_types(table, &key, &parent).map(|()| key)
    }
}

/// PostgreSQL tests them, and so reports the first that fails, in the order of their names.
pub fn add_check(table: &mut Table, check: Check) {
    let place = table.checks.partition_point(|known| known.name < check.name);
    table.checks.insert(place, check);
}

fn needs_padding(child: Type, parent: Type) -> bool {
    matches!(child, Type::TEXT | Type::VARCHAR) && parent == Type::BPCHAR
}

/// A child's values are used as they are to find the parent, unless the key has [padded](ForeignKey::padded) them from the start.
pub fn check_key_types(child: &Table, key: &ForeignKey, parent: &Table) -> Result<()> {
    for (part, (&own, &other)) in key.columns.iter().zip(&key.parent_columns).enumerate() {
        let (own, other) = (child.columns[own].ty, parent.columns[other].ty);
        let casts: Vec<_> = [(own, other), (other, own)]
            .iter()
            .filter_map(|&(from, to)| Cast::find(from, to, Coercion::Implicit))
            .collect();
        if casts.is_empty() {
            let detail = format!("Key columns are of incompatible types: {own} and {other}.");
            return Err(Error::new(code::DATATYPE_MISMATCH, "foreign key constraint cannot be implemented")
                .with_detail(detail));
        }
        if key.padded.contains(&part) {
            refuse([(
                !needs_padding(own, other),
                "this change of a type in a foreign key from varchar to char",
            )])?;
        } else if !casts.iter().any(Cast::is_noop) {
            return Err(Error::unsupported(format_args!("a foreign key from {own} to {other}")));
        }
    }
    Ok(())
}

pub fn check_constraint_is_new(table: &Table, name: &str) -> Result<()> {
    let message = || format!("constraint \"{name}\" for relation \"{}\" already exists", table.name);
    // A retry that is told "already exists" takes its work for done.
    if table.checks.iter().any(|it| it.name == name && it.is_tentative)
        || table.foreign_keys.iter().any(|it| it.name == name && it.is_tentative())
        || table.indexes.iter().any(|it| it.name == name && it.is_constraint() && !it.ready)
    {
        Err(unfinished(name))
    } else if table.constraint_names().any(|known| known == name) {
        Err(Error::new(code::DUPLICATE_OBJECT, message()))
    } else {
        Ok(())
    }
}

/// The place of an index that can become a constraint.
fn promotable(table: &Table, name: &str) -> Result<usize> {
    let place = table.indexes.iter().position(|index| index.name == name);
    let place = place
        .ok_or_else(|| Error::new(code::UNDEFINED_OBJECT, format!("index \"{name}\" does not exist")))?;
    let index = &table.indexes[place];
    if index.kind != IndexKind::Unique
        || !index.ready
        || index.predicate.is_some()
        || index.columns().is_none()
    {
        return Err(Error::new(
            code::WRONG_OBJECT_TYPE,
            format!("index \"{name}\" cannot be used for a constraint"),
        ));
    }
    Ok(place)
}

pub(super) fn index_key(
    editor: &Editor,
    table: &Table,
    method: IndexMethod,
    element: &ast::IndexElem,
    excludes: bool,
) -> Result<IndexKey> {
    let source = match element.expr.as_deref() {
        None => KeySource::Column(table.place_of(&element.name)?),
        Some(expr @ ast::Node { node: Some(Syntax::ColumnRef(_)) }) => {
            KeySource::Column(table.place_of(column_name(expr).0)?)
        }
        Some(expr) => KeySource::Expression(draft(expr)?),
    };
    let key_type = match &source {
        KeySource::Column(place) => Some(table.columns[*place].ty),
        // An error in the expression is reported when its draft is resolved.
        KeySource::Expression(_) => {
            let value = editor
                .binder()
                .over_table(table)
                .row_expression("index expression", required(&element.expr)?);
            value.ok().map(|value| value.ty).filter(|ty| *ty != types::Type::UNKNOWN)
        }
    };
    let mut operator_class = strings(&element.opclass)?.pop();
    if let Some(ty) = key_type {
        let class =
            editor.catalog.operator_class(method, ty, operator_class).map_err(|error| match method {
                IndexMethod::Gist if !excludes => Error::unsupported("an index using gist"),
                _ => error,
            })?;
        let is_for_search = matches!(class.name, "tsvector_ops" | "gist_trgm_ops");
        refuse([(method == IndexMethod::Gist && is_for_search == excludes, "an index using gist")])?;
        // Naming the default is the same as naming none.
        operator_class
            .take_if(|_| editor.catalog.operator_class(method, ty, None).is_ok_and(|it| it.oid == class.oid));
    }
    let ty = if let KeySource::Column(place) = source { table.columns[place].ty } else { types::Type::TEXT };
    let collation = if element.collation.is_empty() {
        None
    } else {
        editor.binder().collation_named(&element.collation, ty)?
    };
    let descending = element.ordering() == ast::SortByDir::SortbyDesc;
    Ok(IndexKey {
        source,
        descending,
        nulls_first: nulls_first(element.nulls_ordering(), descending),
        operator_class: operator_class.map(str::to_owned),
        collation,
    })
}

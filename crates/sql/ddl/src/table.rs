//! CREATE TABLE, and the definitions of columns.

use catalog::{Column, ColumnState, Generated, Index, IndexKey, IndexKind, Options, Table};
use context::Context;
use context::client::Completion;
use context::failure::Outcome;
use parser::{Name, Syntax, ast, node, refuse, required, strings, syntax_error, unpack, unsupported};

use planner::plan::Program;
use transaction::Transaction;
use types::{Category, Error, NO_MODIFIER, Result, Type, Value, code};

use super::options::{UNLOGGED, with_parameters};
use super::text::draft;
use super::{Editor, task};

const MOST_COLUMNS: usize = 1600;

impl Editor<'_> {
    pub(super) fn create_table(&mut self, create: &ast::CreateStmt) -> Result<&'static str> {
        refuse([
            (!create.inh_relations.is_empty() && create.partbound.is_none(), "inheritance"),
            (create.of_typename.is_some(), "a typed table"),
            (!create.tablespacename.is_empty(), "a tablespace"),
            (!["", "heap"].contains(&&*create.access_method), "an access method for a table"),
        ])?;
        let Some(mut table) =
            self.new_table(required(&create.relation)?, &create.options, create.if_not_exists)?
        else {
            return Ok("CREATE TABLE");
        };
        self.note_on_commit(&table, create.oncommit())?;
        let (mut constraints, mut copied) = (Vec::new(), Vec::new());
        let mut parent =
            create.inh_relations.first().map(|it| self.own_table(unpack!(it, RangeVar)?)).transpose()?;
        parent.iter().try_for_each(|parent| self.inherit_columns(&mut table, parent))?;
        for element in &create.table_elts {
            match required(&element.node)? {
                Syntax::ColumnDef(definition) if parent.is_some() => {
                    let place = table.place_of(&definition.colname)?;
                    let inherited = table.columns[place].default.take();
                    constraints.extend(self.constrain_column(&mut table, place, definition)?);
                    table.columns[place].default = table.columns[place].default.take().or(inherited);
                }
                Syntax::ColumnDef(definition) => constraints.extend(self.add_column(&mut table, definition)?),
                Syntax::Constraint(constraint) => constraints.push(ast::Constraint::clone(constraint)),
                Syntax::TableLikeClause(like) => copied.extend(self.copy_definition(&mut table, like)?),
                other => return Err(unsupported(other)),
            }
        }
        let copied_keys: Vec<_> =
            copied.extract_if(.., |index| index.kind == IndexKind::PrimaryKey).collect();
        copied_keys.into_iter().try_for_each(|key| self.add_copied_index(&mut table, key))?;
        // A foreign key may refer to a key that is written after it.
        let turn = |constraint: &ast::Constraint| match constraint.contype() {
            ast::ConstrType::ConstrPrimary => 0,
            ast::ConstrType::ConstrForeign => 2,
            _ => 1,
        };
        constraints.sort_by_key(turn);
        let constraints = without_repeated_keys(constraints);
        let (keys, others) = constraints.split_at(constraints.partition_point(|it| turn(it) == 0));
        keys.iter().try_for_each(|key| self.add_constraint(&mut table, key, true))?;
        if table.indexes.is_empty() {
            self.key_by_row_id(&mut table);
        }
        copied.into_iter().try_for_each(|index| self.add_copied_index(&mut table, index))?;
        // A foreign key's parent is looked for as if the table were there already, since it may be its own.
        self.catalog.put(table.clone());
        others.iter().try_for_each(|constraint| self.add_constraint(&mut table, constraint, true))?;
        if let Some(written) = &create.partspec {
            self.partition_by(&mut table, written)?;
        }
        if let Some(mut parent) = parent.take() {
            self.require_idle(&parent, "CREATE TABLE … PARTITION OF")?;
            self.attach(&mut parent, &mut table, required(&create.partbound)?)?;
            self.catalog.put(parent);
        }
        // There are no rows to see to.
        self.tasks.clear();
        self.catalog.put(table);
        Ok("CREATE TABLE")
    }

    pub(super) fn new_table(
        &mut self,
        relation: &ast::RangeVar,
        parameters: &[ast::Node],
        if_not_exists: bool,
    ) -> Result<Option<Table>> {
        let options = Options {
            is_unlogged: relation.relpersistence == UNLOGGED,
            ..with_parameters(parameters, None)?
        };
        let schema = self.place_for(relation, if_not_exists)?;
        Ok(schema.map(|schema| Table {
            oid: self.catalog.allocate_oid(),
            schema,
            name: relation.relname.clone(),
            options,
            ..Table::default()
        }))
    }

    /// Makes a hidden column the key under which the table's rows are stored.
    pub(super) fn key_by_row_id(&mut self, table: &mut Table) {
        let place =
            table.columns.iter().position(|column| column.state == ColumnState::RowId).unwrap_or_else(|| {
                table
                    .columns
                    .push(Column { state: ColumnState::RowId, ..Column::new("", Type::UUID, NO_MODIFIER) });
                table.columns.len() - 1
            });
        let index = self.new_index("row id".into(), IndexKind::RowId, vec![IndexKey::column(place)]);
        table.indexes.splice(..table.indexes.len().min(1), [index]);
    }

    pub(super) fn new_index(&mut self, name: String, kind: IndexKind, keys: Vec<IndexKey>) -> Index {
        let (oid, included) = (self.catalog.allocate_oid(), Vec::new());
        let method = catalog::IndexMethod::Btree;
        Index {
            oid,
            storage: oid,
            encoding: catalog::IndexEncoding::for_new(method),
            name,
            kind,
            method,
            keys,
            included,
            predicate: None,
            nulls_distinct: true,
            exclusion: None,
            ready: true,
            comment: None,
            options: Options::default(),
        }
    }

    /// Returns the column's keys and checks, as if they had been written for the table.
    pub(super) fn add_column(
        &mut self,
        table: &mut Table,
        definition: &ast::ColumnDef,
    ) -> Result<Vec<ast::Constraint>> {
        let serial = serial_type(required(&definition.type_name)?)?;
        let column = match serial {
            Some(ty) => Column::new(&definition.colname, ty, NO_MODIFIER),
            None => {
                self.declared_column(&definition.colname, &definition.type_name, &definition.coll_clause)?
            }
        };
        let place = push_column(table, column)?;
        self.copy_domain_checks(table, place)?;
        if serial.is_some() {
            self.number_from_sequence(table, place, Generated::No, &[])?;
        }
        self.constrain_column(table, place, definition)
    }

    fn constrain_column(
        &mut self,
        table: &mut Table,
        place: usize,
        definition: &ast::ColumnDef,
    ) -> Result<Vec<ast::Constraint>> {
        use ast::ConstrType::*;
        let mut constraints = Vec::<ast::Constraint>::new();
        for constraint in &definition.constraints {
            let (constraint, column) = (unpack!(constraint, Constraint)?, &mut table.columns[place]);
            let own_name = vec![node(Syntax::String(ast::String { sval: column.name.clone() }))];
            match (constraint.contype(), constraints.last_mut()) {
                (ConstrDefault | ConstrGenerated | ConstrIdentity, _) if column.default.is_some() => {
                    return Err(syntax_error(format!(
                        "multiple default values specified for column \"{}\"",
                        column.name
                    )));
                }
                (ConstrNull | ConstrAttrNotDeferrable | ConstrAttrImmediate, _) => {}
                (ConstrNotnull, _) => column.not_null = true,
                (ConstrDefault, _) => column.default = Some(draft(required(&constraint.raw_expr)?)?),
                (ConstrGenerated, _) => {
                    refuse([(constraint.generated_kind != "s", "a virtual generated column")])?;
                    (column.default, column.generated) =
                        (Some(draft(required(&constraint.raw_expr)?)?), Generated::Stored);
                }
                (ConstrIdentity, _) => {
                    self.number_from_sequence(table, place, identity_kind(constraint), &constraint.options)?
                }
                (ConstrCheck | ConstrPrimary | ConstrUnique, _) => {
                    constraints.push(ast::Constraint { keys: own_name, ..*constraint.clone() })
                }
                (ConstrForeign, _) => {
                    constraints.push(ast::Constraint { fk_attrs: own_name, ..*constraint.clone() })
                }
                (ConstrAttrDeferrable, Some(last)) => last.deferrable = true,

                (ConstrAttrDeferred, Some(last)) => (last.deferrable, last.initdeferred) = (true, true),
                (other, _) => return Err(unsupported(&other)),
            }
        }
        let says_null =
            |node: &ast::Node| unpack!(node, Constraint).is_ok_and(|it| it.contype() == ConstrNull);
        if table.columns[place].not_null && definition.constraints.iter().any(says_null) {
            let name = &definition.colname;
            return Err(syntax_error(format!(
                "conflicting NULL/NOT NULL declarations for column \"{name}\""
            )));
        }
        Ok(without_repeated_keys(constraints))
    }
}

/// As in PostgreSQL, a key that is declared twice is made once. It is primary if either is, and has the first name given.
fn without_repeated_keys(constraints: Vec<ast::Constraint>) -> Vec<ast::Constraint> {
    use ast::ConstrType::{ConstrPrimary, ConstrUnique};
    let mut kept = Vec::<ast::Constraint>::new();
    for next in constraints {
        governor::work(kept.len());
        let traits = |it: &ast::Constraint| {
            (it.deferrable, it.initdeferred, it.nulls_not_distinct, it.without_overlaps)
        };
        let is_same = |first: &&mut ast::Constraint| {
            let kinds = (first.contype(), next.contype());
            matches!(kinds, (ConstrPrimary | ConstrUnique, ConstrUnique) | (ConstrUnique, ConstrPrimary))
                && (&first.keys, &first.including, traits(first))
                    == (&next.keys, &next.including, traits(&next))
        };
        let Some(first) = kept.iter_mut().find(is_same) else {
            kept.push(next);
            continue;
        };
        let repeated = if next.contype() == ConstrPrimary { std::mem::replace(first, next) } else { next };
        if first.conname.is_empty() {
            first.conname = repeated.conname;
        }
    }
    kept
}

pub fn identity_kind(constraint: &ast::Constraint) -> Generated {
    if constraint.generated_when == "a" { Generated::IdentityAlways } else { Generated::IdentityByDefault }
}

pub fn serial_type(written: &ast::TypeName) -> Result<Option<Type>> {
    Ok(match Name::from_nodes(&written.names)?.name {
        _ if !written.array_bounds.is_empty() => None,
        "smallserial" | "serial2" => Some(Type::INT2),
        "serial" | "serial4" => Some(Type::INT4),
        "bigserial" | "serial8" => Some(Type::INT8),
        _ => None,
    })
}

pub fn check_column_type(name: &str, ty: Type) -> Result<()> {
    parser::refuse([(ty.is_transient(), "storing the name of an operator")])?;
    if matches!(ty.category(), Category::Pseudo | Category::Unknown) {
        return Err(Error::new(
            code::INVALID_TABLE_DEFINITION,
            format!("column \"{name}\" has pseudo-type {ty}"),
        ));
    }
    Ok(())
}

pub fn check_column_is_new(table: &Table, name: &str) -> Result<()> {
    // A dump with such a column could not be loaded into PostgreSQL.
    if catalog::SYSTEM_COLUMNS.contains(&name) {
        let message = format!("column name \"{name}\" conflicts with a system column name");
        return Err(Error::new(code::DUPLICATE_COLUMN, message));
    }
    let message = || format!("column \"{name}\" of relation \"{}\" already exists", table.name);
    if table.place_of(name).is_ok() { Err(Error::new(code::DUPLICATE_COLUMN, message())) } else { Ok(()) }
}

pub fn push_column(table: &mut Table, column: Column) -> Result<usize> {
    check_column_is_new(table, &column.name)?;
    if table.columns.len() >= MOST_COLUMNS {
        return Err(Error::new(
            code::TOO_MANY_COLUMNS,
            format!("tables can have at most {MOST_COLUMNS} columns"),
        ));
    }
    table.columns.push(column);
    Ok(table.columns.len() - 1)
}

pub async fn create_materialized_view(
    context: &Context,
    transaction: &Transaction,
    create: &ast::CreateTableAsStmt,
) -> Outcome<Completion> {
    let completion = Editor::new(context, transaction).create_materialized_view(create).await?;
    context.audit_change("CREATE MATERIALIZED VIEW", || Syntax::CreateTableAsStmt(Box::new(create.clone())));
    Ok(completion)
}

pub async fn create_table_as(
    context: &Context,
    transaction: &Transaction,
    create: &ast::CreateTableAsStmt,
    query: &Program,
    parameters: &[Value],
) -> Outcome<Completion> {
    let into = required(&create.into)?;
    refuse([
        (query.writes, "CREATE TABLE AS a query that writes or locks"),
        (!into.table_space_name.is_empty(), "a tablespace"),
        (!["", "heap"].contains(&&*into.access_method), "an access method for a table"),
    ])?;
    context.check_writable("CREATE TABLE AS")?;
    let without_rows = Completion { tag: "CREATE TABLE AS", rows: None };
    let mut editor = Editor::new(context, transaction);
    let Some(mut table) = editor.new_table(required(&into.rel)?, &into.options, create.if_not_exists)? else {
        return Ok(without_rows);
    };
    editor.note_on_commit(&table, into.on_commit())?;
    let mut names = strings(&into.col_names)?.into_iter();
    for column in query.columns.as_deref().unwrap_or_default() {
        column.require_collation()?;
        let column = Column { name: names.next().unwrap_or(&column.name).into(), ..column.to_column() };
        editor.check_storable(&column)?;
        let place = push_column(&mut table, column)?;
        editor.copy_domain_checks(&mut table, place)?;
    }
    if names.next().is_some() {
        return Err(syntax_error("too many column names were specified").into());
    }
    editor.key_by_row_id(&mut table);
    editor.tasks.clear();
    let oid = table.oid;
    editor.catalog.put(table);
    editor.publish().await?;
    context.audit_change("CREATE TABLE AS", || Syntax::CreateTableAsStmt(Box::new(create.clone())));
    if into.skip_data {
        return Ok(without_rows);
    }
    let layout = task::layout_of(context, oid)?;
    let rows = task::copy_rows(context, transaction, query, parameters, layout, None).await?;
    executor::change_list::note_load(context, transaction, oid, rows, None);
    Ok(Completion { tag: "SELECT", rows: Some(rows) })
}

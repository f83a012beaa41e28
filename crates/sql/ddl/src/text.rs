//! What a change of schema does to stored SQL.
//!
//! A statement writes drafts, which are resolved when it publishes them. From then on they go by oids and places, and
//! are never edited. Only what a body in quotes says is still found by name.
//!
//! Invariant: no change leaves an index whose entries would now be computed differently. Nor does it leave stored SQL
//! that cannot be bound, unless a body names something that is missing. That fails each write which would compute it.
//! Other sessions' temporary objects are [left to those sessions](context::stale).

use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{Catalog, Conditions, Holder, Index, Object, Oid, Sql, Table};
use context::stale::{are_alike, is_redefined, layout_as_defined, may_vary};
use executor::catalog_change::author_settings;
use executor::{checks_of_copies, is_carried, successor_values};
use introspection::CatalogView;
use parser::{Syntax, ast, expression_text, parse_expression, refuse};
use planner::bind::{Binder, Resolver, Subject};
use planner::expression::Expr;
use planner::plan::IndexLayout;
use types::{Error, Result, Type};

use super::task::given_up;
use super::{Editor, Task};

pub(super) fn draft(expression: &ast::Node) -> Result<Sql> {
    let (expression, asked_rules) = planner::bind::unmarked_expression(expression);
    Ok(Sql { asked_rules, ..Sql::draft(&expression_text(expression)?) })
}

impl Editor<'_> {
    pub(super) fn resolver(&self) -> Result<Resolver<'_>> {
        let path = self.context.search_path();
        let schemas = path.iter().filter_map(|schema| self.catalog.schema_oid(schema).ok());
        Ok(self.binder().resolver(
            Conditions {
                search_path: schemas.filter(|&schema| !self.catalog.is_temporary(schema)).collect(),
                settings: Some(author_settings(self.context)?),
            },
            catalog::Rules::NEWEST,
        ))
    }

    /// Makes drafts again of the expressions that concern a column whose type is about to change. As in PostgreSQL,
    /// their literals keep their types, and their functions and operators are chosen anew.
    pub(super) fn redraft_around(&self, table: &mut Table, place: usize, ty: Type) -> Result<()> {
        // The statement may have retyped another column. If the two only fit together, their expression stays a draft.
        if table.sql().any(|(_, sql)| sql.is_redraft) {
            _ = self.resolver()?.table(table);
        }
        let (old, binder, mut readers) = (table.clone(), self.binder(), Vec::new());
        for (number, ((holder, known), sql)) in old.sql().zip(table.sql_mut()).enumerate() {
            readers.extend((known.names_column(place) || known.is_redraft).then_some(number));
            let subject =
                if let Holder::Trigger(_) = holder { Subject::Trigger(&old) } else { Subject::Table(&old) };
            // An identity's default is what tells its sequence, and fits any of its types.
            if holder == Holder::Default(place) && !old.columns[place].is_identity()
                || known.names_column(place)
            {
                let mut text = binder.print_with_types(known, subject, place, ty);
                if ty == Type::CITEXT && text.contains(" SIMILAR TO ") {
                    text = without_similar_to(&text)?;
                }
                *sql = Sql::redraft(&text);
            }
        }
        let was = old.columns[place].ty;
        if was != ty
            && !matches!((was, ty), (Type::TEXT | Type::VARCHAR, Type::TEXT | Type::VARCHAR | Type::CITEXT))
        {
            self.spell_out_casts(table, &readers)?;
            if [was, ty].contains(&Type::BPCHAR) {
                self.fix_types_of_lists(table, &readers)?;
            }
        }
        // A default that is a bare string was read as the old type, and is cast from that.
        if let Some(sql) = &mut table.columns[place].default
            && let Some(Syntax::AConst(ast::AConst { val: Some(ast::a_const::Val::Sval(_)), .. })) =
                parse_expression(&sql.text)?.node
        {
            let old_type = CatalogView::of(self.context).name_for_cast(old.columns[place].ty);
            *sql = Sql::draft(&format!("{}::{old_type}", sql.text));
        }
        // Its rows may rest on the older rules, and need not be looked at.
        let misread = context::misread::Misread { context: self.context, catalog: &self.catalog };
        let object = Object::from(old.clone());
        for ((holder, known), sql) in old.sql().zip(table.sql_mut()) {
            if sql.is_draft() && (known.is_draft() || misread.part(&object, holder, known)) {
                sql.asked_rules = known.rules();
            }
        }
        Ok(())
    }

    /// Has indexes that are about to be filled mean what their text does to this session. They may be
    /// [unsteady](IndexLayout::is_unsteady), or be read by older rules.
    pub(super) fn read_afresh(&mut self, old: &Rc<Table>, indexes: &[Oid]) -> Result<()> {
        let (binder, mut table) = (self.binder(), Table::clone(old));
        let layout = binder.layout(old)?;
        let is_meant = |holder: Holder| {
            let mut unsteady = old.indexes.iter().zip(&layout.indexes).filter(|it| it.1.is_unsteady);
            unsteady.any(|(index, _)| holder == Holder::Index(index.oid) && indexes.contains(&index.oid))
        };
        for ((_, known), sql) in old.sql().zip(table.sql_mut()).filter(|((holder, _), _)| is_meant(*holder)) {
            *sql = Sql::redraft(&binder.print(known, Subject::Table(old)));
        }
        table
            .indexes
            .iter_mut()
            .filter(|it| indexes.contains(&it.oid))
            .for_each(|it| it.read_by(catalog::Rules::NEWEST));
        self.catalog.put(table);
        Ok(())
    }

    /// Resolves the statement's drafts, and keeps this module's invariant.
    pub(super) fn settle_sql(&mut self, before: &Catalog) -> Result<()> {
        let has_draft = |object: &&Object| object.sql().iter().any(|(_, sql)| sql.is_draft());
        for mut object in self.catalog.objects().filter(has_draft).cloned().collect::<Vec<_>>() {
            self.resolver()?.object(&mut object)?;
            self.catalog.put(object);
        }
        for oid in affected(before, &self.catalog) {
            let Some(object) = self.catalog.get(oid).cloned() else { continue };
            // Anybody could otherwise keep an owner from changing what is hers.
            let schema = object.identity().1;
            if self.catalog.is_temporary(schema) && self.catalog.temporary_schema != Some(schema) {
                continue;
            }
            self.check_sound(before, &object)?;
            if let (Some(Object::Table(old)), Object::Table(new)) = (before.get(oid), &object) {
                self.refill_changed_indexes(before, old, new)?;
            }
        }
        self.tasks.iter().try_for_each(|task| self.require_homes_for(task, before))
    }

    /// Whoever has an expression computed over a table's rows needs USAGE on the schemas that it reaches, as a writer does.
    pub(super) fn require_homes_for(&self, task: &Task, before: &Catalog) -> Result<()> {
        let Some(Object::Table(table)) = self.catalog.get(task.table()) else { return Ok(()) };
        let (table, computed) = match task {
            Task::Fill { index, .. } => (table, vec![Holder::Index(*index)]),
            Task::Validate { constraint, .. } => (table, vec![Holder::Check(*constraint)]),
            Task::Rewrite { old, values } => {
                (table, self.computed_by_rewrite(before, &old.table, table, values)?)
            }
            Task::Mirror { .. } => {
                let successor = table.successor.as_ref().ok_or_else(given_up)?;
                let values = successor_values(&self.binder(), table, successor)?;
                (&successor.table, self.computed_by_rewrite(before, table, &successor.table, &values)?)
            }
            Task::NotNull { .. } | Task::Release { .. } => return Ok(()),
        };
        let object = Object::Table(table.clone());
        for (holder, sql) in governor::paced(table.sql()) {
            if sql.routines().next().is_some() && computed.contains(&holder) {
                for home in self.binder().homes_bound_with(&object, holder) {
                    self.require(catalog::Privileges::USAGE, home)?;
                }
            }
        }
        Ok(())
    }

    /// The expressions that a rewrite computes. A change of the primary key alone only gives an index the keys that it
    /// had, which tells nobody anything. So that index does not count, and PostgreSQL would leave it alone.
    fn computed_by_rewrite(
        &self,
        before: &Catalog,
        old: &Rc<Table>,
        new: &Rc<Table>,
        values: &[Expr],
    ) -> Result<Vec<Holder>> {
        let (was, is) = (Binder::new(self.context, before).layout(old)?, self.binder().layout(new)?);
        let keeps_rows = new.visible().all(|(place, _)| is_carried(old, new, values, place));
        let keeps_keys = |(index, layout): &(&Index, &IndexLayout)| {
            let mut known = old
                .indexes
                .iter()
                .zip(&was.indexes)
                .filter(|(known, _)| known.oid == index.oid && known.ready);
            keeps_rows
                && !layout.is_unsteady
                && known.any(|(_, known)| are_alike(known, layout, &|_, _| false))
        };
        let indexes = new
            .indexes
            .iter()
            .zip(&is.indexes)
            .filter(|it| !keeps_keys(it))
            .map(|it| Holder::Index(it.0.oid));
        let checks = checks_of_copies(old, &is, values).into_iter().map(Holder::Check);
        Ok(indexes.chain(checks).chain((old.columns.len()..new.columns.len()).map(Holder::Default)).collect())
    }

    fn check_sound(&self, before: &Catalog, object: &Object) -> Result<()> {
        let has = |catalog: &Catalog, oid: Oid| {
            catalog.exists(oid)
                || catalog.tables().flat_map(|table| &table.indexes).any(|index| index.oid == oid)
        };
        let dangles =
            object.named_in_sql().into_iter().any(|oid| !has(&self.catalog, oid) && has(before, oid));
        refuse([(dangles, "dropping what a default, constraint, index or view names")])?;
        self.require_new_homes(before, object)?;
        let mut faults = self.binder().faults(object);
        if let Object::Table(table) = object {
            faults.retain(|(holder, why)| !self.is_inherited_fault(before, table, *holder, why));
        }
        let old = before.get(object.oid()).filter(|_| !faults.is_empty());
        let known = old.map(|old| Binder::new(self.context, before).faults(old)).unwrap_or_default();
        match faults.into_iter().find(|(holder, _)| known.iter().all(|known| known.0 != *holder)) {
            None => Ok(()),
            Some((holder, why)) if object.sql().iter().all(|(own, _)| *own != holder) => Err(why),
            Some((_, why)) => {
                let error = Error::unsupported(format_args!("a change that breaks {}", object.description()));
                Err(error.with_detail(&why.message))
            }
        }
    }

    /// Whether a partition's index only shares the reason why the one that it copies could no longer be created.
    fn is_inherited_fault(&self, before: &Catalog, table: &Table, holder: Holder, why: &Error) -> bool {
        let (Holder::Index(own), Some(&parent)) = (holder, table.ancestors.first()) else { return false };
        let Some(holder) = table.inherited.get(&own).copied().map(Holder::Index) else { return false };
        let known = before.get(parent).map(|old| Binder::new(self.context, before).faults(old));
        known.iter().flatten().any(|it| it.0 == holder && it.1.message == why.message)
            || matches!(self.catalog.get(parent), Some(Object::Table(it)) if self.is_inherited_fault(before, it, holder, why))
    }

    /// Whoever leads a table's expression to another function, as by replacing one, needs USAGE on its schema.
    /// Filling an index or rewriting the table would otherwise call it with nobody asked.
    fn require_new_homes(&self, before: &Catalog, object: &Object) -> Result<()> {
        let Some(old @ Object::Table(_)) = before.get(object.oid()) else { return Ok(()) };
        for (holder, _) in object.sql().into_iter().filter(|(_, sql)| sql.routines().next().is_some()) {
            let mut homes = self.binder().homes_bound_with(object, holder);
            // A new body may call anything in a schema that the old one was allowed to name.
            let has_new_body = |&oid: &Oid| {
                let [was, is] =
                    [before, &self.catalog].map(|it| it.routine(oid).map(|it| (&it.body, &it.standard_body)));
                was != is
            };
            if !homes.is_empty()
                && old.sql().iter().any(|(own, _)| *own == holder)
                && !self.binder().objects_bound_with(object, holder).iter().any(has_new_body)
            {
                let known = Binder::new(self.context, before).homes_bound_with(old, holder);
                homes.retain(|home| !known.contains(home));
            }
            homes.into_iter().try_for_each(|home| self.require(catalog::Privileges::USAGE, home))?;
        }
        Ok(())
    }

    fn refill_changed_indexes(&mut self, before: &Catalog, old: &Rc<Table>, new: &Rc<Table>) -> Result<()> {
        if new.indexes.iter().all(|index| index.sql().next().is_none()) {
            return Ok(());
        }
        let was = layout_as_defined(self.context, before, old)?;
        let is = layout_as_defined(self.context, &self.catalog, new)?;
        let is_redefined = |ty, lists_labels| is_redefined([before, &self.catalog], ty, lists_labels);
        let has_changed = |(index, layout): &(&Index, &IndexLayout)| {
            let kept = old.indexes.iter().position(|known| known.storage == index.storage);
            kept.is_some_and(|place| {
                let known = &was.indexes[place];
                (may_vary(index) || known.is_unsteady) && !are_alike(known, layout, &is_redefined)
            })
        };
        let changed: Vec<_> =
            new.indexes.iter().zip(&is.indexes).filter(has_changed).map(|it| it.0.oid).collect();
        // Whether a body fails, or gives two rows one key, tells its author whatever she has it ask of them.
        let has_new_code = || self.catalog.routines().any(|it| before.routine(it.oid) != Some(it));
        if !changed.is_empty() && !self.may_see_rows_of(new.oid) && has_new_code() {
            let error = catalog::denied(format!("permission denied for table {}", new.name));
            return Err(error
                .with_detail("An index of that table calls the function, and would be computed again for all its rows.")
                .with_hint("Have the change made by a role that may read the table."));
        }
        self.refill(new.oid, &changed)
    }

    /// Gives these indexes new storage, and has their entries computed again.
    pub(super) fn refill(&mut self, table: Oid, indexes: &[Oid]) -> Result<()> {
        let mut table = Table::clone(self.catalog.table(table));
        let is_wanted = |index: &&mut Index| indexes.contains(&index.oid);
        let tasks_before = self.tasks.len();
        for index in table.indexes.iter_mut().filter(is_wanted) {
            refuse([(!index.ready, "changing the meaning of an index that is being built")])?;
            index.storage = self.catalog.allocate_oid();
            index.encoding = index.best_encoding(self.catalog.table(table.oid));
            self.tasks.push(Task::Fill { table: table.oid, index: index.oid, replaces: None });
        }
        if self.tasks.len() > tasks_before {
            self.catalog.put(table);
        }
        Ok(())
    }
}

/// Writes each as the operator that it stands for. Only that can be stored with its extension's schema.
fn without_similar_to(text: &str) -> Result<String> {
    let mut expression = parse_expression(text)?;
    if let Some(syntax) = &mut expression.node {
        parser::walk(syntax, &mut |part| match part {
            Syntax::AExpr(test) if test.kind() == ast::AExprKind::AexprSimilar => {
                test.set_kind(ast::AExprKind::AexprOp)
            }
            _ => {}
        });
    }
    parser::expression_text(&expression)
}

/// The objects that have changed, and those whose SQL may be bound differently for that.
fn affected(before: &Catalog, after: &Catalog) -> BTreeSet<Oid> {
    let objects = before.objects().chain(after.objects()).filter(|object| !object.is_shared());
    let mut found: BTreeSet<_> =
        objects.map(Object::oid).filter(|&oid| before.get(oid) != after.get(oid)).collect();
    if found.is_empty() {
        return found;
    }
    let routine_names: BTreeSet<_> =
        found.iter().filter_map(|&oid| Some(&after.routine(oid)?.name)).collect();
    let mut users = Vec::new();
    for object in after.objects() {
        let mut foundations = object.named_in_sql();
        if let Object::Routine(routine) = object {
            foundations.extend(routine.foundations());
        }
        // The body of a function may name anything, and any new function may be a rival to it.
        let has_bodies = |holder: Holder| match (object, holder) {
            (Object::Table(table), Holder::Default(place)) => {
                table.columns[place].generated == catalog::Generated::Stored
            }
            (_, holder) => {
                !matches!(holder, Holder::Query | Holder::Body | Holder::Policy(_) | Holder::Default(_))
            }
        };
        let is_rivalled = |oid: Oid| after.routine(oid).is_some_and(|it| routine_names.contains(&it.name));
        if object
            .sql()
            .iter()
            .any(|(holder, sql)| sql.routines().any(|it| has_bodies(*holder) || is_rivalled(it)))
        {
            found.insert(object.oid());
        }
        users.extend(foundations.into_iter().map(|foundation| (foundation, object.oid())));
    }
    while let Some(&(_, user)) =
        governor::paced(&users).find(|(it, user)| found.contains(it) && !found.contains(user))
    {
        found.insert(user);
    }
    found
}

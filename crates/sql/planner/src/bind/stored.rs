//! Binds the expressions that the catalog keeps.

use std::rc::Rc;

use catalog::{
    Column, ColumnState, Event, Generated, Holder, Index, IndexKind, KeySource, Object, Oid, Sql, Table,
    Timing,
};
use parser::{ast, malformed, refuse};
use protocol::TableId;
use types::{Category, Error, Result, Type, Volatility, code};

use super::scope::{Home, Relation};
use super::typing::check_comparable;
use super::{Binder, Output};
use crate::plan::expression::{Effect, Expr, Op, SizeOf};
use crate::plan::{IndexLayout, Layout, Pinned, PinnedSettings, Printing};

impl Binder<'_> {
    pub(super) fn for_stored(&self) -> Self {
        Binder {
            search_path: self.search_path.clone(),
            callees: self.callees.clone(),
            named_objects: self.named_objects.clone(),
            homes: self.homes.clone(),
            has_hidden_routine: self.has_hidden_routine.clone(),
            role: self.role.map(|_| self.context.role()),
            resolving: self.resolving.clone(),
            is_checking: self.is_checking,
            stored_depth: self.stored_depth + 1,
            ..Binder::new(self.context, self.catalog)
        }
    }

    /// The parts of an object that cannot be bound, or that a dump could not restore, each with the reason.
    pub fn faults(&self, object: &Object) -> Vec<(Holder, Error)> {
        let mut holders: Vec<_> = object.sql().into_iter().map(|(holder, _)| holder).collect();
        holders.dedup();
        if let Object::Table(table) = object {
            let plain = table.indexes.iter().filter(|index| index.sql().next().is_none());
            holders.extend(plain.map(|index| Holder::Index(index.oid)));
        }
        let binder = Binder { is_checking: true, stored_depth: 0, ..self.for_stored().unrestricted() };
        holders
            .into_iter()
            .filter_map(|holder| Some((holder, binder.bind_part(object, holder).err()?)))
            .collect()
    }

    /// The routines, types and relations that a part of an object names, also in the bodies that are bound with it.
    pub fn objects_bound_with(&self, object: &Object, holder: Holder) -> Vec<Oid> {
        let binder = Binder { is_checking: true, ..Binder::new(self.context, self.catalog).unrestricted() };
        _ = binder.bind_part(object, holder);
        binder.callees.take().iter().map(|routine| routine.oid).chain(binder.named_objects.take()).collect()
    }

    /// The schemas of the functions that are named by the bodies that are bound with a part of an object.
    pub fn homes_bound_with(&self, object: &Object, holder: Holder) -> Vec<Oid> {
        let binder = Binder { is_checking: true, ..Binder::new(self.context, self.catalog).unrestricted() };
        _ = binder.bind_part(object, holder);
        binder.homes.take()
    }

    pub(super) fn bind_part(&self, object: &Object, holder: Holder) -> Result<()> {
        self.expressions_of(object, holder).map(drop)
    }

    /// Binds a part of an object, and returns its expressions. A view's query is not among those.
    pub(super) fn expressions_of(&self, object: &Object, holder: Holder) -> Result<Vec<Expr>> {
        let one = |value: Expr| vec![value];
        // The rights that a default or a view needs are asked for whenever it is used.
        let unrestricted = || Binder { stored_depth: 0, ..self.for_stored().unrestricted() };
        match (object, holder) {
            (Object::Table(table), Holder::Default(place))
                if table.columns[place].generated == Generated::Stored =>
            {
                let value = self.over_table(table).generation(table, &table.columns[place])?;
                // Every update computes the column again, perhaps in another time zone.
                let varies = !self.is_lenient() && value.volatility() != Volatility::Immutable;
                refuse([(varies, "a generated column whose conversion to its type depends on the session")])?;
                Ok(one(value))
            }
            (Object::Table(table), Holder::Default(place)) => {
                unrestricted().default_value(table, &table.columns[place]).map(one)
            }
            (Object::Table(table), Holder::Check(oid)) => {
                let check = table.checks.iter().find(|check| check.oid == oid).ok_or_else(malformed)?;
                self.over_table(table).check_of(table, check).map(one)
            }
            (Object::Table(table), Holder::Index(oid)) => {
                let index = table.indexes.iter().find(|index| index.oid == oid).ok_or_else(malformed)?;
                self.over_table(table).index_layout(table, index).map(|it| [it.keys, it.predicate].concat())
            }
            (Object::Table(table), Holder::Trigger(oid)) => {
                let trigger =
                    table.triggers.iter().find(|trigger| trigger.oid == oid).ok_or_else(malformed)?;
                self.trigger_condition(table, trigger).map(Vec::from_iter)
            }
            (Object::Table(table), Holder::Policy(oid)) => {
                let mut binder = unrestricted();
                binder.column_slots(table, &table.name);
                let texts =
                    table.row_security.policies.iter().filter(|it| it.oid == oid).flat_map(|it| it.sql());
                let test = |sql| {
                    binder.policy_expression(super::policy::Secured { table, first: 0, role: None }, sql)
                };
                let tests = texts.map(test).collect::<Result<_>>()?;
                refuse([(!binder.parameters.is_empty(), "a parameter in a policy")]).map(|()| tests)
            }
            (Object::Table(table), Holder::PartitionKey) => {
                Ok(self.router(table)?.map(|it| it.keys.clone()).unwrap_or_default())
            }
            (Object::Table(table), Holder::Query) => {
                self.expressions_of(&table.as_view().ok_or_else(malformed)?.into(), holder)
            }
            (Object::View(view), _) => {
                let outputs = unrestricted().view(view)?.outputs;
                let is_alike = outputs.iter().map(|it| it.value.ty).eq(view.columns.iter().map(|it| it.ty));
                refuse([(!is_alike && !self.is_lenient(), "changing the columns that a view shows")])?;
                Ok(Vec::new())
            }
            (Object::Type(ty), _) if let Some(domain) = ty.domain() => {
                let table = super::domain::as_table(ty, domain);
                match domain.checks.iter().find(|check| holder == Holder::Check(check.oid)) {
                    Some(check) => self.over_table(&table).check(&check.expression).map(one),
                    None => unrestricted().default_value(&table, &domain.base).map(one),
                }
            }
            (Object::Routine(routine), Holder::Default(place)) => {
                unrestricted().default_argument(&routine.parameters[place]).map(one)
            }
            (Object::Routine(routine), Holder::Body) => {
                unrestricted().bind_body(routine).map(|()| Vec::new())
            }
            _ => Err(malformed()),
        }
    }

    /// As a rule it is the same for every session and role, which share it.
    pub fn layout(&self, table: &Rc<Table>) -> Result<Rc<Layout>> {
        if let Some(layout) =
            self.catalog.derived::<Layout>(table.oid).filter(|known| Rc::ptr_eq(&known.table, table))
        {
            return Ok(layout);
        }
        let (mut binder, mut is_sound) =
            (Binder::new(self.context, self.catalog).unrestricted().over_table(table), true);
        let (layout, bytes) = governor::measured(|| binder.lay_out(table, &mut is_sound));
        let mut layout = layout?;
        let mut is_shared =
            self.catalog.make_room_for_derived(bytes, Object::Table(table.clone()).weight_bytes());
        for (index, bound) in table.indexes.iter().zip(&mut layout.indexes) {
            let has_literal = bound.settings.is_none() && self.has_unsteady_literal(table, index);
            if !has_literal && !bound.is_unsteady {
                continue;
            }
            if let Some(settings) = index.first_writer().map(PinnedSettings::of).transpose()? {
                *bound = IndexLayout {
                    settings: Some(settings.clone()),
                    ..self.index_under(&settings, table, index)?
                };
            } else if has_literal {
                is_shared = false;
            }
            (bound.reads_times, bound.is_unsteady) = (true, true);
        }
        for (index, bound) in table.indexes.iter().zip(&mut layout.indexes) {
            if self.catalog.stale_storage.contains(&index.storage) || self.may_predate_built_in(table, index)
            {
                put_out_of_use(index, bound);
            }
        }
        let layout = Rc::new(layout);
        // What failed may have been this statement, by running out of time or memory.
        if is_sound && is_shared {
            self.catalog.keep_derived(table.oid, layout.clone());
        }
        Ok(layout)
    }

    /// Whether format 7 may have computed an index's entries with a user's function that a built-in one now hides.
    fn may_predate_built_in(&self, table: &Table, index: &Index) -> bool {
        let is_of_format_7 = (index.method, index.encoding)
            == (catalog::IndexMethod::Btree, catalog::IndexEncoding::AscendingKeys);
        is_of_format_7 && index.sql().any(|sql| sql.routines().next().is_some()) && {
            let mut binder = Binder::new(self.context, self.catalog).unrestricted().over_table(table);
            binder.index_layout(table, index).is_ok() && binder.has_hidden_routine.get()
        }
    }

    /// Whether sessions would bind an index differently, as they may if a literal in it was stored as text alone.
    fn has_unsteady_literal(&self, table: &Table, index: &Index) -> bool {
        if index.sql().next().is_none() || index.sql().any(Sql::is_draft) {
            return false;
        }
        let [first, others @ ..] = PinnedSettings::far_apart().map(|settings| {
            self.index_under(&settings, table, index).ok().map(|layout| (layout.keys, layout.predicate))
        });
        others.iter().any(|other| *other != first)
    }

    /// An index as a session with these settings would bind it.
    fn index_under(&self, settings: &PinnedSettings, table: &Table, index: &Index) -> Result<IndexLayout> {
        let context = Pinned { session: self.context, settings, catalog: Some(self.catalog) };
        Binder::new(&context, self.catalog).unrestricted().over_table(table).index_layout(table, index)
    }

    pub(super) fn for_expression_of(&self, table: &Table) -> Self {
        let own_row_type = Some(Type::composite(table.oid));
        Binder { row_width: Some(table.columns.len()), own_row_type, ..self.for_stored() }
    }

    /// A binder that sees only the columns of `table`, each in the slot of its place.
    pub fn over_table(&self, table: &Table) -> Self {
        let mut binder = self.for_expression_of(table);
        let columns = binder.column_slots(table, &table.name);
        binder.levels.push(Default::default());
        binder.level().relations.push(Relation {
            name: table.name.as_str().into(),
            columns,
            home: Some(Home::unwritten(self.catalog.schema_name(table.schema))),
            ..Relation::default()
        });
        binder
    }

    fn lay_out(&mut self, table: &Rc<Table>, is_sound: &mut bool) -> Result<Layout> {
        let mut broken = |error: Error, sql: &Sql, ty: Type| {
            *is_sound = false;
            let named = table.visible().filter(|(place, _)| sql.names_row() || sql.names_column(*place));
            let columns = named.map(|(place, column)| Expr::slot(place, column.ty)).collect();
            if sql.is_draft() { Err(error) } else { Ok(Expr::new(Op::Broken(error), columns, ty)) }
        };
        let (callees, mut routines) = (self.callees.clone(), Vec::new());
        let (named_homes, mut homes) = (self.homes.clone(), Vec::new());
        let mut note_calls = |holder| {
            routines.extend(callees.take().iter().map(|it| (holder, it.oid)));
            homes.extend(named_homes.take().into_iter().map(|home| (holder, home)));
        };
        let mut indexes = Vec::new();
        for index in &table.indexes {
            indexes.push(self.index_layout(table, index).or_else(|error| {
                let predicate = index.sql().map(|sql| broken(error.clone(), sql, Type::BOOL));
                let predicate = predicate.collect::<Result<Vec<_>>>()?;
                let key = |key: &catalog::IndexKey| match key.source {
                    KeySource::Column(place) => Expr::slot(place, table.columns[place].ty),
                    KeySource::Expression(_) => predicate[0].clone(),
                };
                let (storage, keys) = (TableId(index.storage), index.keys.iter().map(key).collect());
                let is_computed = !predicate.is_empty();
                let layout = IndexLayout {
                    unmarks_queries: index.encoding == catalog::IndexEncoding::UnmarkedQueries,
                    storage,
                    keys,
                    collations: Vec::new(),
                    terms: Vec::new(),
                    clashes: Vec::new(),
                    orders: Vec::new(),
                    spread: index.spread(),
                    predicate,
                    settings: None,
                    reads_times: false,
                    is_unsteady: false,
                    reads_clock: false,
                    prints: Printing::Plainly,
                };
                is_computed.then_some(layout).ok_or(error)
            })?);
            note_calls(Holder::Index(index.oid));
        }
        let check = |check @ catalog::Check { oid, expression, .. }: &catalog::Check| {
            let test = self.check_of(table, check).or_else(|error| broken(error, expression, Type::BOOL));
            test.inspect(|_| note_calls(Holder::Check(*oid)))
        };
        let checks = table.checks.iter().map(check).collect::<Result<_>>()?;
        let mut generated = Vec::new();
        for (place, column) in table.visible().filter(|(_, column)| column.generated == Generated::Stored) {
            let sql = column.default.as_ref().ok_or_else(malformed)?;
            generated.push((
                place,
                self.generation(table, column).or_else(|error| broken(error, sql, column.ty))?,
            ));
            note_calls(Holder::Default(place));
        }
        let conditions = table.triggers.iter().map(|trigger| {
            let Some(sql) = &trigger.condition else { return Ok(None) };
            let condition = self.trigger_condition(table, trigger);
            note_calls(Holder::Trigger(trigger.oid));
            condition.or_else(|error| broken(error, sql, Type::BOOL).map(Some))
        });
        let trigger_conditions = conditions.collect::<Result<_>>()?;
        let key = table.indexes[0].columns().expect("a primary key is made of columns");
        let is_referenced = self.catalog.references_to(table.oid).next().is_some();
        let types = table.columns.iter().flat_map(Column::user_types);
        let definitions = [table.oid].into_iter().chain(types).map(TableId).collect();
        Ok(Layout {
            table: table.clone(),
            indexes,
            checks,
            generated,
            trigger_conditions,
            key,
            router: self.router(table)?,
            family: None,
            lineage: self.lineage(table)?,
            is_referenced,
            definitions,
            routines,
            homes,
        })
    }

    fn index_layout(&mut self, table: &Table, index: &Index) -> Result<IndexLayout> {
        let key = |key: &catalog::IndexKey| {
            let value = match &key.source {
                KeySource::Column(place) => Expr::slot(*place, table.columns[*place].ty),
                KeySource::Expression(sql) => self.immutable("index expression", sql)?,
            };
            refuse([(value.ty.element_or_self().is_record(), "an index on a composite type")])?;
            check_comparable(value.ty)?;
            let collation = match key.collation {
                // The operator classes for patterns order by bytes.
                _ if key.operator_class.as_ref().is_some_and(|it| it.ends_with("_pattern_ops")) => None,
                // So it serves equality, but no order other than that of the bytes.
                _ if super::collation::is_jsonb(value.ty) => None,
                Some(collation) => collation.if_it_orders(),
                None => self.ordering_of(std::slice::from_ref(&value))?,
            };
            Ok((value.uncollated(), collation))
        };
        let (keys, mut collations): (Vec<_>, Vec<_>) = index.keys.iter().map(key).collect::<Result<_>>()?;
        if collations.iter().all(Option::is_none) {
            collations = Vec::new();
        }
        let mut predicate = Vec::new();
        if let Some(sql) = &index.predicate {
            let condition = self.immutable("index predicate", sql)?;
            predicate = self.coerce_argument(condition, Type::BOOL, "WHERE")?.into_conjuncts();
        }
        if !index.has_entries() {
            predicate.insert(0, Expr::constant(false, Type::BOOL));
        }
        let settings = index.sql().find_map(|sql| sql.conditions()?.settings.as_ref());
        let settings = settings.map(PinnedSettings::of).transpose()?;
        let reads_times = keys.iter().chain(&predicate).any(|part| self.reads_times(part));
        if let Some(settings) = settings.as_ref().filter(|_| self.is_checking) {
            let pinned = Pinned { session: self.context, settings, catalog: Some(self.catalog) };
            let asks = keys.iter().chain(&predicate).any(|part| asks_about_session(part, &pinned));
            refuse([(asks, "an index whose function asks about the session")])?;
        }
        let reads_clock = settings
            .as_ref()
            .is_some_and(|it| keys.iter().chain(&predicate).any(|part| self.reads_clock(part, it)));
        refuse([(
            reads_clock && self.is_checking && !self.is_lenient() && index.kind != catalog::IndexKind::Plain,
            "a unique index or an exclusion constraint whose function asks for the time",
        )])?;
        let inverted =
            keys.iter().zip(&index.keys).filter(|_| index.encoding == catalog::IndexEncoding::Inverted);
        let mut orders = Vec::from_iter((0..keys.len()).map(|place| index.stored_order(place)));
        if orders.iter().all(|order| *order == Default::default()) {
            orders = Vec::new();
        }
        let mut clashes = Vec::new();
        let operators = index.exclusion.iter().flat_map(|it| &it.operators);
        for (operator, key) in operators.zip(&keys).filter(|it| it.0 != "=") {
            let sides = [0, 1].map(|side| Expr::new(Op::Parameter(side), Vec::new(), key.ty));
            clashes.push(
                Binder { parameters: vec![key.ty; 2], ..self.for_stored() }
                    .operator(operator, sides.into())?,
            );
        }
        let prints = keys.iter().chain(&predicate).map(|part| self.printing(part)).max();
        Ok(IndexLayout {
            prints: prints.filter(|_| settings.is_some()).unwrap_or(Printing::Plainly),
            orders,
            clashes,
            spread: index.spread(),
            unmarks_queries: index.encoding == catalog::IndexEncoding::UnmarkedQueries,
            storage: TableId(index.storage),
            terms: inverted
                .map(|(value, key)| types::Terms::for_key(value.ty, key.operator_class.as_deref()))
                .collect(),
            keys,
            collations,
            predicate,
            is_unsteady: reads_times && settings.is_none(),
            settings,
            reads_times,
            reads_clock,
        })
    }

    /// Whether its value may depend on the time zone or the order of dates.
    fn reads_times(&self, expr: &Expr) -> bool {
        expr.any_within(&mut |part| {
            part.op.volatility() != Volatility::Immutable
                && part.arguments.iter().chain([part]).any(|it| self.has_moment(it.ty))
        })
    }

    fn printing(&self, expr: &Expr) -> Printing {
        let prints = |is_wanted: fn(Type) -> bool| {
            expr.any_within(&mut |part| {
                part.op.volatility() != Volatility::Immutable
                    && part.ty.category() != Category::DateTime
                    && part.arguments.iter().any(|it| self.may_hold(it, is_wanted))
            })
        };
        if prints(|ty| ty.is_object_name() || ty == Type::ACLITEM) {
            Printing::Names
        } else if prints(|ty| [Type::INTERVAL, Type::BYTEA].contains(&ty)) {
            Printing::ByStyle
        } else {
            Printing::Plainly
        }
    }

    /// Whether `value` may have a type that `is_wanted` in it. An anonymous record may hold all that it is made from.
    fn may_hold(&self, value: &Expr, is_wanted: fn(Type) -> bool) -> bool {
        let is_anonymous = value.ty.element_or_self() == Type::RECORD;
        self.catalog.type_holds(value.ty, is_wanted)
            || is_anonymous && value.any(&mut |part| self.catalog.type_holds(part.ty, is_wanted))
    }

    /// Whether its value may depend on when it is computed.
    fn reads_clock(&self, expr: &Expr, settings: &PinnedSettings) -> bool {
        expr.any(&mut |part| match &part.op {
            Op::Inline(inline) => self.reads_clock(&inline.body, settings),
            Op::Call(function) if function.name == "age" => part.arguments.len() == 1,
            op if op.volatility() == Volatility::Immutable || part.reads(|_| true) => false,
            _ => {
                let [now, later] = [settings, &settings.later()].map(|settings| {
                    part.compute(
                        &[],
                        &Pinned { session: self.context, settings, catalog: Some(self.catalog) },
                    )
                    .ok()
                });
                now != later
            }
        })
    }

    /// A publication's condition on the rows of `table`.
    pub fn publication_filter(&self, table: &Table, sql: &Sql) -> Result<Expr> {
        self.over_table(table).check(sql)
    }

    pub(super) fn check(&mut self, sql: &Sql) -> Result<Expr> {
        let condition = self.stored_expression("check constraint", sql)?;
        // Whoever copies the table's rows, as an import does, would go on under a search path of its author's choice.
        let sets = &mut |part: &Expr| matches!(&part.op, Op::Call(function) if function.name == "set_config");
        refuse([(condition.any(sets), "set_config in a check constraint")])?;
        self.coerce_argument(condition, Type::BOOL, "CHECK")
    }

    fn generation(&mut self, table: &Table, column: &Column) -> Result<Expr> {
        let value =
            self.immutable("generation expression", column.default.as_ref().ok_or_else(malformed)?)?;
        if value.reads(|slot| table.columns[slot].generated == Generated::Stored) {
            return Err(Error::new(code::INVALID_OBJECT_DEFINITION, "a generated column cannot use another"));
        }
        self.assign(value, column)
    }

    /// Fails unless the session may call what a table's expressions call for this kind of write. An update sets the
    /// `assigned` columns, and a trigger before it may set any.
    pub(super) fn require_routines_of(
        &self,
        layout: &Layout,
        event: Event,
        assigned: &[usize],
    ) -> Result<()> {
        let table = &layout.table;
        let fired = || table.triggers.iter().filter(|trigger| trigger.fires_on(event, assigned));
        let sets_all =
            event == Event::Insert || fired().any(|it| it.timing == Timing::Before && it.for_each_row);
        let is_set = |place: usize| sets_all || assigned.contains(&place);
        let is_computed = |holder: Holder| match holder {
            Holder::Trigger(oid) => fired().any(|trigger| trigger.oid == oid),
            _ if event == Event::Delete => false,
            Holder::Default(place) => is_set(place),
            Holder::Index(oid) if !sets_all => {
                let own = table.indexes.iter().zip(&layout.indexes).filter(|(index, _)| index.oid == oid);
                own.flat_map(|(_, index)| index.keys.iter().chain(&index.predicate))
                    .any(|part| part.reads(is_set))
            }
            // No value enters the domain of a column that stays as it is.
            Holder::Check(oid) if !sets_all && table.own_checks().all(|check| check.oid != oid) => {
                let mut checks = table.checks.iter().zip(&layout.checks);
                checks.any(|(check, test)| check.oid == oid && test.reads(is_set))
            }
            _ => true,
        };
        let needed = |all: &[(Holder, Oid)]| -> Vec<Oid> {
            all.iter().filter(|(holder, _)| is_computed(*holder)).map(|(_, oid)| *oid).collect()
        };
        self.require_routines(&needed(&layout.routines))?;
        self.require_homes(&needed(&layout.homes))
    }

    /// A body names its functions anew for each role that has it computed, which so needs USAGE on their schemas.
    pub(super) fn require_homes(&self, homes: &[Oid]) -> Result<()> {
        let require = |&home: &Oid| {
            self.context.require(self.catalog, self.context.role(), catalog::Privileges::USAGE, home)
        };
        homes.iter().filter(|_| self.role.is_some()).try_for_each(require)
    }

    pub(super) fn require_routines(&self, routines: &[Oid]) -> Result<()> {
        let require = |&routine: &Oid| {
            self.context.require_unnamed(self.catalog, catalog::Privileges::EXECUTE, routine)
        };
        routines.iter().filter(|_| self.role.is_some()).try_for_each(require)
    }

    /// As [`Self::row_expression`], for stored SQL.
    pub fn stored_expression(&mut self, clause: &'static str, sql: &Sql) -> Result<Expr> {
        let node = self.enter_expression(sql)?;
        self.conditions = self.conditions_of(sql);
        let known = self.homes.borrow().len();
        let value = self.row_expression(clause, &node)?;
        self.require_homes(&self.homes.borrow()[known..])?;
        Ok(value)
    }

    /// An expression that needs nothing but a row.
    pub fn row_expression(&mut self, clause: &'static str, node: &ast::Node) -> Result<Expr> {
        let mut value = self.scalar(clause, node).map_err(without_position)?;
        if self.was_accepted_before() {
            // In earlier releases these measured nothing, and so a check could call them.
            value.rewrite(&mut |part| match part.op {
                Op::Effect(Effect::QueueUsage) => *part = Expr::constant(0.0, part.ty),
                Op::Effect(Effect::Size(SizeOf::Tablespace)) => *part = Expr::null(part.ty),
                _ => {}
            });
        }
        if value.any(&mut |part| matches!(part.op, Op::Routine(_))) {
            let error = Error::unsupported(format_args!("this function of a user's in any {clause}"));
            return Err(error.with_hint(
"It must be IMMUTABLE, and have a single expression in SQL, or only IF, RETURN and handlers in PL/pgSQL."));
        }
        if value.waits() || !self.parameters.is_empty() {
            return Err(Error::unsupported(format_args!("a subquery, sequence or parameter in a {clause}")));
        }
        Ok(value)
    }

    pub(super) fn immutable(&mut self, clause: &'static str, sql: &Sql) -> Result<Expr> {
        let value = self.stored_expression(clause, sql)?;
        let is_new = self.is_newly_written();
        let is_rejected = &mut |part: &Expr| match &part.op {
            Op::Cast(cast) if is_new => cast.declared_volatility() != Volatility::Immutable,
            op => op.volatility() != Volatility::Immutable,
        };
        if value.any(is_rejected) {
            return Err(Error::new(
                code::INVALID_OBJECT_DEFINITION,
                format!("functions in {clause} must be marked IMMUTABLE"),
            ));
        } else if value.volatility() != Volatility::Immutable {
            let error = Error::unsupported(format_args!("a cast of bytea to text in any {clause}"));
            return Err(error.with_hint("Its result depends on bytea_output. Use encode."));
        }
        Ok(value)
    }

    /// What a column gets when an INSERT leaves it out. A generated column is computed later.
    pub fn default_value(&self, table: &Table, column: &Column) -> Result<Expr> {
        let sql = match (&column.default, column.state) {
            (_, ColumnState::RowId) if table.indexes[0].kind == IndexKind::RowId => {
                return Ok(Expr::new(Op::Effect(Effect::RowId), Vec::new(), column.ty));
            }
            (Some(sql), ColumnState::Visible) if column.generated != Generated::Stored => sql,
            (None, ColumnState::Visible)
                if let Some((ty, domain)) = self.catalog.domains(column.domain).next() =>
            {
                return self.default_value(&super::domain::as_table(ty, domain), &domain.base);
            }
            _ => return Ok(Expr::null(column.ty)),
        };
        let mut binder = self.for_stored();
        let node = binder.enter_expression(sql)?;
        let mut value =
            binder.within_level(|binder| binder.scalar("DEFAULT", &node)).map_err(without_position)?;
        if matches!(column.generated, Generated::IdentityAlways | Generated::IdentityByDefault)
            && value.op == Op::Effect(Effect::NextValue)
        {
            value.arguments.push(Expr::constant(table.oid, Type::OID));
        }
        refuse([(
            binder.subqueries > 0 || !binder.parameters.is_empty(),
            "a subquery or parameter in DEFAULT",
        )])?;
        binder.assign(value, column)
    }

    /// The arguments of EXECUTE, as a query.
    pub fn arguments(mut self, nodes: &[ast::Node], types: &[Type]) -> Result<crate::plan::Program> {
        let mut outputs = Vec::new();
        for (node, &ty) in nodes.iter().zip(types) {
            let value = self.within_level(|binder| binder.scalar("EXECUTE", node))?;
            outputs.push(Output {
                name: Default::default(),
                value: self.coerce_argument(value, ty, "EXECUTE")?,
            });
        }
        refuse([(!self.parameters.is_empty(), "a parameter in EXECUTE")])?;
        self.finish(super::Query { plan: Default::default(), outputs }, "SELECT")
    }
}

/// Keeps a stale index from serving queries and from getting entries. A unique one fails the writes that it must judge.
fn put_out_of_use(index: &Index, layout: &mut IndexLayout) {
    // That does both already, and tells the reason.
    if layout.predicate.iter().any(|it| matches!(it.op, Op::Broken(_))) {
        return;
    }
    let bar = if index.kind != catalog::IndexKind::Plain {
        let error = Error::new(
            code::OBJECT_NOT_IN_PREREQUISITE_STATE,
            format!("index \"{}\" is out of date", index.name),
        );
        let error = error
            .with_detail("Another session has changed something that it is computed with.")
            .with_hint("REINDEX it, or drop it.");
        Expr::new(Op::Broken(error), Vec::new(), Type::BOOL)
    } else {
        Expr::constant(false, Type::BOOL)
    };
    layout.predicate.insert(0, bar);
}

/// Whether it has a call such as `current_user`, which would fail for every row under the `pinned` settings.
fn asks_about_session(expr: &Expr, pinned: &dyn types::Environment) -> bool {
    expr.any(&mut |part| match &part.op {
        Op::Inline(inline) => asks_about_session(&inline.body, pinned),
        Op::Call(_) if part.arguments.iter().all(|argument| argument.as_constant().is_some()) => {
            part.compute(&[], pinned).is_err_and(|error| error.code == code::FEATURE_NOT_SUPPORTED)
        }
        _ => false,
    })
}

/// A position in stored text would point at the wrong place in the client's statement.
pub(super) fn without_position(mut error: Error) -> Error {
    error.position = None;
    error
}

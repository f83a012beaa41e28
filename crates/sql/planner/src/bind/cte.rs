//! WITH.

use std::ops::Range;

use parser::{Name, Syntax, ast, refuse, required, unpack};
use types::{Error, NO_MODIFIER, Result, Text, code};

use super::expression::count_of_one_field;
use super::from::rename_columns;
use super::{Binder, Output, Query};
use crate::plan::expression::{Expr, Op, Slot};
use crate::plan::{Cte, Node, Plan};

pub struct CteName {
    name: Text,
    cte: usize,
    pub generation: Slot,
    /// It uses no outer column, and so is computed once for the statement.
    pub is_fixed: bool,
    /// `None` for a write without RETURNING.
    columns: Option<Vec<Output>>,
    /// Present if it is NOT MATERIALIZED: the slots of its query. Each reader but the first then gets a copy.
    own_slots: Option<Range<Slot>>,
}

impl Binder<'_> {
    pub(super) fn with(
        &mut self,
        clause: &Option<ast::WithClause>,
        body: impl FnOnce(&mut Self) -> Result<Query>,
    ) -> Result<Query> {
        let Some(clause) = clause else { return body(self) };
        let (visible, is_top) = (self.cte_names.len(), self.levels.is_empty());
        // Under RECURSIVE, a name means its query even before that is defined.
        for definition in clause.ctes.iter().filter(|_| clause.recursive) {
            let name = unpack!(definition, CommonTableExpr)?.ctename.as_str().into();
            self.cte_names.push(CteName {
                name,
                cte: 0,
                generation: 0,
                is_fixed: false,
                columns: None,
                own_slots: None,
            });
        }
        let (own, mut scopes) = (self.cte_names.len(), Vec::new());
        for definition in &clause.ctes {
            let definition = unpack!(definition, CommonTableExpr)?;
            if self.cte_names[own..].iter().any(|known| known.name == definition.ctename) {
                let message = format!("WITH query name \"{}\" specified more than once", definition.ctename);
                return Err(Error::new(code::DUPLICATE_ALIAS, message));
            }
            scopes.push(self.within_level(|binder| binder.define_cte(definition, clause.recursive, is_top))?);
        }
        let Query { plan, outputs } = body(self)?;
        self.cte_names.truncate(visible);
        Ok(Query { plan: scopes.into_iter().rfold(plan, Plan::then), outputs })
    }

    fn define_cte(
        &mut self,
        definition: &ast::CommonTableExpr,
        recursive: bool,
        is_top: bool,
    ) -> Result<Node> {
        governor::work(self.cte_names.len());
        let statement = required(&required(&definition.ctequery)?.node)?;
        let writes = !matches!(statement, Syntax::SelectStmt(_));
        refuse([
            (definition.search_clause.is_some() || definition.cycle_clause.is_some(), "SEARCH or CYCLE"),
            (matches!(statement, Syntax::MergeStmt(_)), "MERGE in a WITH query"),
            (writes && !is_top, "a WITH that writes below the top level"),
        ])?;
        let first_slot = self.slots.len();
        let mut query = match statement {
            Syntax::SelectStmt(select) if recursive && select.op() == ast::SetOperation::SetopUnion => {
                self.with(&select.with_clause, |binder| binder.recursive_union(definition, select))?
            }
            _ => self.statement(statement)?,
        };
        self.settle_outputs(&mut query)?;
        rename_columns(&mut query.outputs, &definition.ctename, &definition.aliascolnames)?;
        let outputs = query.values();
        let reads = self.varying_slots(&mut query.plan, &outputs);
        let volatile = query.plan.is_volatile() || outputs.iter().any(Expr::is_volatile);
        let may_inline = !volatile && definition.ctematerialized() != ast::CteMaterialize::Always;
        let columns = Some(query.outputs).filter(|columns| !writes || !columns.is_empty());
        let (cte, generation) = self.name_cte(
            definition,
            Cte { plan: query.plan, outputs, references: 0, writes, may_inline, is_read_in_part: false },
            columns,
        );
        let name = self.cte_names.last_mut().expect("it has just been named");
        name.is_fixed = reads.is_empty();
        if may_inline && definition.ctematerialized() == ast::CteMaterialize::Never {
            name.own_slots = Some(first_slot..generation);
        }
        Ok(Node::With { cte, generation, volatile: volatile && !reads.is_empty(), reads })
    }

    fn name_cte(
        &mut self,
        definition: &ast::CommonTableExpr,
        body: Cte,
        columns: Option<Vec<Output>>,
    ) -> (usize, Slot) {
        let name = Text::from(definition.ctename.as_str());
        self.note_anywhere(catalog::Meaning::WithQuery(definition.ctename.clone()));
        let (cte, generation) = (self.ctes.len(), self.new_slot(name.clone()));
        self.ctes.push(body);
        self.cte_names.push(CteName { name, cte, generation, is_fixed: false, columns, own_slots: None });
        (cte, generation)
    }

    fn recursive_union(
        &mut self,
        definition: &ast::CommonTableExpr,
        select: &ast::SelectStmt,
    ) -> Result<Query> {
        let mut anchor = self.select(required(&select.larg)?)?;
        self.settle_outputs(&mut anchor)?;
        let mut columns = anchor.outputs.clone();
        rename_columns(&mut columns, &definition.ctename, &definition.aliascolnames)?;
        let (work, generation) = self.name_cte(definition, Cte::default(), Some(columns));
        self.recursing.push(work);
        let step = self.select(required(&select.rarg)?)?;
        self.recursing.pop();
        self.cte_names.pop();
        match self.ctes[work].references {
            0 => {
                let union = self.set_operation(select, anchor, step)?;
                return self.within_level(|binder| binder.order_and_limit(select, union));
            }
            1 => {}
            _ => {
                let message = format!(
                    "recursive reference to query \"{}\" must not appear more than once",
                    definition.ctename
                );
                return Err(Error::new(code::INVALID_RECURSION, message));
            }
        }
        let is_limited =
            !select.sort_clause.is_empty() || select.limit_count.is_some() || select.limit_offset.is_some();
        refuse([(
            is_limited || !select.locking_clause.is_empty(),
            "ORDER BY, LIMIT or FOR UPDATE in a recursive query",
        )])?;
        let (union, outputs) = self.union("UNION", &anchor, &step, !select.all)?;
        if let Some((first, all)) =
            anchor.outputs.iter().zip(&outputs).find(|(first, all)| first.value.ty != all.value.ty)
        {
            let (name, first, all) = (&definition.ctename, first.value.ty, all.value.ty);
            let message = format!(
                "recursive query \"{name}\" has type {first} in non-recursive term but type {all} overall"
            );
            return Err(Error::new(code::DATATYPE_MISMATCH, message));
        }
        let loses_modifier = |(first, all): (&Output, &Output)| {
            ![NO_MODIFIER, self.modifier(&all.value)].contains(&self.modifier(&first.value))
        };
        // That of `INTERVAL '1' DAY` is its field, which we do not keep. No function's result has one.
        let written = &required(&select.larg)?.target_list;
        let loses_field = |(first, next): (&ast::Node, &Output)| {
            let value = unpack!(first, ResTarget).ok().and_then(|target| target.val.as_ref());
            let cast = value.and_then(|value| unpack!(value, TypeCast).ok());
            cast.is_some_and(|cast| count_of_one_field(cast).is_some())
                && matches!(next.value.op, Op::Call(_))
                && written.len() == outputs.len()
        };
        if !self.was_accepted_before()
            && (anchor.outputs.iter().zip(&outputs).any(loses_modifier)
                || written.iter().zip(&step.outputs).any(loses_field))
        {
            let message = format!(
                "recursive query \"{}\" has a length or a precision in its non-recursive term that it lacks overall",
                definition.ctename
            );
            return Err(Error::new(code::DATATYPE_MISMATCH, message));
        }
        let queries = self.columns_with_queries(&outputs);
        let node = Node::Recursive { work, generation, distinct: !select.all, union, queries };
        Ok(Query { plan: Plan::new(node, vec![anchor.plan, step.plan]), outputs })
    }

    /// Binds a `part`, if it is one, in which a recursive step may not read its last round.
    pub(super) fn without_recursion<T>(
        &mut self,
        part: Option<&str>,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let reads = |binder: &Self| binder.recursing.iter().map(|&work| binder.ctes[work].references).sum();
        let before: usize = reads(self);
        let bound = bind(self)?;
        let misplaced = |part| {
            Error::new(code::INVALID_RECURSION, format!("recursive reference must not appear within {part}"))
        };
        part.filter(|_| reads(self) > before).map_or(Ok(bound), |part| Err(misplaced(part)))
    }

    pub(super) fn cte_reference(&mut self, name: Name) -> Result<Option<Query>> {
        governor::work(self.cte_names.len());
        let found = self.cte_names.iter().rfind(|known| name.schema.is_none() && known.name == name.name);
        let Some(&CteName { mut cte, generation, ref columns, ref own_slots, .. }) = found else {
            return Ok(None);
        };
        let own_slots = own_slots.clone();
        let mut outputs = columns.clone().ok_or_else(|| {
            Error::unsupported("reading a WITH query that comes later, or has no RETURNING,")
        })?;
        let mut slots = Vec::new();
        for output in &mut outputs {
            let slot = self.slot_like(output);
            output.value = Expr::slot(slot, output.value.ty);
            slots.push(slot);
        }
        if let Some(own) = own_slots.filter(|_| self.ctes[cte].references > 0)
            && let Cte { plan, outputs, .. } = &self.ctes[cte]
            && let Some((plan, outputs)) = plan.copied_to(outputs, own.clone(), self.slots.len())
        {
            self.slots.extend_from_within(own);
            self.check_size()?;
            cte = self.ctes.len();
            self.ctes.push(Cte { plan, outputs, may_inline: true, ..Cte::default() });
        }
        self.ctes[cte].references += 1;
        self.level().is_recursive |= self.recursing.contains(&cte);
        Ok(Some(Query { plan: Plan::leaf(Node::CteScan { cte, generation, slots }), outputs }))
    }
}

//! `CREATE TABLE … (LIKE …)`.

use catalog::{
    Check, Column, Generated, Index, IndexKind, KeySource, Object, Privileges, Sequence, Table,
    undefined_relation,
};
use parser::{Name, ast, required};
use types::{Error, Result, code};

use super::constraint::{add_check, check_constraint_is_new};
use super::table::push_column;
use super::{Editor, wrong_kind};

/// Bits of `TableLikeClause::options`.
const COMMENTS: u32 = 1;
const CONSTRAINTS: u32 = 1 << 2;
const DEFAULTS: u32 = 1 << 3;
const GENERATED: u32 = 1 << 4;
const IDENTITY: u32 = 1 << 5;
const INDEXES: u32 = 1 << 6;

impl Editor<'_> {
    /// Adds columns and checks like those of another relation. Returns the indexes to add once the table has its key.
    pub(super) fn copy_definition(
        &mut self,
        table: &mut Table,
        like: &ast::TableLikeClause,
    ) -> Result<Vec<Index>> {
        let (name, includes) = (Name::of(required(&like.relation)?), |option| like.options & option != 0);
        let mut source = self.find(name).ok_or_else(|| undefined_relation(name))?.clone();
        if !matches!(source, Object::Type(_)) {
            self.require(Privileges::SELECT, source.oid())?;
        }
        if let Object::Table(old) = source.clone() {
            let new_place =
                |place| table.columns.len() + old.visible().filter(|(other, _)| *other < place).count();
            for sql in source.sql_mut() {
                *sql = sql.moved(new_place);
                sql.read_by(catalog::Rules::NEWEST);
            }
        }
        let fields = source.fields().filter(|_| source.identity().2 == name.name);
        for column in fields.ok_or_else(|| wrong_kind(name, "table, view or composite type"))? {
            let kept = match column.generated {
                Generated::No => includes(DEFAULTS),
                Generated::Stored => includes(GENERATED),
                Generated::IdentityAlways | Generated::IdentityByDefault => false,
            };
            let copy = Column {
                default: column.default.clone().filter(|_| kept),
                generated: if kept { column.generated } else { Generated::No },
                missing_value: None,
                comment: column.comment.clone().filter(|_| includes(COMMENTS)),
                ..column.clone()
            };
            self.check_storable(&copy)?;
            let place = push_column(table, copy)?;
            self.copy_domain_checks(table, place)?;
            if let (Object::Table(source), true) = (&source, column.is_identity() && includes(IDENTITY)) {
                self.number_from_sequence(table, place, column.generated, &[])?;
                let model = self.identity_sequence(source, source.place_of(&column.name)?)?;
                let new = self.identity_sequence(table, place)?;
                let Sequence { start, increment, minimum, maximum, cache, cycle, .. } = *model;
                self.catalog.put(Sequence {
                    start,
                    first: start,
                    increment,
                    minimum,
                    maximum,
                    cache,
                    cycle,
                    ..Sequence::clone(&new)
                });
            }
        }
        let Object::Table(source) = &source else { return Ok(Vec::new()) };
        for check in source.own_checks().filter(|check| includes(CONSTRAINTS) && !check.is_tentative) {
            check_constraint_is_new(table, &check.name)?;
            add_check(table, Check { oid: self.catalog.allocate_oid(), validated: true, ..check.clone() });
        }
        let mut indexes = source.indexes.clone();
        indexes.retain(|index| includes(INDEXES) && index.kind != IndexKind::RowId && index.ready);
        for index in &mut indexes {
            let keys = index.keys.iter_mut().filter_map(|key| match &mut key.source {
                KeySource::Column(place) => Some(place),
                KeySource::Expression(_) => None,
            });
            for place in keys.chain(&mut index.included) {
                *place = table.place_of(&source.columns[*place].name)?;
            }
            index.options.is_clustered = false;
            index.comment = index.comment.take().filter(|_| includes(COMMENTS));
        }
        Ok(indexes)
    }

    /// Adds an index from [`Self::copy_definition`], under a name of its own.
    pub(super) fn add_copied_index(&mut self, table: &mut Table, index: Index) -> Result<()> {
        let (name, oid) = (self.name_for_copy(table, &index)?, self.catalog.allocate_oid());
        table.indexes.push(Index { oid, storage: oid, name, ..index });
        Ok(())
    }

    pub(super) fn name_for_copy(&self, table: &Table, index: &Index) -> Result<String> {
        let label = |source: &KeySource| match source {
            KeySource::Column(place) => Ok(table.columns[*place].name.clone()),
            KeySource::Expression(sql) => {
                let text = self.binder().print(sql, planner::bind::Subject::Table(table));
                Ok(introspection::expression_label(&parser::parse_expression(&text)?).into())
            }
        };
        let included = index.included.iter().map(|&place| KeySource::Column(place)).collect::<Vec<_>>();
        let labels = index
            .keys
            .iter()
            .map(|key| &key.source)
            .chain(&included)
            .map(label)
            .collect::<Result<Vec<_>>>()?;
        let labels: Vec<_> = labels.iter().map(String::as_str).collect();
        Ok(match index.kind {
            IndexKind::PrimaryKey
                if table.indexes.first().is_some_and(|it| it.kind == IndexKind::PrimaryKey) =>
            {
                let message = format!("multiple primary keys for table \"{}\" are not allowed", table.name);
                return Err(Error::new(code::INVALID_TABLE_DEFINITION, message));
            }
            IndexKind::PrimaryKey => self.invent_name(table, &[], "pkey"),
            IndexKind::UniqueConstraint => self.invent_name(table, &labels, "key"),
            IndexKind::Exclusion => self.invent_name(table, &labels, "excl"),
            _ => self.invent_name(table, &labels, "idx"),
        })
    }
}

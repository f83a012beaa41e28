//! PARTITION BY, PARTITION OF, ATTACH and DETACH. What a partition then inherits is left to [`self::conform`].

mod check;
mod conform;
mod departure;

pub use self::departure::Departure;

use catalog::{
    BoundValue, Column, ColumnState, Generated, KeySource, Object, Oid, PartitionBound, PartitionStrategy,
    Partitioning, Table,
};
use parser::ast::AlterTableType::AtAddColumn;
use parser::{Name, Syntax, ast, refuse, required, unpack};
use planner::bind::{column_name, unmarked_expression};
use types::{Error, Result, code};

use super::Editor;
use super::text::draft;

pub fn invalid_table(message: impl Into<String>) -> Error {
    Error::new(code::INVALID_TABLE_DEFINITION, message)
}

fn invalid_object(message: impl Into<String>) -> Error {
    Error::new(code::INVALID_OBJECT_DEFINITION, message)
}

fn wrong_object(message: impl Into<String>) -> Error {
    Error::new(code::WRONG_OBJECT_TYPE, message)
}

impl Editor<'_> {
    pub(super) fn partition_by(&self, table: &mut Table, written: &ast::PartitionSpec) -> Result<()> {
        refuse([(self.catalog.is_temporary(table.schema), "a temporary partitioned table")])?;
        let strategy = match written.strategy() {
            ast::PartitionStrategy::List if written.part_params.len() > 1 => {
                return Err(invalid_object(
                    "cannot use \"list\" partition strategy with more than one column",
                ));
            }
            ast::PartitionStrategy::List => PartitionStrategy::List,
            ast::PartitionStrategy::Hash => PartitionStrategy::Hash,
            _ => PartitionStrategy::Range,
        };
        let key = |element: &ast::Node| {
            let element = unpack!(element, PartitionElem)?;
            refuse([(
                !element.collation.is_empty() || !element.opclass.is_empty(),
                "a collation or an operator class for a partition key",
            )])?;
            let Some(expression) = element.expr.as_deref() else {
                return Ok((KeySource::Column(table.place_of(&element.name)?), false));
            };
            let (bare, asked_rules) = unmarked_expression(expression);
            let source = match &bare.node {
                Some(Syntax::ColumnRef(_)) => KeySource::Column(table.place_of(column_name(bare).0)?),
                _ => KeySource::Expression(draft(expression)?),
            };
            Ok((source, asked_rules.is_some()))
        };
        let (keys, are_marked): (_, Vec<_>) = written.part_params.iter().map(key).collect::<Result<_>>()?;
        table.partitioning = Some(Partitioning { strategy, keys, partitions: Vec::new() });
        self.resolver()?.table(table)?;
        let partitioning = table.partitioning.as_ref().expect("it has just been set");
        if table
            .visible()
            .any(|(place, it)| it.generated == Generated::Stored && partitioning.names_column(place))
        {
            return Err(invalid_object("cannot use generated column in partition key"));
        }
        let is_constant = |sql: &catalog::Sql| !table.visible().any(|column| sql.names_column(column.0));
        refuse([(
            partitioning.keys.iter().filter_map(KeySource::sql).any(|sql| sql.names_row()),
            "a whole row in a partition key",
        )])?;
        if partitioning.keys.iter().filter_map(KeySource::sql).any(is_constant) {
            return Err(invalid_object("cannot use constant expression as partition key"));
        }
        // Rows are routed by their bytes, in which equal queries may differ.
        let router = self.binder().router(table)?;
        let mut keys = router.iter().flat_map(|router| &router.keys).zip(are_marked);
        let has_query = keys.any(|(key, is_marked)| !is_marked && self.catalog.holds_text_query(key.ty));
        refuse([(has_query, "a tsquery in a partition key")])
    }

    /// Gives a new partition its parent's columns, in the same places.
    pub(super) fn inherit_columns(&mut self, table: &mut Table, parent: &Table) -> Result<()> {
        for column in &parent.columns {
            let mut column = Column { missing_value: None, comment: None, ..column.clone() };
            if column.is_identity() {
                (column.default, column.generated) = (None, Generated::No);
            }
            table.columns.push(column);
            self.copy_domain_checks(table, table.columns.len() - 1)?;
        }
        Ok(())
    }

    /// The caller puts both back.
    pub(super) fn attach(
        &mut self,
        parent: &mut Table,
        child: &mut Table,
        bound: &ast::PartitionBoundSpec,
    ) -> Result<()> {
        if parent.partitioning.is_none() {
            return Err(invalid_object(format!("\"{}\" is not partitioned", parent.name)));
        } else if !child.ancestors.is_empty() {
            return Err(wrong_object(format!("\"{}\" is already a partition", child.name)));
        } else if child.oid == parent.oid || parent.ancestors.contains(&child.oid) {
            return Err(Error::new(code::DUPLICATE_TABLE, "circular inheritance not allowed"));
        } else if self.catalog.is_temporary(child.schema) {
            return Err(wrong_object("a temporary relation cannot be a partition of a permanent one"));
        }
        conform::require_same_columns(parent, child)?;
        let bound = self.bound(parent, bound)?;
        parent.partitioning.iter_mut().for_each(|it| it.partitions.push((child.oid, bound.clone())));
        child.ancestors = [&[parent.oid], &parent.ancestors[..]].concat();
        // This fails if it overlaps another.
        self.binder().layout(&parent.clone().into()).map(drop)
    }

    fn bound(&self, parent: &Table, written: &ast::PartitionBoundSpec) -> Result<PartitionBound> {
        let layout = self.binder().layout(self.catalog.table(parent.oid))?;
        let (keys, strategy) = layout
            .router
            .as_ref()
            .map(|it| &it.keys)
            .zip(parent.partitioning.as_ref().map(|it| it.strategy))
            .ok_or_else(parser::malformed)?;
        let value = |place: usize, node: &ast::Node| {
            match column_name(node).0 {
                "minvalue" if strategy == PartitionStrategy::Range => return Ok(BoundValue::Least),
                "maxvalue" if strategy == PartitionStrategy::Range => return Ok(BoundValue::Greatest),
                _ => {}
            }
            let modifier = keys[place].as_slot().map_or(types::NO_MODIFIER, |it| parent.columns[it].modifier);
            let mut binder = self.binder().over_table(&Table::default());
            let value = binder.row_expression("partition bound", node)?;
            let value = binder
                .assign(value, &Column::new("", keys[place].ty, modifier))?
                .compute(&[], self.context)?;
            if value.is_null() && strategy == PartitionStrategy::Range {
                return Err(invalid_object("cannot specify NULL in range bound"));
            }
            Ok(BoundValue::Cell(protocol::row::from_cells([value.to_cell(&mut Vec::new())]).to_vec()))
        };
        let edge = |nodes: &[ast::Node]| {
            if nodes.len() != keys.len() {
                return Err(invalid_table(
                    "FROM and TO must specify exactly one value per partitioning column",
                ));
            }
            let values = nodes
                .iter()
                .enumerate()
                .map(|(place, node)| value(place, node))
                .collect::<Result<Vec<_>>>()?;
            match values.windows(2).any(|pair| !matches!(pair[0], BoundValue::Cell(_)) && pair[0] != pair[1])
            {
                true => Err(Error::new(
                    code::DATATYPE_MISMATCH,
                    "every bound following MINVALUE or MAXVALUE must be the same",
                )),
                false => Ok(values),
            }
        };
        match (strategy, written.strategy.as_str()) {
            (PartitionStrategy::Range | PartitionStrategy::List, _) if written.is_default => {
                Ok(PartitionBound::Default)
            }
            (PartitionStrategy::List, "l") => written
                .listdatums
                .iter()
                .map(|node| value(0, node))
                .collect::<Result<_>>()
                .map(PartitionBound::List),
            (PartitionStrategy::Range, "r") => {
                Ok(PartitionBound::Range(edge(&written.lowerdatums)?, edge(&written.upperdatums)?))
            }
            (PartitionStrategy::Hash, "h") if (0..written.modulus).contains(&written.remainder) => {
                Ok(PartitionBound::Hash {
                    modulus: written.modulus as u32,
                    remainder: written.remainder as u32,
                })
            }
            _ => Err(invalid_table(format!(
                "invalid bound specification for a {} partition",
                strategy.word().to_lowercase()
            ))),
        }
    }

    pub(super) fn attach_partition(&mut self, parent: &mut Table, command: &ast::PartitionCmd) -> Result<()> {
        let mut child = self.own_table(required(&command.name)?)?;
        self.require_idle(&child, "ALTER TABLE")?;
        self.attach(parent, &mut child, required(&command.bound)?)?;
        conform::require_same_checks(parent, &child)?;
        self.catalog.put(child);
        Ok(())
    }

    /// It takes one commit and stops no reader, so `CONCURRENTLY` changes nothing.
    pub(super) fn detach_partition(&mut self, parent: &mut Table, command: &ast::PartitionCmd) -> Result<()> {
        let mut child = self.table(required(&command.name)?)?;
        let Some(partitioning) = &mut parent.partitioning else {
            return Err(invalid_object(format!("table \"{}\" is not partitioned", parent.name)));
        };
        if child.ancestors.first() != Some(&parent.oid) {
            let message =
                format!("relation \"{}\" is not a partition of relation \"{}\"", child.name, parent.name);
            return Err(Error::new(code::UNDEFINED_TABLE, message));
        }
        self.require_idle(&child, "ALTER TABLE")?;
        partitioning.partitions.retain(|partition| partition.0 != child.oid);
        // No row rests on its key any more.
        if partitioning.partitions.is_empty() {
            for key in &mut partitioning.keys {
                if let catalog::KeySource::Expression(sql) = key {
                    sql.read_by(catalog::Rules::NEWEST);
                }
            }
        }
        let inherited = std::mem::take(&mut child.inherited);
        child.triggers.retain(|trigger| !inherited.contains_key(&trigger.oid));
        child.ancestors.clear();
        self.cascade_to(child);
        Ok(())
    }

    /// For a table that has just been removed: drops its partitions, and takes it out of its parent.
    pub(super) fn drop_from_family(&mut self, table: &Table, cascade: bool, doomed: &[Oid]) -> Result<()> {
        if let Some(Object::Table(parent)) = table.ancestors.first().and_then(|&oid| self.catalog.get(oid)) {
            let mut parent = Table::clone(parent);
            parent
                .partitioning
                .iter_mut()
                .for_each(|it| it.partitions.retain(|partition| partition.0 != table.oid));
            self.cascade_to(parent);
        }
        self.cascaded.extend(table.partitions());
        let doomed = Vec::from_iter(doomed.iter().copied().chain(table.partitions()));
        table.partitions().try_for_each(|partition| self.drop_object(partition, cascade, &doomed))
    }

    /// `ALTER INDEX … ATTACH PARTITION`.
    pub(super) fn attach_index(&mut self, name: Name, command: &ast::PartitionCmd) -> Result<()> {
        let index = |name: Name| match self.object(ast::ObjectType::ObjectIndex, name)? {
            Some(Object::Table(table)) => Ok((
                table.indexes.iter().position(|it| it.name == name.name).ok_or_else(parser::malformed)?,
                table,
            )),
            _ => Err(catalog::undefined_relation(name)),
        };
        let ((theirs, parent), (own, child)) = (index(name)?, index(Name::of(required(&command.name)?))?);
        let (mut child, theirs_oid) = (Table::clone(&child), parent.indexes[theirs].oid);
        let own_oid = child.indexes[own].oid;
        let is_free =
            child.copy_of(theirs_oid).map_or(!child.inherited.contains_key(&own_oid), |copy| copy == own_oid);
        let message =
            format!("cannot attach index \"{}\" as a partition of index \"{name}\"", child.indexes[own].name);
        if child.ancestors.first() != Some(&parent.oid) || !is_free {
            return Err(Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        } else if !self.is_same_index(
            &child,
            &child.indexes[own],
            &conform::in_shape_of(&parent, &child).indexes[theirs],
        ) {
            return Err(invalid_object(message).with_detail("The index definitions do not match."));
        }
        child.inherited.insert(own_oid, theirs_oid);
        self.catalog.put(child);
        Ok(())
    }
}

/// Whether a command that changes a partitioned table is also to be made of each partition. Fails if it cannot be made of
/// this table, with or without those.
pub fn is_for_partitions_too(table: &Table, command: &ast::AlterTableCmd, is_only: bool) -> Result<bool> {
    use ast::AlterTableType::*;
    let changes_shape = matches!(command.subtype(), AtAddColumn | AtDropColumn | AtAlterColumnType);
    let adds = |kind| {
        command.def.as_deref().is_some_and(|it| unpack!(it, Constraint).is_ok_and(|it| it.contype() == kind))
    };
    let check = table.own_checks().find(|check| check.name == command.name);
    let changes_check = match command.subtype() {
        AtDropConstraint => check.is_some(),
        AtValidateConstraint => check.is_some_and(|it| !it.validated),
        _ => adds(ast::ConstrType::ConstrCheck),
    };
    if changes_shape && !table.ancestors.is_empty() {
        return Err(match command.subtype() {
            AtAddColumn => wrong_object("cannot add column to a partition"),
            _ => invalid_table(format!("cannot alter or drop inherited column \"{}\"", command.name)),
        });
    } else if changes_shape && is_only && table.partitions().next().is_some() {
        return Err(invalid_table("the column must be changed in the partitions too"));
    } else if is_only && table.partitions().next().is_some() && changes_check {
        return Err(invalid_table("the constraint must be changed in the partitions too"));
    } else if is_only && table.partitioning.is_some() && adds(ast::ConstrType::ConstrForeign) {
        return Err(wrong_object("cannot use ONLY for a foreign key of a partitioned table"));
    }
    Ok(!is_only
        && (changes_shape || matches!(command.subtype(), AtColumnDefault | AtSetNotNull | AtDropNotNull)))
}

/// A new column as a partition gets it. The constraints that it leaves out are inherited.
pub fn for_partition(command: &ast::AlterTableCmd) -> Result<ast::AlterTableCmd> {
    use ast::ConstrType::*;
    let mut command = command.clone();
    if let (AtAddColumn, Some(Syntax::ColumnDef(column))) =
        (command.subtype(), command.def.as_mut().and_then(|it| it.node.as_mut()))
    {
        let is_of = |node: &ast::Node, kinds: &[ast::ConstrType]| {
            unpack!(node, Constraint).is_ok_and(|it| kinds.contains(&it.contype()))
        };
        let is_numbered = super::table::serial_type(required(&column.type_name)?)?.is_some()
            || column.constraints.iter().any(|it| is_of(it, &[ConstrIdentity]));
        refuse([(is_numbered, "adding a serial or identity column to a table that has partitions")])?;
        column.constraints.retain(|it| is_of(it, &[ConstrNotnull, ConstrDefault, ConstrGenerated]));
    }
    Ok(command)
}

pub fn require_outside_key(table: &Table, place: usize) -> Result<()> {
    let column = &table.columns[place];
    if column.state == ColumnState::Visible
        && table.partitioning.as_ref().is_some_and(|it| it.names_column(place))
    {
        return Err(invalid_table(format!(
            "column \"{}\" is part of the partition key of relation \"{}\"",
            column.name, table.name
        )));
    }
    Ok(())
}

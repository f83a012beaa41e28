//! Sequences, and the serial and identity columns that draw on them.

use std::rc::Rc;

use catalog::{Catalog, Generated, Object, Oid, Sequence, Table};
use context::failure::Outcome;
use context::sequence::hand_over as hand_sequence_over;
use parser::{Name, ast, boolean_option, literal_text, required, unpack};
use types::{Error, Result, Type, code};

use super::Editor;
use super::drop::{missing, object_name};
use super::options::UNLOGGED;

fn invalid(message: impl Into<String>) -> Error {
    Error::new(code::INVALID_PARAMETER_VALUE, message)
}

fn range_of(ty: Type) -> Result<(i64, i64)> {
    match ty {
        Type::INT2 => Ok((i16::MIN.into(), i16::MAX.into())),
        Type::INT4 => Ok((i32::MIN.into(), i32::MAX.into())),
        Type::INT8 => Ok((i64::MIN, i64::MAX)),
        _ => Err(invalid("sequence type must be smallint, integer, or bigint")),
    }
}

/// A limit that was the old type's own becomes the new type's.
fn retype(sequence: &mut Sequence, ty: Type) -> Result<()> {
    let (old, new) = (range_of(sequence.ty)?, range_of(ty)?);
    sequence.minimum = if sequence.minimum == old.0 { new.0 } else { sequence.minimum };
    sequence.maximum = if sequence.maximum == old.1 { new.1 } else { sequence.maximum };
    sequence.ty = ty;
    Ok(())
}

/// That of the sequence which numbers `column`.
fn type_of_numbers(column: &catalog::Column) -> Result<Type> {
    let message = "identity column type must be smallint, integer, or bigint";
    column
        .domain
        .is_none()
        .then_some(column.ty)
        .ok_or_else(|| Error::new(code::INVALID_PARAMETER_VALUE, message))
}

impl Editor<'_> {
    pub(super) fn create_sequence(&mut self, create: &ast::CreateSeqStmt) -> Result<&'static str> {
        let relation = required(&create.sequence)?;
        if let Some(schema) = self.place_for(relation, create.if_not_exists)? {
            let mut sequence =
                self.new_sequence(schema, relation.relname.clone(), Type::INT8, &create.options)?;
            sequence.options.is_unlogged = relation.relpersistence == UNLOGGED;
            self.catalog.put(sequence);
        }
        Ok("CREATE SEQUENCE")
    }

    pub(super) fn alter_sequence(&mut self, alter: &ast::AlterSeqStmt) -> Result<&'static str> {
        let (kind, name) = (ast::ObjectType::ObjectSequence, Name::of(required(&alter.sequence)?));
        if !self.is_absent(name, alter.missing_ok) {
            let Some(Object::Sequence(sequence)) = self.object(kind, name)? else {
                return Err(missing(kind, name));
            };
            let moves =
                |option: &ast::Node| unpack!(option, DefElem).is_ok_and(|it| it.defname == "owned_by");
            parser::refuse([(
                alter.options.iter().any(moves) && self.catalog.identity_column(&sequence).is_some(),
                "changing which column owns an identity's sequence",
            )])?;
            self.reconfigure(&sequence, &alter.options)?;
        }
        Ok("ALTER SEQUENCE")
    }

    fn reconfigure(&mut self, old: &Sequence, options: &[ast::Node]) -> Result<()> {
        let sequence = self.configured(old.clone(), options, false)?;
        let leaves_numbers_alone = |option: &ast::Node| {
            unpack!(option, DefElem).is_ok_and(|it| matches!(it.defname.as_str(), "owned_by" | "generated"))
        };
        if options.iter().all(leaves_numbers_alone) {
            self.catalog.put(sequence);
        } else {
            self.put_as_new_incarnation(sequence);
        }
        Ok(())
    }

    /// From here on its position is the transaction's own, and so goes with a rollback as its definition does.
    fn put_as_new_incarnation(&mut self, mut sequence: Sequence) {
        let catalog = self.context.catalog();
        if matches!(catalog.get(sequence.oid), Some(Object::Sequence(old)) if old.incarnation == sequence.incarnation)
        {
            sequence.incarnation = self.context.services.host.random();
            self.continued_sequences.insert(sequence.incarnation);
        }
        self.catalog.put(sequence);
    }

    /// Closes the incarnations that have been replaced since `before`.
    pub(super) async fn hand_sequences_over(&self, before: &Catalog) -> Outcome<()> {
        for object in self.catalog.objects() {
            let Object::Sequence(new) = object else { continue };
            let old = if let Some(Object::Sequence(old)) = before.get(new.oid) { Some(old) } else { None };
            if old.is_some_and(|old| old.incarnation == new.incarnation) {
                continue;
            }
            self.context.effects.borrow_mut().note_own_incarnation(new);
            if let Some(old) = old {
                let goes_on = self.continued_sequences.contains(&new.incarnation);
                Box::pin(hand_sequence_over(self.context, self.transaction, old, new, goes_on)).await?;
            }
        }
        Ok(())
    }

    fn new_sequence(
        &mut self,
        schema: Oid,
        name: String,
        ty: Type,
        options: &[ast::Node],
    ) -> Result<Sequence> {
        let (oid, incarnation, maximum) =
            (self.catalog.allocate_oid(), self.context.services.host.random(), range_of(ty)?.1);
        let (start, increment, minimum, cache, first) = (1, 1, 1, 1, 1);
        let (cycle, owner, comment) = Default::default();
        self.configured(
            Sequence {
                oid,
                schema,
                name,
                ty,
                start,
                increment,
                minimum,
                maximum,
                cache,
                cycle,
                owned_by: owner,
                incarnation,
                first,
                comment,
                options: Default::default(),
            },
            options,
            true,
        )
    }

    fn configured(&self, mut sequence: Sequence, options: &[ast::Node], is_new: bool) -> Result<Sequence> {
        // For each of these: whether it was named, and with what number.
        let absent = is_new.then_some(None);
        let (mut minimum, mut maximum, mut start, mut restart) = (absent, absent, absent, absent);
        for option in options {
            let option = unpack!(option, DefElem)?;
            let parse = |value: &ast::Node| {
                literal_text(value)?
                    .parse::<i64>()
                    .map_err(|_| invalid(format!("invalid {}", option.defname)))
            };
            let number = || option.arg.as_deref().map(parse).transpose();
            match option.defname.as_str() {
                "as" => retype(
                    &mut sequence,
                    self.binder().type_name(unpack!(required(&option.arg)?, TypeName)?)?.0,
                )?,
                "increment" => sequence.increment = number()?.unwrap_or(1),
                "cache" => sequence.cache = number()?.unwrap_or(1),
                "cycle" => sequence.cycle = boolean_option(option)?,
                "minvalue" => minimum = Some(number()?),
                "maxvalue" => maximum = Some(number()?),
                "start" => start = Some(number()?),
                "restart" => restart = Some(number()?),
                "owned_by" => {
                    sequence.owned_by = self.owner(sequence.schema, &object_name(required(&option.arg)?)?)?
                }
                "sequence_name" => {
                    let name = Name::from_parts(&object_name(required(&option.arg)?)?)?;
                    let is_elsewhere = name
                        .schema
                        .is_some_and(|it| self.catalog.schema_oid(it).ok() != Some(sequence.schema));
                    parser::refuse([(
                        is_elsewhere,
                        "an identity's sequence in another schema than its table",
                    )])?;
                    sequence.name = name.name.into()
                }
                "generated" => {}
                other => return Err(Error::unsupported(format_args!("the sequence option {other}"))),
            }
        }
        let ((least, most), rises) = (range_of(sequence.ty)?, sequence.increment > 0);
        sequence.minimum =
            minimum.map_or(sequence.minimum, |given| given.unwrap_or(if rises { 1 } else { least }));
        sequence.maximum =
            maximum.map_or(sequence.maximum, |given| given.unwrap_or(if rises { most } else { -1 }));
        sequence.start = start.map_or(sequence.start, |given| {
            given.unwrap_or(if rises { sequence.minimum } else { sequence.maximum })
        });
        let Sequence { minimum, maximum, start, .. } = sequence;
        let restart = restart.map(|given| given.unwrap_or(start));
        if sequence.increment == 0 || minimum >= maximum || minimum < least || maximum > most {
            return Err(invalid("a sequence's increment or limits are out of range"));
        }
        if sequence.cache < 1 {
            return Err(invalid("a sequence's CACHE must be greater than zero"));
        }
        if !restart.iter().chain([&start]).all(|value| (minimum..=maximum).contains(value)) {
            return Err(invalid("a sequence must start between its MINVALUE and MAXVALUE"));
        }
        if let Some(first) = restart {
            (sequence.first, sequence.incarnation) = (first, self.context.services.host.random());
        }
        Ok(sequence)
    }

    fn owner(&self, schema: Oid, parts: &[&str]) -> Result<Option<(Oid, usize)>> {
        let (column, table) = match parts {
            ["none"] => return Ok(None),
            [table @ .., column] if !table.is_empty() => (column, table),
            _ => return Err(parser::syntax_error("invalid OWNED BY option")),
        };
        let (kind, name) = (ast::ObjectType::ObjectTable, Name::from_parts(table)?);
        let Some(Object::Table(table)) = self.object(kind, name)? else { return Err(missing(kind, name)) };
        if table.schema != schema {
            let message = "sequence must be in same schema as table it is linked to";
            return Err(Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        Ok(Some((table.oid, table.place_of(column)?)))
    }

    /// Makes a column serial or, with another `kind`, an identity column.
    pub(super) fn number_from_sequence(
        &mut self,
        table: &mut Table,
        place: usize,
        kind: Generated,
        options: &[ast::Node],
    ) -> Result<()> {
        let name = self.invent_name(table, &[&table.columns[place].name], "seq");
        let mut sequence =
            self.new_sequence(table.schema, name, type_of_numbers(&table.columns[place])?, options)?;
        sequence.options.is_unlogged = table.options.is_unlogged;
        self.is_free(table.schema, &sequence.name, false)?;
        let column = &mut table.columns[place];
        let name = catalog::Meaning::literal(&sequence.oid.into(), Type::REGCLASS);
        let next_value = catalog::Sql::around("nextval(", name, "::regclass)");
        (column.default, column.generated, column.not_null) = (Some(next_value), kind, true);
        self.catalog.put(Sequence { owned_by: Some((table.oid, place)), ..sequence });
        Ok(())
    }

    pub(super) fn alter_identity(
        &mut self,
        table: &mut Table,
        place: usize,
        options: &[ast::Node],
    ) -> Result<()> {
        for option in options {
            let option = unpack!(option, DefElem)?;
            if option.defname == "generated" {
                let always = literal_text(required(&option.arg)?)? == u32::from('a').to_string();
                table.columns[place].generated =
                    if always { Generated::IdentityAlways } else { Generated::IdentityByDefault };
            }
        }
        self.reconfigure(&*self.identity_sequence(table, place)?, options)
    }

    /// The column may own others too, as when it used to be serial.
    pub(super) fn identity_sequence(&self, table: &Table, place: usize) -> Result<Rc<Sequence>> {
        self.owned_sequences(table.oid, Some(place))
            .into_iter()
            .find(|it| table.columns[place].has_identity_from(it.oid))
            .ok_or_else(|| Error::new(code::INTERNAL_ERROR, "an identity column has no sequence"))
    }

    pub(super) fn retype_sequences(&mut self, table: &Table, place: usize) -> Result<()> {
        let sequence = self.identity_sequence(table, place)?;
        let mut retyped = Sequence::clone(&sequence);
        retype(&mut retyped, type_of_numbers(&table.columns[place])?)?;
        // Wider limits take no number back, and writers must not wait for the whole of a rewrite.
        // But a later statement of the transaction may set the sequence, which a rollback must undo.
        let is_alone = self.context.is_alone.get() && !self.context.routines_may_change_schema.get();
        if is_alone && retyped.minimum <= sequence.minimum && retyped.maximum >= sequence.maximum {
            self.catalog.put(retyped);
        } else {
            self.put_as_new_incarnation(retyped);
        }
        Ok(())
    }
}

//! Makes values of a composite type: from text, from the wire's binary format, and from other records.

use crate::{
    Attribute, Cast, Coercion, Environment, Error, Field, Result, Type, Value, code, parse_binary, parse_text,
};

pub(crate) fn attributes(ty: Type, environment: &dyn Environment) -> Result<Vec<Attribute>> {
    environment.attributes(ty).ok_or_else(|| crate::text::missing_type(ty))
}

impl Attribute {
    /// The field with this value of its type, which is made to fit its length or precision.
    pub(crate) fn holding(&self, value: Value, environment: &dyn Environment) -> Result<Field> {
        let fit = Cast::find(self.ty, self.ty, Coercion::Assignment).expect("a type converts to itself");
        let value = fit.with_modifier(self.modifier).apply(value, environment)?;
        self.domain.map_or(Ok(()), |domain| environment.check_domain(domain, &value))?;
        Ok(Field { name: self.name.clone(), ty: self.ty, value })
    }
}

/// Reads `(1,"a b",)`, where a field with nothing in it is NULL.
pub(crate) fn parse(ty: Type, input: &str, environment: &dyn Environment) -> Result<Value> {
    let malformed =
        || Error::new(code::INVALID_TEXT_REPRESENTATION, format!("malformed record literal: \"{input}\""));
    let mut rest = input.trim_ascii_start().strip_prefix('(').ok_or_else(malformed)?.chars().peekable();
    let mut fields = Vec::new();
    for attribute in attributes(ty, environment)? {
        if !fields.is_empty() {
            rest.next_if_eq(&',').ok_or_else(malformed)?;
        }
        let (mut text, mut is_quoted) = (None::<String>, false);
        while let Some(character) = rest.next_if(|next| is_quoted || !matches!(next, ',' | ')')) {
            let text = text.get_or_insert_default();
            match character {
                '\\' => text.push(rest.next().ok_or_else(malformed)?),
                '"' if is_quoted && rest.next_if_eq(&'"').is_some() => text.push('"'),
                '"' => is_quoted = !is_quoted,
                _ => text.push(character),
            }
        }
        rest.peek().ok_or_else(malformed)?;
        let value = text.map(|text| parse_text(attribute.ty, &text, environment)).transpose()?;
        fields.push(attribute.holding(value.into(), environment)?);
    }
    if rest.next() != Some(')') || !rest.all(|character| character.is_ascii_whitespace()) {
        return Err(malformed());
    }
    Value::new_record(fields.into())
}

pub(crate) fn read(ty: Type, input: &mut &[u8], environment: &dyn Environment) -> Result<Value> {
    use crate::binary::{malformed, take_i32};
    let mismatch = || Error::new(code::DATATYPE_MISMATCH, "binary data does not match the composite type");
    let (attributes, mut fields) = (attributes(ty, environment)?, Vec::new());
    if take_i32(input)? as usize != attributes.len() {
        return Err(mismatch());
    }
    for attribute in attributes {
        // As in PostgreSQL, a user's type may have another OID than it had where the data came from.
        if take_i32(input)? as u32 != attribute.ty.oid() && attribute.ty.user_id().is_none() {
            return Err(mismatch());
        }
        let value = match usize::try_from(take_i32(input)?) {
            Ok(length) => {
                parse_binary(attribute.ty, input.split_off(..length).ok_or_else(malformed)?, environment)?
            }
            Err(_) => Value::Null,
        };
        fields.push(attribute.holding(value, environment)?);
    }
    Value::new_record(fields.into())
}

/// Converts an anonymous record, field by field.
pub(crate) fn from_record(record: Value, cast: &Cast, environment: &dyn Environment) -> Result<Value> {
    let unfit =
        || Error::new(code::CANNOT_COERCE, "cannot cast a record to a composite type of another shape");
    let attributes = attributes(cast.to, environment)?;
    if attributes.len() != record.record().len() {
        return Err(unfit());
    }
    let field = |(given, wanted): (&Field, Attribute)| {
        let cast =
            Cast::find(given.ty, wanted.ty, cast.coercion.max(Coercion::Assignment)).ok_or_else(unfit)?;
        let value = cast.with_modifier(wanted.modifier).apply(given.value.clone(), environment)?;
        wanted.domain.map_or(Ok(()), |domain| environment.check_domain(domain, &value))?;
        Ok(Field { name: wanted.name, ty: wanted.ty, value })
    };
    Value::new_record(record.record().iter().zip(attributes).map(field).collect::<Result<_>>()?)
}

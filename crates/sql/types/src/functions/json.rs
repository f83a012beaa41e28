//! Functions on `json` and `jsonb`. Most are written once, for a [`Node`] that is either.

use super::aggregates::collect;
use super::function::{Call, Table};
use super::{check_size, count, rows};
use crate::json::{raw_children, unread_elements};
use crate::large::check_length;
use crate::{
    Attribute, Error, Field, Json, Result, Rows, Text, Type, Value, calendar, code, composite, parse_text,
    to_text,
};

pub(super) fn define(table: &mut Table) {
    macro_rules! both {
        ($($define:ident $prefix:literal $name:literal $rest:literal => $($body:expr),+;)*) => {$(
            table.$define(concat!($prefix, "json", $name, $rest, " | json"), $($body),+);
            table.$define(concat!($prefix, "jsonb", $name, $rest, " | jsonb"), $($body),+);
        )*};
    }
    both! {
        scalar "to_" "" "(anyelement) T stable" => convert;
        scalar "" "_build_array" "(any...?) T lax stable" => build_array;
        scalar "" "_build_object" "(any...?) T lax stable" => |all, call| object_of(["{", "}"], all, call);
        scalar "" "_object" "(_text, _text?) T" => object_of_texts;
        aggregate "" "_agg" "(anyelement) T lax stable" => collect, |all, call| if all.is_empty() { Ok(Value::Null) } else { build_array(all, call) };
        aggregate "" "_object_agg" "(any, any) T lax stable" => collect, object_aggregate;
        scalar "" "_typeof" "(T) text" => |json, _| Ok(Node::of(&json[0]).kind().into());
        scalar "" "_array_length" "(T) int4" => |json, _| Ok(count(Node::of(&json[0]).elements()?.len()));
        scalar "" "_extract_path" "(T, text...) T" => |all, _| Ok(follow(&all[0], &all[1..])?.map(Node::value).into());
        scalar "" "_extract_path_text" "(T, text...) text" => |all, _| as_text(follow(&all[0], &all[1..])?);
        scalar "" "_populate_record" "(anyelement, T) anyelement lax stable" => populate_record;
        set "" "_populate_recordset" "(anyelement, T) anyelement lax stable" => populate_recordset;
        set "" "_array_elements" "(T) T value:T" => |json, _| rows(governor::paced(Node::of(&json[0]).elements()?).map(Node::value).collect::<Vec<_>>());
        set "" "_array_elements_text" "(T) text value:text" => |json, _| each(json, "array", |_, node| as_text(Some(node)));
        set "" "_object_keys" "(T) text" => |json, _| each(json, "object", |key, _| Ok(key.into()));
        set "" "_each" "(T) record key:text value:T" => |json, call| each(json, "object", |key, node| Ok(call.record([key.into(), node.value()])));
        set "" "_each_text" "(T) record key:text value:text" => |json, call| each(json, "object", |key, node| Ok(call.record([key.into(), as_text(Some(node))?])));
    }
    table.scalar("row_to_json(record) json stable", convert);
    table.scalar("array_to_json(anyarray) json stable", convert);
    table.scalar("->(T, text) T | json jsonb", |sides, _| Ok(step(sides)?.map(Node::value).into()));
    table.scalar("->(T, int4) T | json jsonb", |sides, _| Ok(step(sides)?.map(Node::value).into()));
    table.scalar("->>(T, text) text | json jsonb", |sides, _| as_text(step(sides)?));
    table.scalar("->>(T, int4) text | json jsonb", |sides, _| as_text(step(sides)?));
    table.scalar("#>(T, _text) T | json jsonb", |all, _| {
        Ok(follow(&all[0], &all[1].elements())?.map(Node::value).into())
    });
    table.scalar("#>>(T, _text) text | json jsonb", |all, _| as_text(follow(&all[0], &all[1].elements())?));
    searching(table);
    editing(table);
}

#[derive(Clone, Copy)]
enum Node<'a> {
    Written(&'a str),
    Tree(&'a Json),
}

impl<'a> Node<'a> {
    fn of(value: &'a Value) -> Node<'a> {
        if let Value::Json(json) = value {
            Node::Tree(json)
        } else {
            Node::Written(value.text().trim_ascii())
        }
    }

    fn value(self) -> Value {
        match self {
            Node::Written(text) => text.into(),
            Node::Tree(json) => json.clone().into(),
        }
    }

    fn kind(self) -> &'static str {
        match self {
            Node::Tree(json) => json.kind(),
            Node::Written(text) => match text.as_bytes()[0] {
                b'{' => "object",
                b'[' => "array",
                b'"' => "string",
                b't' | b'f' => "boolean",
                b'n' => "null",
                _ => "number",
            },
        }
    }

    fn children(self) -> Result<Vec<(Option<Text>, Node<'a>)>> {
        Ok(match self {
            Node::Written(text) => {
                raw_children(text)?.into_iter().map(|raw| (raw.key, Node::Written(raw.text))).collect()
            }
            Node::Tree(Json::Object(members)) => {
                members.iter().map(|(key, json)| (Some(key.clone()), Node::Tree(json))).collect()
            }
            Node::Tree(json) => json.children().map(|json| (None, Node::Tree(json))).collect(),
        })
    }

    fn children_of(self, kind: &str) -> Result<Vec<(Option<Text>, Node<'a>)>> {
        if self.kind() != kind {
            return Err(Error::invalid_parameter(format!(
                "expected a JSON {kind}, but got a JSON {}",
                self.kind()
            )));
        }
        self.children()
    }

    /// For those who take no text from an array's elements, which may therefore have `\u0000`.
    fn elements(self) -> Result<Vec<Node<'a>>> {
        Ok(match self {
            Node::Written(text) if self.kind() == "array" => {
                unread_elements(text)?.into_iter().map(|raw| Node::Written(raw.text)).collect()
            }
            _ => self.children_of("array")?.into_iter().map(|(_, node)| node).collect(),
        })
    }

    fn member(self, name: &str) -> Result<Option<Node<'a>>> {
        if let Node::Tree(json) = self {
            return Ok(json.member(name).map(Node::Tree));
        }
        Ok(self.children()?.into_iter().rfind(|(key, _)| key.as_deref() == Some(name)).map(|(_, node)| node))
    }

    fn element(self, index: i64) -> Result<Option<Node<'a>>> {
        let elements = if self.kind() == "array" { self.children()? } else { Vec::new() };
        Ok(elements.get(from_either_end(index, elements.len()) as usize).map(|(_, node)| *node))
    }
}

pub(super) fn from_either_end(index: i64, length: usize) -> i64 {
    if index < 0 { index + length as i64 } else { index }
}

fn step(sides: &[Value]) -> Result<Option<Node<'_>>> {
    match (Node::of(&sides[0]), &sides[1]) {
        // PostgreSQL stores a lone scalar as an array of one, and it shows.
        (scalar @ Node::Tree(json), Value::Int(0 | -1)) if is_scalar(json) => Ok(Some(scalar)),
        (node, Value::Int(index)) => node.element(*index),
        (node, key) => node.member(key.text()),
    }
}

fn follow<'a>(json: &'a Value, path: &[Value]) -> Result<Option<Node<'a>>> {
    path.iter().try_fold(Some(Node::of(json)), |node, step| {
        match node.zip(step.non_null().map(Value::text)) {
            Some((node, key)) if node.kind() == "object" => node.member(key),
            Some((node, index)) => {
                index.trim_ascii_start().parse().map_or(Ok(None), |index| node.element(index))
            }
            None => Ok(None),
        }
    })
}

/// A string loses its quotes, and null becomes NULL.
fn as_text(node: Option<Node>) -> Result<Value> {
    Ok(match node.filter(|node| node.kind() != "null") {
        None => Value::Null,
        Some(Node::Tree(Json::String(text))) => text.clone().into(),
        Some(Node::Tree(json)) => json.to_string().into(),
        Some(Node::Written(text)) if text.starts_with('"') => as_text(Some(Node::Tree(&text.parse()?)))?,
        Some(Node::Written(text)) => text.into(),
    })
}

fn each(json: &[Value], kind: &str, row: impl Fn(Option<Text>, Node) -> Result<Value>) -> Result<Rows> {
    let children = Node::of(&json[0]).children_of(kind)?;
    rows(governor::paced(children).map(|(key, node)| row(key, node)).collect::<Result<Vec<_>>>()?)
}

/// The fields of the record that is to be populated, which is the first argument.
fn shape(base: &Value, call: &Call) -> Result<Vec<Attribute>> {
    match (call.argument(0), base) {
        (ty, _) if ty.composite_id().is_some() => composite::attributes(ty, call.environment),
        (Type::RECORD, Value::Record(fields)) => {
            let attribute = |it: &Field| Attribute {
                name: it.name.clone(),
                ty: it.ty,
                modifier: crate::NO_MODIFIER,
                domain: None,
            };
            Ok(fields.iter().map(attribute).collect())
        }
        (Type::RECORD, _) => Err(Error::unsupported("populating a NULL of the type record")),
        _ => Err(Error::new(
            code::DATATYPE_MISMATCH,
            format!("first argument of {} must be a row type", call.function.name),
        )),
    }
}

fn populate_record(all: &[Value], call: &Call) -> Result<Value> {
    let shape = shape(&all[0], call)?;
    if all[1].is_null() { Ok(all[0].clone()) } else { populated(&shape, &all[0], Node::of(&all[1]), call) }
}

fn populate_recordset(all: &[Value], call: &Call) -> Result<Rows> {
    let shape = shape(&all[0], call)?;
    if all[1].is_null() {
        rows([])
    } else {
        each(&all[1..], "array", |_, node| populated(&shape, &all[0], node, call))
    }
}

/// `base`, with the fields that an object has members for taken from those.
fn populated(shape: &[Attribute], base: &Value, object: Node, call: &Call) -> Result<Value> {
    let (members, mut fields) = (object.children_of("object")?, Vec::new());
    for (place, attribute) in shape.iter().enumerate() {
        governor::work(members.len());
        let known = base.non_null().map_or(&Value::Null, |base| &base.record()[place].value);
        let value = match members.iter().rfind(|(key, _)| key.as_ref() == Some(&attribute.name)) {
            Some((_, node)) => converted(*node, attribute.ty, known, call)?,
            None => known.clone(),
        };
        fields.push(attribute.holding(value, call.environment)?);
    }
    Value::new_record(fields.into())
}

fn converted(node: Node, ty: Type, base: &Value, call: &Call) -> Result<Value> {
    let not_an_array = || Error::new(code::INVALID_TEXT_REPRESENTATION, "expected JSON array");
    match (node.kind(), ty.element()) {
        ("null", _) => Ok(Value::Null),
        _ if matches!(ty, Type::JSON | Type::JSONB) => {
            parse_text(ty, &to_text(&node.value(), ty, call.environment)?, call.environment)
        }
        ("array", Some(element)) => {
            let children = node.children()?;
            let is_nested = children.first().is_some_and(|(_, first)| first.kind() == "array");
            let item = |(_, child): &(_, Node)| match child.kind() {
                "array" if is_nested => converted(*child, ty, &Value::Null, call),
                _ if is_nested => Err(not_an_array()),
                _ => converted(*child, element, &Value::Null, call),
            };
            let items = governor::paced(&children).map(item).collect::<Result<_>>()?;
            let malformed = |_| Error::new(code::INVALID_TEXT_REPRESENTATION, "malformed JSON array");
            crate::array::check_vector(Value::new_array(items).map_err(malformed)?, ty)
        }
        ("string", _) => parse_text(ty, as_text(Some(node))?.text(), call.environment),
        (_, Some(_)) => Err(not_an_array()),
        _ if ty.composite_id().is_some() => {
            populated(&composite::attributes(ty, call.environment)?, base, node, call)
        }
        _ => parse_text(ty, as_text(Some(node))?.text(), call.environment),
    }
}
fn document(text: &str, call: &Call) -> Result<Value> {
    parse_text(call.result(), text, call.environment)
}

fn convert(value: &[Value], call: &Call) -> Result<Value> {
    document(&render(&value[0], call.argument(0), call)?, call)
}

fn string(text: &str) -> String {
    Json::String(text.into()).to_string()
}

/// Any SQL value as the text of a JSON document.
fn render(value: &Value, ty: Type, call: &Call) -> Result<String> {
    governor::work(1);
    let text = || to_text(value, ty, call.environment);
    let rendered = match value {
        Value::Null => "null".into(),
        Value::Bool(truth) => truth.to_string(),
        Value::Array(elements) => {
            let inner = |element: &Value| {
                if matches!(element, Value::Array(_)) { ty } else { ty.element_or_self() }
            };
            let elements = elements.iter().map(|element| render(element, inner(element), call));
            enclose(["[", ",", "]"], elements)?
        }
        Value::Record(fields) if ty.subtype().is_none() => {
            let member = |field: &Field| {
                Ok(format!("{}:{}", string(&field.name), render(&field.value, field.ty, call)?))
            };
            enclose(["{", ",", "}"], fields.iter().map(member))?
        }
        Value::Float(number) if number.is_finite() => text()?,
        Value::Numeric(number) if number.is_finite() => text()?,
        Value::Int(moment) if matches!(ty, Type::TIMESTAMP | Type::TIMESTAMPTZ) => {
            let zone = (ty == Type::TIMESTAMPTZ).then(|| call.environment.time_zone());
            string(&calendar::timestamp_text(*moment, zone.as_ref(), true))
        }
        _ if ty.is_integer() || matches!(ty, Type::JSON | Type::JSONB) => text()?,
        Value::Text(pairs) if ty == Type::HSTORE => crate::hstore::parse(pairs)?.to_string(),
        _ => string(&text()?),
    };
    check_size(1, rendered.len()).map(|()| rendered)
}

/// Joins parts within brackets. Each is freed as soon as it has been copied, between two checkpoints.
fn enclose(
    [open, separator, close]: [&str; 3],
    parts: impl Iterator<Item = Result<String>>,
) -> Result<String> {
    let mut text = String::from(open);
    for (place, part) in parts.enumerate() {
        text += if place > 0 { separator } else { "" };
        append(&mut text, &part?)?;
    }
    Ok(text + close)
}

fn append(text: &mut String, part: &str) -> Result<()> {
    check_length(text.len() + part.len())?;
    governor::work_on_bytes(part.len());
    text.push_str(part);
    Ok(())
}

/// Renders a call's arguments, or those of all an aggregate's rows.
fn render_all(values: &[Value], call: &Call) -> impl Iterator<Item = Result<String>> {
    values.iter().zip(call.function.arguments.iter().cycle()).map(|(value, &ty)| render(value, ty, call))
}

fn build_array(values: &[Value], call: &Call) -> Result<Value> {
    let structured = |value: &Value| {
        matches!(value, Value::Array(_) | Value::Record(_)) && call.argument(0).subtype().is_none()
    };
    let mut text = String::from("[");
    for (place, (value, element)) in values.iter().zip(render_all(values, call)).enumerate() {
        if place > 0 {
            text += if call.function.name == "json_agg" && structured(value) { ", \n " } else { ", " };
        }
        append(&mut text, &element?)?;
    }
    document(&(text + "]"), call)
}

fn object_of([open, close]: [&str; 2], values: &[Value], call: &Call) -> Result<Value> {
    if call.function.arguments.iter().step_by(2).any(|&key| key == Type::JSON || key == Type::JSONB) {
        return Err(Error::invalid_parameter("key value must be scalar, not array, composite, or json"));
    }
    let member = |pair: &[Value], types: &[Type]| -> Result<String> {
        let rendered = pair.iter().zip(types).map(|(value, &ty)| render(value, ty, call));
        match &rendered.collect::<Result<Vec<_>>>()?[..] {
            [key, _] if key == "null" => Err(Error::invalid_parameter("key must not be null")),
            [key, _] if key.starts_with(['[', '{']) => {
                Err(Error::invalid_parameter("key value must be scalar"))
            }
            [key, value] if key.starts_with('"') => Ok(format!("{key} : {value}")),
            [key, value] => Ok(format!("\"{key}\" : {value}")),
            _ => Err(Error::invalid_parameter("argument list must have even number of elements")),
        }
    };
    let pairs = values.chunks(2).zip(call.function.arguments.chunks(2).cycle());
    document(&enclose([open, ", ", close], pairs.map(|(pair, types)| member(pair, types)))?, call)
}

/// From keys and values in turn, from pairs of them, or from an array of each.
fn object_of_texts(arrays: &[Value], call: &Call) -> Result<Value> {
    let shapes = Vec::from_iter(arrays.iter().map(crate::value::dimensions));
    let texts = match (&shapes[0][..], arrays) {
        ([] | [_] | [_, 2], [both]) if both.elements().len() % 2 == 0 => both.elements(),
        ([] | [_], [keys, values]) if shapes[0] == shapes[1] => {
            keys.elements().into_iter().zip(values.elements()).flat_map(<[Value; 2]>::from).collect()
        }
        _ => {
            return Err(Error::new(
                code::ARRAY_SUBSCRIPT_ERROR,
                "the arrays do not hold pairs of a key and a value",
            ));
        }
    };
    let member = |pair: &[Value]| {
        let null = || Error::new(code::NULL_VALUE_NOT_ALLOWED, "null value not allowed for object key");
        let key = string(pair[0].non_null().ok_or_else(null)?.text());
        Ok(format!("{key} : {}", render(&pair[1], Type::TEXT, call)?))
    };
    document(&enclose(["{", ", ", "}"], texts.chunks(2).map(member))?, call)
}

fn object_aggregate(values: &[Value], call: &Call) -> Result<Value> {
    if values.is_empty() { Ok(Value::Null) } else { object_of(["{ ", " }"], values, call) }
}

fn is_scalar(json: &Json) -> bool {
    !matches!(json, Json::Array(_) | Json::Object(_))
}

fn contains(outer: &Json, inner: &Json) -> bool {
    governor::work(1);
    match (outer, inner) {
        (Json::Object(_), Json::Object(members)) => {
            members.iter().all(|(key, wanted)| outer.member(key).is_some_and(|found| contains(found, wanted)))
        }
        (Json::Array(found), Json::Array(wanted)) => {
            wanted.iter().all(|wanted| found.iter().any(|found| contains(found, wanted)))
        }
        _ => outer == inner,
    }
}

/// At the top, an array also contains each of its scalars.
fn document_contains(outer: &Json, inner: &Json) -> bool {
    match outer {
        Json::Array(elements) if is_scalar(inner) => elements.contains(inner),
        _ => contains(outer, inner),
    }
}

fn has_key(json: &Value, key: &Value) -> bool {
    json.json().member(key.text()).is_some()
        || document_contains(json.json(), &Json::String(key.text().into()))
}

fn searching(table: &mut Table) {
    table.scalar("@>(jsonb, jsonb) bool", |sides, _| {
        Ok(document_contains(sides[0].json(), sides[1].json()).into())
    });
    table.scalar("<@(jsonb, jsonb) bool", |sides, _| {
        Ok(document_contains(sides[1].json(), sides[0].json()).into())
    });
    table.scalar("?,jsonb_exists(jsonb, text) bool", |sides, _| Ok(has_key(&sides[0], &sides[1]).into()));
    table.scalar("?|,jsonb_exists_any(jsonb, _text) bool", |sides, _| {
        Ok(sides[1].elements().iter().filter_map(Value::non_null).any(|key| has_key(&sides[0], key)).into())
    });
    table.scalar("?&,jsonb_exists_all(jsonb, _text) bool", |sides, _| {
        Ok(sides[1].elements().iter().filter_map(Value::non_null).all(|key| has_key(&sides[0], key)).into())
    });
    table.scalar("jsonb_pretty(jsonb) text", |json, _| {
        let mut text = String::new();
        json[0].json().write(&mut text, Some(0)).expect("a string takes any write");
        Ok(text.into())
    });
}

enum Edit {
    Delete,
    Set { new: Json, create: bool },
    Insert { new: Json, after: bool },
}

fn editing(table: &mut Table) {
    table.scalar("||(jsonb, jsonb) jsonb", |sides, _| {
        let elements = |json: &Json| {
            if let Json::Array(elements) = json { elements.clone() } else { vec![json.clone()] }
        };
        Ok(match (sides[0].json(), sides[1].json()) {
            (Json::Object(left), Json::Object(right)) => Json::object([&left[..], right].concat()),
            (left, right) => Json::Array([elements(left), elements(right)].concat()).checked()?,
        }
        .into())
    });
    table.scalar("-(jsonb, text) jsonb", |sides, _| without(sides[0].json(), &sides[1..]));
    table.scalar("-(jsonb, _text) jsonb", |sides, _| without(sides[0].json(), &sides[1].elements()));
    table.scalar("-(jsonb, int4) jsonb", |sides, _| {
        Node::of(&sides[0]).children_of("array")?;
        edited(&sides[0], &[sides[1].int().to_string().into()], Edit::Delete)
    });
    table.scalar("#-(jsonb, _text) jsonb", |sides, _| edited(&sides[0], &sides[1].elements(), Edit::Delete));
    table.scalar("jsonb_set(jsonb, _text, jsonb, bool?) jsonb", |all, _| {
        edited(
            &all[0],
            &all[1].elements(),
            Edit::Set { new: all[2].json().clone(), create: all.get(3).is_none_or(Value::bool) },
        )
    });
    table.scalar("jsonb_set_lax(jsonb, _text, jsonb, bool?, text?) jsonb lax", set_lax);
    table.scalar("jsonb_insert(jsonb, _text, jsonb, bool?) jsonb", |all, _| {
        edited(
            &all[0],
            &all[1].elements(),
            Edit::Insert { new: all[2].json().clone(), after: all.get(3).is_some_and(Value::bool) },
        )
    });
    table.scalar("json_strip_nulls(json) json", |json, _| {
        compact_without_nulls(Node::of(&json[0])).map(Value::from)
    });
    table.scalar("jsonb_strip_nulls(jsonb) jsonb", |json, _| Ok(strip_nulls(json[0].json()).into()));
}

/// As `jsonb_set`, but a fifth argument says what a NULL in place of the new value does.
fn set_lax(all: &[Value], _: &Call) -> Result<Value> {
    if [0, 1, 3].iter().any(|&place| all.get(place).is_some_and(Value::is_null)) {
        return Ok(Value::Null);
    }
    let set = |new| Edit::Set { new, create: all.get(3).is_none_or(Value::bool) };
    let treatment = all.get(4).map_or(Some("use_json_null"), |it| it.non_null().map(Value::text));
    let edit = match (treatment, all[2].non_null()) {
        (Some(_), Some(new)) => set(new.json().clone()),
        (Some("use_json_null"), _) => set(Json::Null),
        (Some("delete_key"), _) => Edit::Delete,
        (Some("return_target"), _) => return Ok(all[0].clone()),
        (Some("raise_exception"), _) => {
            return Err(Error::new(code::NULL_VALUE_NOT_ALLOWED, "JSON value must not be null"));
        }
        _ => return Err(Error::invalid_parameter("unrecognized null_value_treatment")),
    };
    edited(&all[0], &all[1].elements(), edit)
}

fn without(json: &Json, keys: &[Value]) -> Result<Value> {
    let (mut json, named) = (json.clone(), |text: &Text| keys.contains(&text.clone().into()));
    match &mut json {
        Json::Object(members) => members.retain(|(key, _)| !named(key)),
        Json::Array(elements) => {
            elements.retain(|element| !matches!(element, Json::String(text) if named(text)))
        }
        _ => return Err(Error::invalid_parameter("cannot delete from scalar")),
    }
    Ok(json.into())
}

fn strip_nulls(json: &Json) -> Json {
    governor::work(1);
    match json {
        Json::Array(elements) => Json::Array(elements.iter().map(strip_nulls).collect()),
        Json::Object(members) => {
            let kept = members.iter().filter(|(_, member)| *member != Json::Null);
            Json::Object(kept.map(|(key, member)| (key.clone(), strip_nulls(member))).collect())
        }
        scalar => scalar.clone(),
    }
}

fn compact_without_nulls(node: Node) -> Result<String> {
    let kept = node.children()?.into_iter().filter(|(key, child)| key.is_none() || child.kind() != "null");
    let child = |(key, child): (Option<Text>, Node)| {
        Ok(key.map_or(String::new(), |key| string(&key) + ":") + &compact_without_nulls(child)?)
    };
    let children = kept.map(child).collect::<Result<Vec<_>>>()?.join(",");
    Ok(match node.kind() {
        "object" => format!("{{{children}}}"),
        "array" => format!("[{children}]"),
        "string" => string(as_text(Some(node))?.text()),
        _ => node.value().text().into(),
    })
}

fn edited(json: &Value, path: &[Value], edit: Edit) -> Result<Value> {
    let mut json = json.json().clone();
    if is_scalar(&json) {
        return Err(Error::invalid_parameter("cannot change a path in a scalar"));
    }
    // PostgreSQL does not look at the path of an edit that could change nothing.
    if json.children().next().is_some() || !matches!(edit, Edit::Delete | Edit::Set { create: false, .. }) {
        edit.apply(&mut json, path)?;
    }
    json.checked().map(Value::from)
}

impl Edit {
    /// A path that leads nowhere changes nothing.
    fn apply(self, json: &mut Json, path: &[Value]) -> Result<()> {
        let Some((step, rest)) = path.split_first() else { return Ok(()) };
        let step = step
            .non_null()
            .ok_or_else(|| Error::new(code::NULL_VALUE_NOT_ALLOWED, "path element is null"))?
            .text();
        match json {
            Json::Object(members) => match (members.iter().position(|(key, _)| key == step), self) {
                (Some(index), edit) if !rest.is_empty() => edit.apply(&mut members[index].1, rest)?,
                (Some(index), Edit::Delete) => drop(members.remove(index)),
                (Some(index), Edit::Set { new, .. }) => members[index].1 = new,
                (Some(_), Edit::Insert { .. }) => {
                    return Err(Error::invalid_parameter("cannot replace existing key"));
                }
                (None, Edit::Set { new, create: true } | Edit::Insert { new, .. }) if rest.is_empty() => {
                    *json = Json::object(members.drain(..).chain([(step.into(), new)]).collect());
                }
                (None, _) => {}
            },
            Json::Array(elements) => {
                let index: i32 =
                    step.trim_ascii_start().parse().map_err(|_| Error::invalid_input(Type::INT4, step))?;
                let index = from_either_end(index.into(), elements.len());
                let place = index.clamp(0, elements.len() as i64) as usize;
                match (elements.get_mut(index as usize), self) {
                    (Some(element), edit) if !rest.is_empty() => edit.apply(element, rest)?,
                    (Some(_), Edit::Delete) => drop(elements.remove(place)),
                    (Some(element), Edit::Set { new, .. }) => *element = new,
                    (Some(_), Edit::Insert { new, after }) => {
                        elements.insert(place + usize::from(after), new)
                    }
                    (None, Edit::Set { new, create: true } | Edit::Insert { new, .. }) if rest.is_empty() => {
                        elements.insert(place, new);
                    }
                    (None, _) => {}
                }
            }
            _ => {}
        }
        Ok(())
    }
}

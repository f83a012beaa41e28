//! The functions and operators of the extension `pg_trgm`.

use search::trigram;

use super::function::{Call, Table};
use crate::text_search::{alphabet, setting};
use crate::{Environment, Result, Type, Value, parse_text};

const SIMILARITY_THRESHOLD: &str = "pg_trgm.similarity_threshold";

pub(super) fn define(table: &mut Table) {
    table.scalar("similarity,word_similarity,strict_word_similarity(text, text) float4", |sides, call| {
        Ok(f64::from(measure(sides, call)?).into())
    });
    table.scalar("<->,<<->,<->>,<<<->,<->>>(text, text) float4", |sides, call| {
        Ok(f64::from(1.0 - measure(sides, call)?).into())
    });
    table.scalar("%,<%,%>,<<%,%>>(text, text) bool stable", |sides, call| {
        Ok((f64::from(measure(sides, call)?) >= threshold(call.function.name, call.environment)?).into())
    });
    table.scalar("show_trgm(text) _text", |text, call| {
        Ok(Value::from_iter(trigram::show(text[0].text(), &alphabet(call.environment)?)))
    });
    table.scalar("show_limit() float4 stable", |_, call| limit(call));
    table.scalar("set_limit(float4) float4 volatile", |new, call| {
        let arguments = [SIMILARITY_THRESHOLD.into(), call.text_of(new, 0)?.into(), false.into()];
        call.environment.inquire("set_config", &arguments).and_then(|_| limit(call))
    });
}

fn limit(call: &Call) -> Result<Value> {
    Ok(f64::from(threshold("%", call.environment)? as f32).into())
}

/// The kind of similarity that the call's function or operator is about.
fn measure(sides: &[Value], call: &Call) -> Result<f32> {
    let (left, right, alphabet) = (sides[0].text(), sides[1].text(), &alphabet(call.environment)?);
    Ok(match call.function.name {
        "word_similarity" | "<%" | "<<->" => trigram::word_similarity(left, right, false, alphabet),
        "%>" | "<->>" => trigram::word_similarity(right, left, false, alphabet),
        "strict_word_similarity" | "<<%" | "<<<->" => trigram::word_similarity(left, right, true, alphabet),
        "%>>" | "<->>>" => trigram::word_similarity(right, left, true, alphabet),
        _ => trigram::similarity(left, right, alphabet),
    })
}

/// The similarity from which on this operator holds.
pub(crate) fn threshold(operator: &str, environment: &dyn Environment) -> Result<f64> {
    let name = match operator {
        "%" => SIMILARITY_THRESHOLD,
        "<%" | "%>" => "pg_trgm.word_similarity_threshold",
        _ => "pg_trgm.strict_word_similarity_threshold",
    };
    Ok(parse_text(Type::FLOAT8, setting(name, environment)?.text(), environment)?.float())
}

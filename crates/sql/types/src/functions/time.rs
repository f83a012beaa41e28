//! Arithmetic on dates, times and intervals, and their fields.

use super::function::{Call, Table};
use super::series;
use crate::calendar::interval::{MONTH_DAYS, Unit};
use crate::calendar::{self, Civil, DAY, HOUR, MINUTE, SECOND, UNIX_EPOCH, is_finite, is_finite_date, split};
use crate::cast::float_to_integer;
use crate::{Cast, Error, Interval, Numeric, Result, TimeZone, Type, Value, code};

pub(super) fn define(table: &mut Table) {
    clocks(table);
    dates(table);
    timestamps(table);
    intervals(table);
    fields(table);
    constructors(table);
}

impl Call<'_> {
    /// The zone on whose calendar this call counts: the session's, if it involves a `timestamptz`.
    pub(super) fn zone(&self) -> TimeZone {
        let zoned =
            self.function.arguments.contains(&Type::TIMESTAMPTZ) || self.result() == Type::TIMESTAMPTZ;
        if zoned { self.environment.time_zone() } else { TimeZone::UTC }
    }
}

fn clocks(table: &mut Table) {
    table.scalar("now,transaction_timestamp() timestamptz stable", |_, call| {
        Ok((call.environment.transaction_time() + UNIX_EPOCH).into())
    });
    table.scalar("statement_timestamp() timestamptz stable", |_, call| {
        Ok((call.environment.statement_time() + UNIX_EPOCH).into())
    });
    table.scalar("clock_timestamp() timestamptz volatile", |_, call| {
        Ok((call.environment.clock_time() + UNIX_EPOCH).into())
    });
}

fn add_days(date: &Value, days: i64) -> Result<Value> {
    if is_finite_date(date.int()) {
        calendar::checked_date(date.int() + days).map(Value::Int)
    } else {
        Ok(date.clone())
    }
}

fn at_time(date: &Value, time: &Value) -> Result<Value> {
    let midnight = calendar::date_to_timestamp(date.int())?;
    calendar::add(midnight, Interval::of_micros(time.int()), &TimeZone::UTC).map(Value::Int)
}

fn infinite_difference(what: &str) -> Error {
    Error::new(code::DATETIME_FIELD_OVERFLOW, format!("cannot subtract infinite {what}"))
}

fn dates(table: &mut Table) {
    table.scalar("+(date, int4) date", |sides, _| add_days(&sides[0], sides[1].int()));
    table.scalar("+(int4, date) date", |sides, _| add_days(&sides[1], sides[0].int()));
    table.scalar("-(date, int4) date", |sides, _| add_days(&sides[0], -sides[1].int()));
    table.scalar("-(date, date) int4", |sides, _| match (sides[0].int(), sides[1].int()) {
        (left, right) if is_finite_date(left) && is_finite_date(right) => Ok((left - right).into()),
        _ => Err(infinite_difference("dates")),
    });
    table.scalar("+(date, time) timestamp", |sides, _| at_time(&sides[0], &sides[1]));
    table.scalar("+(time, date) timestamp", |sides, _| at_time(&sides[1], &sides[0]));
    table.scalar("-(time, time) interval", |sides, _| {
        Ok(Interval::of_micros(sides[0].int() - sides[1].int()).into())
    });
    table.scalar("isfinite(date) bool", |date, _| Ok(is_finite_date(date[0].int()).into()));
}

/// Moves the argument at `index` by an interval.
fn moved(sides: &[Value], index: usize, by: Interval, call: &Call) -> Result<Value> {
    let moment = match (call.argument(index), sides[index].int()) {
        (Type::TIME, time) => return Ok((time + by.micros % DAY).rem_euclid(DAY).into()),
        (Type::DATE, date) => calendar::date_to_timestamp(date)?,
        (_, timestamp) => timestamp,
    };
    calendar::add(moment, by, &call.zone()).map(Value::Int)
}

fn timestamps(table: &mut Table) {
    macro_rules! movable {
        ($ty:literal, $result:literal) => {
            table.scalar(concat!("+(", $ty, ", interval) ", $result), |all, call| {
                moved(all, 0, all[1].interval(), call)
            });
            table.scalar(concat!("+(interval, ", $ty, ") ", $result), |all, call| {
                moved(all, 1, all[0].interval(), call)
            });
            table.scalar(concat!("-(", $ty, ", interval) ", $result), |all, call| {
                moved(all, 0, all[1].interval().negate()?, call)
            });
        };
    }
    movable!("date", "timestamp");
    movable!("time", "time");
    movable!("timestamp", "timestamp");
    movable!("timestamptz", "timestamptz stable");
    table.scalar("-(T, T) interval | timestamp timestamptz", |sides, _| {
        if !sides.iter().all(|side| is_finite(side.int())) {
            return Err(infinite_difference("timestamps"));
        }
        let micros =
            sides[0].int().checked_sub(sides[1].int()).ok_or_else(|| calendar::overflow("interval"))?;
        Ok(Interval { months: 0, days: (micros / DAY) as i32, micros: micros % DAY }.into())
    });
    table.scalar("age(timestamp, timestamp) interval", |sides, _| {
        age(sides[0].int(), sides[1].int(), &TimeZone::UTC).map(Value::from)
    });
    // PostgreSQL calls this one immutable too, but its answer does depend on the time zone.
    table.scalar("age(timestamptz, timestamptz) interval stable", |sides, call| {
        age(sides[0].int(), sides[1].int(), &call.zone()).map(Value::from)
    });
    table.scalar("age(T) interval stable | timestamp timestamptz", |moment, call| {
        let now = calendar::to_local(
            call.environment.transaction_time() + UNIX_EPOCH,
            &call.environment.time_zone(),
        )?;
        age(calendar::from_local(split(now).0 * DAY, &call.zone())?, moment[0].int(), &call.zone())
            .map(Value::from)
    });
    table.scalar("timezone(T, timestamptz) timestamp | text interval", |all, _| {
        calendar::to_local(all[1].int(), &zone_argument(&all[0])?).map(Value::Int)
    });
    table.scalar("timezone(T, timestamp) timestamptz | text interval", |all, _| {
        calendar::from_local(all[1].int(), &zone_argument(&all[0])?).map(Value::Int)
    });
    table.scalar("isfinite(T) bool | timestamp timestamptz", |moment, _| {
        Ok(is_finite(moment[0].int()).into())
    });
    table.scalar("overlaps(T, T, T, T) bool lax | time timestamp timestamptz", |ends, _| {
        Ok(overlaps(ends).into())
    });
    table.scalar("date_bin(interval, T, T) T | timestamp timestamptz", date_bin);
    table.set("generate_series(T, T, interval) T stable | timestamp timestamptz", |all, call| {
        let (step, zone) = (all[2].interval(), call.zone());
        series(all[0].clone(), all[1].clone(), step.span().signum() as i64, move |last| {
            calendar::add(last.int(), step, &zone).ok().map(Value::Int)
        })
    });
}

/// Here a bare number is a POSIX offset, which counts westwards.
fn zone_argument(zone: &Value) -> Result<TimeZone> {
    match zone {
        Value::Interval(offset) => calendar::time_zone(&offset.zone_name()?),
        _ if zone.text().parse::<f64>().is_ok() => calendar::time_zone(&format!("UTC{}", zone.text())),
        _ => calendar::abbreviated_zone(zone.text()).map_or_else(|| calendar::time_zone(zone.text()), Ok),
    }
}

/// Subtracts field by field, borrowing days by the length of the earlier month. The earlier instant
/// may have the later local time, when the clocks have been put back in between.
fn age(later: i64, earlier: i64, zone: &TimeZone) -> Result<Interval> {
    if !is_finite(later) || !is_finite(earlier) {
        return Err(calendar::overflow("timestamp"));
    }
    if later < earlier {
        return age(earlier, later, zone)?.negate();
    }
    let (later, earlier) = (calendar::to_local(later, zone)?, calendar::to_local(earlier, zone)?);
    let [to, from] = [later, earlier].map(|moment| Civil::from_date(split(moment).0));
    let (borrowed, micros) = split(split(later).1 - split(earlier).1);
    let (months, days) = ((to.year - from.year) * 12 + to.month - from.month, to.day - from.day + borrowed);
    let (months, days) = if days < 0 { (months - 1, days + from.days_in_month()) } else { (months, days) };
    Interval::new(months.into(), days.into(), micros.into())
}

/// Two periods overlap if they start together, or the later starts before the earlier ends. None if NULLs hide that.
fn overlaps(ends: &[Value]) -> Option<bool> {
    let mut periods =
        [&ends[..2], &ends[2..]].map(|ends| ((&ends[0]).min(&ends[1]), (&ends[0]).max(&ends[1])));
    periods.sort();
    let [(first_start, first_end), (second_start, second_end)] = periods;
    match (second_start.non_null()? == first_start, second_start < first_end.non_null()?) {
        (false, true) => Some(true),
        (together, _) => second_end.non_null().map(|_| together),
    }
}

fn date_bin(arguments: &[Value], _: &Call) -> Result<Value> {
    let (stride, moment, origin) = (arguments[0].interval(), arguments[1].int(), arguments[2].int());
    if !is_finite(moment) {
        return Ok(moment.into());
    }
    if stride.months != 0 {
        return Err(Error::unsupported("binning by an interval that contains months or years"));
    }
    if stride.span() <= 0 || !is_finite(origin) {
        return Err(calendar::overflow("stride or origin"));
    }
    let start = i128::from(moment) - (i128::from(moment) - i128::from(origin)).rem_euclid(stride.span());
    calendar::timestamp(0, start.try_into().unwrap_or(i64::MIN)).map(Value::Int)
}

fn intervals(table: &mut Table) {
    table.scalar("+(interval, interval) interval", |sides, _| {
        Ok(sides[0].interval().plus(sides[1].interval())?.into())
    });
    table.scalar("-(interval, interval) interval", |sides, _| {
        Ok(sides[0].interval().plus(sides[1].interval().negate()?)?.into())
    });
    table.scalar("-(interval) interval", |span, _| Ok(span[0].interval().negate()?.into()));
    table.scalar("*(interval, float8) interval", |all, _| {
        Ok(all[0].interval().scale(|part| part * all[1].float())?.into())
    });
    table.scalar("*(float8, interval) interval", |all, _| {
        Ok(all[1].interval().scale(|part| part * all[0].float())?.into())
    });
    table.scalar("/(interval, float8) interval", |sides, _| match sides[1].float() {
        0.0 => Err(Error::division_by_zero()),
        divisor => Ok(sides[0].interval().scale(|part| part / divisor)?.into()),
    });
    table.scalar("justify_hours(interval) interval", |span, _| {
        let [months, days, micros] = span[0].interval().parts();
        let (days, micros) = carry(days, micros, DAY);
        Ok(Interval::new(months, days, micros)?.into())
    });
    table.scalar("justify_days(interval) interval", |span, _| {
        let [months, days, micros] = span[0].interval().parts();
        let (months, days) = carry(months, days, MONTH_DAYS);
        Ok(Interval::new(months, days, micros)?.into())
    });
    table.scalar("justify_interval(interval) interval", |span, _| {
        let (days, micros) = carry(0, span[0].interval().span(), DAY);
        let (months, days) = carry(0, days, MONTH_DAYS);
        Ok(Interval::new(months, days, micros)?.into())
    });
}

/// The same amount with fewer than `ratio` small units, and one sign for both.
fn carry(large: i128, small: i128, ratio: i64) -> (i128, i128) {
    let total = large * i128::from(ratio) + small;
    (total / i128::from(ratio), total % i128::from(ratio))
}

fn fields(table: &mut Table) {
    table.scalar("extract(text, T) numeric | date time timestamp interval", extract);
    table.scalar("extract(text, timestamptz) numeric stable", extract);
    table.scalar("date_part(text, T) float8 | date time timestamp interval", date_part);
    table.scalar("date_part(text, timestamptz) float8 stable", date_part);
    table.scalar("date_trunc(text, timestamp) timestamp", truncate);
    table.scalar("date_trunc(text, timestamptz, text?) timestamptz stable", truncate);
    table.scalar("date_trunc(text, interval) interval", |all, _| {
        let (name, Interval { months, days, micros }) =
            (all[0].text().to_ascii_lowercase(), all[1].interval());
        Ok(match Unit::named(&name) {
            Some(Unit::Micros(size)) => Interval { months, days, micros: micros - micros % size },
            Some(Unit::Days(1)) => Interval { months, days, micros: 0 },
            Some(Unit::Months(size)) => {
                Interval { months: months - months % size as i32, days: 0, micros: 0 }
            }
            _ => return Err(bad_unit(&name, Type::INTERVAL)),
        }
        .into())
    });
}

fn bad_unit(name: &str, ty: Type) -> Error {
    let others = [
        "epoch",
        "dow",
        "isodow",
        "doy",
        "isoyear",
        "julian",
        "timezone",
        "timezone_hour",
        "timezone_minute",
    ];
    if Unit::named(name).is_some() || others.contains(&name) {
        Error::new(code::FEATURE_NOT_SUPPORTED, format!("unit \"{name}\" not supported for type {ty}"))
    } else {
        Error::invalid_parameter(format!("unit \"{name}\" not recognized for type {ty}"))
    }
}

fn truncate(arguments: &[Value], call: &Call) -> Result<Value> {
    let (name, moment) = (arguments[0].text().to_ascii_lowercase(), arguments[1].int());
    if !is_finite(moment) {
        return Ok(moment.into());
    }
    let zone = arguments.get(2).map_or_else(|| Ok(call.zone()), zone_argument)?;
    let (date, time) = split(calendar::to_local(moment, &zone)?);
    let first_day = match Unit::named(&name).ok_or_else(|| bad_unit(&name, call.result()))? {
        Unit::Micros(size) => return Ok((moment - time % size).into()),
        Unit::Days(1) => date,
        Unit::Days(_) => date - (calendar::weekday(date) + 6) % 7,
        Unit::Months(size) => {
            // Decades start with year 0, but centuries and millennia with year 1.
            let (civil, origin) = (Civil::from_date(date), if size > 120 { 12 } else { 0 });
            let months = (civil.year * 12 + civil.month - 1 - origin).div_euclid(size) * size + origin;
            Civil::first_of(months.div_euclid(12), months.rem_euclid(12) + 1)
        }
    };
    calendar::from_local(calendar::timestamp(first_day, 0)?, &zone).map(Value::Int)
}

fn date_part(arguments: &[Value], call: &Call) -> Result<Value> {
    let field = match call.argument(1) {
        Type::DATE => {
            let midnight = calendar::date_to_timestamp(arguments[1].int())?;
            field(arguments[0].text(), &midnight.into(), Type::TIMESTAMP, &TimeZone::UTC)?
        }
        _ => extract(arguments, call)?,
    };
    Cast::explicit(Type::NUMERIC, Type::FLOAT8)?.apply(field, call.environment)
}

fn extract(arguments: &[Value], call: &Call) -> Result<Value> {
    field(arguments[0].text(), &arguments[1], call.argument(1), &call.zone())
}

fn field(name: &str, value: &Value, ty: Type, zone: &TimeZone) -> Result<Value> {
    let name = &name.to_ascii_lowercase();
    let field = match ty {
        Type::INTERVAL => interval_field(name, value.interval()),
        Type::TIME if name == "epoch" => Some(seconds(value.int().into())),
        Type::TIME => time_field(name, value.int()),
        Type::DATE if is_finite_date(value.int()) => date_field(name, value.int()).map(Numeric::from),
        Type::TIMESTAMP | Type::TIMESTAMPTZ if is_finite(value.int()) => timestamp_field(
            name,
            value.int(),
            (ty == Type::TIMESTAMPTZ).then(|| calendar::offset_at(value.int(), zone)),
        ),
        // Only the fields that grow with time have a value at infinity.
        _ if matches!(Unit::named(name), Some(Unit::Months(12..)))
            || ["epoch", "isoyear", "julian"].contains(&&**name) =>
        {
            Some(Numeric::from_outline(value.int() as f64 * f64::INFINITY))
        }
        Type::DATE if date_field(name, 0).is_none() => None,
        _ if timestamp_field(name, 0, Some(0)).is_some() => return Ok(Value::Null),
        _ => None,
    };
    field.map(Value::Numeric).ok_or_else(|| bad_unit(name, ty))
}

fn seconds(micros: i128) -> Numeric {
    Numeric::from_parts(micros, 6)
}

fn timestamp_field(name: &str, moment: i64, offset: Option<i64>) -> Option<Numeric> {
    let (date, time) = split(moment + offset.unwrap_or(0));
    match name {
        "epoch" => Some(seconds(i128::from(moment) - i128::from(UNIX_EPOCH))),
        "timezone" => Some((offset? / SECOND).into()),
        "timezone_hour" => Some((offset? / HOUR).into()),
        "timezone_minute" => Some((offset? % HOUR / MINUTE).into()),
        "julian" => Numeric::from(time)
            .divide(&DAY.into())
            .and_then(|part| part.add(&(date - calendar::FIRST_DATE).into()))
            .ok(),
        _ => time_field(name, time).or_else(|| date_field(name, date).map(Numeric::from)),
    }
}

fn time_field(name: &str, micros: i64) -> Option<Numeric> {
    match Unit::named(name)? {
        Unit::Micros(HOUR) => Some((micros / HOUR).into()),
        Unit::Micros(MINUTE) => Some((micros % HOUR / MINUTE).into()),
        Unit::Micros(size) => Some(Numeric::from_parts((micros % MINUTE).into(), size.ilog10() as u16)),
        _ => None,
    }
}

pub(super) fn date_field(name: &str, date: i64) -> Option<i64> {
    let Civil { year, month, day } = Civil::from_date(date);
    let skip_zero = |number: i64| if number > 0 { number } else { number - 1 };
    Some(match (name, Unit::named(name)) {
        ("epoch", _) => (date - UNIX_EPOCH / DAY) * (DAY / SECOND),
        ("dow", _) => calendar::weekday(date),
        ("isodow", _) => (calendar::weekday(date) + 6) % 7 + 1,
        ("doy", _) => date - Civil::first_of(year, 1) + 1,
        ("isoyear", _) => skip_zero(calendar::iso_week(date).0),
        ("julian", _) => date - calendar::FIRST_DATE,
        (_, Some(Unit::Days(1))) => day,
        (_, Some(Unit::Days(_))) => calendar::iso_week(date).1,
        (_, Some(Unit::Months(size @ ..12))) => (month - 1) / size + 1,
        (_, Some(Unit::Months(120))) => year.div_euclid(10),
        (_, Some(Unit::Months(size))) => skip_zero((year - 1).div_euclid(size / 12) + 1),
        _ => return None,
    })
}

fn interval_field(name: &str, interval: Interval) -> Option<Numeric> {
    let months = i64::from(interval.months);
    match Unit::named(name) {
        // Here a year is 365.25 days, not twelve months of 30.
        _ if name == "epoch" => {
            Some(seconds(interval.span() + i128::from(months / 12) * i128::from(21 * DAY / 4)))
        }
        Some(Unit::Days(1)) => Some(i64::from(interval.days).into()),
        Some(Unit::Months(1)) => Some((months % 12).into()),
        Some(Unit::Months(3)) => Some((months % 12 / 3 + 1).into()),
        Some(Unit::Months(size)) => Some((months / size).into()),
        _ => time_field(name, interval.micros),
    }
}

fn make_date(fields: &[Value]) -> Result<i64> {
    let [year, month, day] = [0, 1, 2].map(|index| fields[index].int());
    let date = Civil { year: year + i64::from(year < 0), month, day }.to_date().filter(|_| year != 0);
    calendar::checked_date(date.ok_or_else(|| calendar::overflow("date field value"))?)
}

fn make_time(fields: &[Value]) -> Result<i64> {
    match (fields[0].int(), fields[1].int(), fields[2].float()) {
        (hours @ 0..=24, minutes @ 0..60, seconds @ 0.0..=60.0) => {
            Some(hours * HOUR + minutes * MINUTE + micros(seconds)?)
        }
        _ => None,
    }
    .filter(|&time| time <= DAY)
    .ok_or_else(|| calendar::overflow("time field value"))
}

fn micros(seconds: f64) -> Result<i64> {
    float_to_integer(seconds * 1e6).ok_or_else(|| calendar::overflow("timestamp"))
}

fn make_timestamp(fields: &[Value], call: &Call) -> Result<Value> {
    let is_numeric =
        |name: &str| name.starts_with(|first: char| first.is_ascii_digit() || "+-".contains(first));
    let zone = match fields.get(6) {
        None => call.zone(),
        Some(zone) if is_numeric(zone.text()) => calendar::parse_displacement(zone.text())?,
        Some(zone) => zone_argument(zone)?,
    };
    calendar::from_local(calendar::timestamp(make_date(fields)?, make_time(&fields[3..])?)?, &zone)
        .map(Value::Int)
}

fn constructors(table: &mut Table) {
    table.scalar("make_date(int4, int4, int4) date", |fields, _| make_date(fields).map(Value::Int));
    table.scalar("make_time(int4, int4, float8) time", |fields, _| make_time(fields).map(Value::Int));
    table.scalar("make_timestamp(int4, int4, int4, int4, int4, float8) timestamp", make_timestamp);
    table.scalar(
        "make_timestamptz(int4, int4, int4, int4, int4, float8, text?) timestamptz stable",
        make_timestamp,
    );
    table.scalar("make_interval(int4?, int4?, int4?, int4?, int4?, int4?, float8?) interval", |fields, _| {
        let [years, months, weeks, days, hours, minutes] =
            [0, 1, 2, 3, 4, 5].map(|index| i128::from(fields.get(index).map_or(0, Value::int)));
        let rest = i128::from(micros(fields.get(6).map_or(0.0, Value::float))?);
        Ok(Interval::new(
            years * 12 + months,
            weeks * 7 + days,
            (hours * 60 + minutes) * i128::from(MINUTE) + rest,
        )?
        .into())
    });
    table.scalar("to_timestamp(float8) timestamptz", |seconds, _| match seconds[0].float() {
        seconds if seconds.is_infinite() => Ok((seconds as i64).into()),
        seconds => calendar::timestamp(0, micros(seconds + (UNIX_EPOCH / SECOND) as f64)?).map(Value::Int),
    });
}

//! `numeric`: exact decimals of any size, with PostgreSQL's rules for the scale of each result.
//!
//! Invariant: a mantissa that fits 64 bits is held inline, so money never allocates.

mod transcendental;

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::str::FromStr;
use std::sync::Arc;

use num_bigint::BigInt;
use num_traits::{Signed, ToPrimitive};

pub(crate) use self::transcendental::domain;
use crate::{Error, Result, code};

const MAX_WHOLE_DIGITS: i32 = 131_072;
const MAX_SCALE: i32 = 16_383;
/// Inexact results get at least this many digits, and at most this many decimals.
const SIGNIFICANT_DIGITS: i32 = 16;
const MAX_INEXACT_SCALE: i32 = 1000;

#[derive(Clone, Debug)]
pub struct Numeric(Form);

/// A finite number is mantissa × 10^-scale.
#[derive(Clone, Debug)]
enum Form {
    Small {
        mantissa: i64,
        scale: u16,
    },
    Large {
        mantissa: Arc<BigInt>,
        scale: u16,
    },
    /// NaN or an infinity.
    Special(f64),
}

fn power_of_ten(exponent: i32) -> BigInt {
    governor::work(exponent.unsigned_abs() as usize);
    BigInt::from(10).pow(exponent.unsigned_abs())
}

/// Halves round away from zero.
fn divide_rounding(dividend: BigInt, divisor: &BigInt) -> BigInt {
    let half = divisor.abs() * dividend.signum();
    (dividend * 2 + half) / (divisor * 2)
}

/// Multiplies by a power of ten, rounding if that is negative.
fn shift(mantissa: BigInt, places: i32) -> BigInt {
    match places {
        0 => mantissa,
        1.. => mantissa * power_of_ten(places),
        _ => divide_rounding(mantissa, &power_of_ten(places)),
    }
}

fn overflow() -> Error {
    Error::new(code::NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format")
}

impl Numeric {
    pub const ZERO: Numeric = Numeric(Form::Small { mantissa: 0, scale: 0 });
    pub const NAN: Numeric = Numeric(Form::Special(f64::NAN));
    pub const INFINITY: Numeric = Numeric(Form::Special(f64::INFINITY));

    pub fn from_parts(mantissa: i128, scale: u16) -> Numeric {
        Numeric(match i64::try_from(mantissa) {
            Ok(mantissa) => Form::Small { mantissa, scale },
            Err(_) => Form::Large { mantissa: Arc::new(mantissa.into()), scale },
        })
    }

    /// The mantissa and scale, if the number is finite and they fit.
    pub fn to_parts(&self) -> Option<(i128, u16)> {
        match &self.0 {
            Form::Small { mantissa, scale } => Some(((*mantissa).into(), *scale)),
            Form::Large { mantissa, scale } => Some((mantissa.to_i128()?, *scale)),
            Form::Special(_) => None,
        }
    }

    pub(crate) fn new(mantissa: BigInt, scale: i32) -> Result<Numeric> {
        let whole_digits =
            ((mantissa.bits() as f64 - 1.0) * std::f64::consts::LOG10_2) as i64 - i64::from(scale);
        if mantissa.bits() > 0 && whole_digits >= MAX_WHOLE_DIGITS.into() || scale > MAX_SCALE {
            return Err(overflow());
        }
        let (mantissa, scale) = (shift(mantissa, (-scale).max(0)), scale.max(0) as u16);
        Ok(Numeric(match mantissa.to_i64() {
            Some(mantissa) => Form::Small { mantissa, scale },
            None => Form::Large { mantissa: Arc::new(mantissa), scale },
        }))
    }

    /// A number that comes with `decimals`, which may be more than any can have, at `scale`.
    pub(crate) fn truncating(mantissa: BigInt, decimals: i32, scale: i32) -> Result<Numeric> {
        let excess = (decimals - scale).max(0);
        Numeric::new(mantissa / power_of_ten(excess), decimals - excess)?.round(scale)
    }

    pub(crate) fn mantissa(&self) -> BigInt {
        match &self.0 {
            Form::Small { mantissa, .. } => (*mantissa).into(),
            Form::Large { mantissa, .. } => {
                // All arithmetic on large numbers starts here, and takes longer than linear time.
                governor::work(mantissa.bits() as usize / 8);
                BigInt::clone(mantissa)
            }
            Form::Special(_) => BigInt::ZERO,
        }
    }

    pub fn scale(&self) -> i32 {
        match self.0 {
            Form::Small { scale, .. } | Form::Large { scale, .. } => scale.into(),
            Form::Special(_) => 0,
        }
    }

    pub(crate) fn mantissa_at(&self, scale: i32) -> BigInt {
        shift(self.mantissa(), scale - self.scale())
    }

    pub fn is_finite(&self) -> bool {
        !matches!(self.0, Form::Special(_))
    }

    pub fn is_zero(&self) -> bool {
        matches!(self.0, Form::Small { mantissa: 0, .. })
    }

    pub fn is_negative(&self) -> bool {
        self.outline() < 0.0
    }

    /// The sign, or the special value: all that matters in arithmetic with NaN or an infinity.
    pub(crate) fn outline(&self) -> f64 {
        match &self.0 {
            Form::Small { mantissa, .. } => mantissa.signum() as f64,
            Form::Large { mantissa, .. } if mantissa.is_negative() => -1.0,
            Form::Large { .. } => 1.0,
            Form::Special(special) => *special,
        }
    }

    pub(crate) fn from_outline(outline: f64) -> Numeric {
        if outline.is_finite() { Numeric::from(outline as i64) } else { Numeric(Form::Special(outline)) }
    }

    fn special(&self, other: &Numeric, operation: fn(f64, f64) -> f64) -> Option<Numeric> {
        let finite = self.is_finite() && other.is_finite();
        (!finite).then(|| Numeric::from_outline(operation(self.outline(), other.outline())))
    }

    /// Both mantissas at the larger scale, if that is cheap.
    fn aligned(&self, other: &Numeric) -> Option<(i128, i128, u16)> {
        let ((left, left_scale), (right, right_scale)) = (self.to_parts()?, other.to_parts()?);
        let scale = left_scale.max(right_scale);
        let widen =
            |mantissa: i128, from: u16| mantissa.checked_mul(10_i128.checked_pow((scale - from).into())?);
        Some((widen(left, left_scale)?, widen(right, right_scale)?, scale))
    }

    /// Rounded to the nearest.
    pub fn to_integer(&self) -> Option<i64> {
        match self.0 {
            Form::Small { mantissa, scale: 0 } => Some(mantissa),
            Form::Special(_) => None,
            _ => self.mantissa_at(0).to_i64(),
        }
    }

    /// The digits without zeros at either end, and the exponent that makes the number 0.digits × 10^exponent.
    pub(crate) fn significand(&self) -> (String, i32) {
        let mut digits = match &self.0 {
            Form::Small { mantissa, .. } => mantissa.unsigned_abs().to_string(),
            _ => self.mantissa().magnitude().to_string(),
        };
        let exponent = if self.is_zero() { 0 } else { digits.len() as i32 - self.scale() };
        digits.truncate(digits.trim_end_matches('0').len());
        (digits, exponent)
    }

    /// The place and value of the leading digit in base 10,000, by which PostgreSQL estimates magnitudes.
    fn leading_group(&self) -> (i32, u32) {
        if self.is_zero() {
            return (0, 0);
        }
        let (digits, exponent) = self.significand();
        let width = (exponent - 1).rem_euclid(4) as usize + 1;
        let group = digits
            .bytes()
            .chain(*b"000")
            .take(width)
            .fold(0, |sum, digit| sum * 10 + u32::from(digit - b'0'));
        ((exponent - 1).div_euclid(4), group)
    }

    #[must_use]
    pub fn negate(&self) -> Numeric {
        match &self.0 {
            Form::Small { mantissa, scale } => Numeric::from_parts(-i128::from(*mantissa), *scale),
            Form::Large { .. } => Numeric::new(-self.mantissa(), self.scale()).expect("the size is the same"),
            Form::Special(special) => Numeric(Form::Special(-special)),
        }
    }

    #[must_use]
    pub fn abs(&self) -> Numeric {
        if self.is_negative() { self.negate() } else { self.clone() }
    }

    pub fn add(&self, other: &Numeric) -> Result<Numeric> {
        if let Some((left, right, scale)) = self.aligned(other)
            && let Some(sum) = left.checked_add(right)
        {
            return Ok(Numeric::from_parts(sum, scale));
        }
        let scale = self.scale().max(other.scale());
        let special = self.special(other, |left, right| left + right);
        special.map_or_else(|| Numeric::new(self.mantissa_at(scale) + other.mantissa_at(scale), scale), Ok)
    }

    pub fn subtract(&self, other: &Numeric) -> Result<Numeric> {
        self.add(&other.negate())
    }

    pub fn multiply(&self, other: &Numeric) -> Result<Numeric> {
        let scale = self.scale() + other.scale();
        if let (Form::Small { mantissa: left, .. }, Form::Small { mantissa: right, .. }) = (&self.0, &other.0)
            && scale <= MAX_SCALE
        {
            return Ok(Numeric::from_parts(i128::from(*left) * i128::from(*right), scale as u16));
        }
        let kept = scale.min(MAX_SCALE);
        let special = self.special(other, |left, right| left * right);
        special
            .map_or_else(|| Numeric::new(shift(self.mantissa() * other.mantissa(), kept - scale), kept), Ok)
    }

    fn special_quotient(&self, divisor: &Numeric) -> Result<Option<Numeric>> {
        if divisor.is_zero() && !self.outline().is_nan() {
            return Err(Error::division_by_zero());
        }
        Ok(self.special(divisor, |left, right| left / right))
    }

    pub(crate) fn quotient_scale(&self, divisor: &Numeric) -> i32 {
        let ((left_place, left), (right_place, right)) = (self.leading_group(), divisor.leading_group());
        inexact_scale(4 * (left_place - right_place - i32::from(left <= right)), &[self, divisor])
    }

    pub fn divide(&self, divisor: &Numeric) -> Result<Numeric> {
        if let Some(special) = self.special_quotient(divisor)? {
            return Ok(special);
        }
        self.divide_to(divisor, self.quotient_scale(divisor))
    }

    fn divide_to(&self, divisor: &Numeric, scale: i32) -> Result<Numeric> {
        let dividend = shift(self.mantissa(), scale + divisor.scale());
        Numeric::new(divide_rounding(dividend, &shift(divisor.mantissa(), self.scale())), scale)
    }

    pub fn divide_whole(&self, divisor: &Numeric) -> Result<Numeric> {
        let scale = self.scale().max(divisor.scale());
        let special = self.special_quotient(divisor)?;
        special.map_or_else(|| Numeric::new(self.mantissa_at(scale) / divisor.mantissa_at(scale), 0), Ok)
    }

    pub fn remainder(&self, divisor: &Numeric) -> Result<Numeric> {
        let scale = self.scale().max(divisor.scale());
        match self.special_quotient(divisor)? {
            Some(quotient) if quotient.is_zero() => Ok(self.clone()),
            Some(_) => Ok(Numeric::NAN),
            None => Numeric::new(self.mantissa_at(scale) % divisor.mantissa_at(scale), scale),
        }
    }

    /// A negative scale rounds to tens, hundreds and so on.
    pub fn round(&self, scale: i32) -> Result<Numeric> {
        let scale = scale.clamp(-MAX_WHOLE_DIGITS - 1, MAX_SCALE);
        if !self.is_finite() || scale == self.scale() {
            return Ok(self.clone());
        }
        Numeric::new(self.mantissa_at(scale), scale)
    }

    pub fn truncate(&self, scale: i32) -> Result<Numeric> {
        let scale = scale.max(-MAX_WHOLE_DIGITS - 1);
        if !self.is_finite() || scale >= self.scale() {
            return self.round(scale);
        }
        Numeric::new(self.mantissa() / power_of_ten(self.scale() - scale), scale)
    }

    pub fn floor(&self) -> Result<Numeric> {
        let whole = self.truncate(0)?;
        if whole > *self { whole.add(&Numeric::from(-1)) } else { Ok(whole) }
    }

    #[must_use]
    pub fn trim_scale(&self) -> Numeric {
        let (digits, exponent) = self.significand();
        self.round((digits.len() as i32 - exponent).max(0)).expect("the value is the same")
    }

    /// Makes the number fit `numeric(precision, scale)`.
    pub(crate) fn fit(&self, precision: i32, scale: i32) -> Result<Numeric> {
        let rounded = self.round(scale)?;
        let digits = precision + rounded.scale() - scale;
        let fits = match &rounded.0 {
            Form::Small { mantissa, .. } => mantissa.unsigned_abs().checked_ilog10() < Some(digits as u32),
            Form::Large { mantissa, .. } => mantissa.abs() < power_of_ten(digits),
            Form::Special(special) => special.is_nan(),
        };
        fits.then_some(rounded).ok_or_else(|| {
            Error::new(code::NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow").with_detail(format!(
                "A field with precision {precision}, scale {scale} must round to an absolute value less than 10^{}.",
                precision - scale
            ))
        })
    }
}

/// The scale for an inexact result of about 10^magnitude.
fn inexact_scale(magnitude: i32, inputs: &[&Numeric]) -> i32 {
    let scales = inputs.iter().map(|input| input.scale());
    scales.fold(SIGNIFICANT_DIGITS - magnitude, i32::max).clamp(0, MAX_INEXACT_SCALE)
}

impl From<i64> for Numeric {
    fn from(mantissa: i64) -> Numeric {
        Numeric(Form::Small { mantissa, scale: 0 })
    }
}

impl FromStr for Numeric {
    type Err = Error;

    fn from_str(input: &str) -> Result<Numeric> {
        let invalid = || Error::invalid_input("numeric", input);
        let text = input.trim_ascii();
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
        if unsigned.starts_with(['i', 'I']) || text.starts_with(['n', 'N']) {
            return text.parse().map(Numeric::from_outline).map_err(|_| invalid());
        }
        let (decimal, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (whole, fraction) = decimal.split_once('.').unwrap_or((decimal, ""));
        let (digits, count) = (whole.bytes().chain(fraction.bytes()), whole.len() + fraction.len());
        let exponent: i128 = exponent.parse().map_err(|_| invalid())?;
        if count == 0 || !digits.clone().all(|digit| digit.is_ascii_digit()) {
            return Err(invalid());
        }
        let scale = (fraction.len() as i128).saturating_sub(exponent);
        if scale.unsigned_abs().max(count as u128) > (MAX_WHOLE_DIGITS + MAX_SCALE) as u128 {
            return Err(overflow());
        }
        let magnitude = if count <= 38 && (0..=MAX_SCALE.into()).contains(&scale) {
            Numeric::from_parts(
                digits.fold(0, |sum, digit| sum * 10 + i128::from(digit - b'0')),
                scale as u16,
            )
        } else {
            Numeric::new(
                BigInt::parse_bytes(&digits.collect::<Vec<_>>(), 10).ok_or_else(invalid)?,
                scale as i32,
            )?
        };
        Ok(if text.starts_with('-') { magnitude.negate() } else { magnitude })
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut small = itoa::Buffer::new();
        let digits: &str = match &self.0 {
            Form::Small { mantissa, .. } => small.format(mantissa.unsigned_abs()),
            Form::Large { mantissa, .. } => &mantissa.magnitude().to_string(),
            Form::Special(special) if special.is_nan() => "NaN",
            Form::Special(_) => "Infinity",
        };
        let (sign, scale) = (if self.is_negative() { "-" } else { "" }, self.scale() as usize);
        match digits.split_at(digits.len().saturating_sub(scale)) {
            (whole, "") => write!(formatter, "{sign}{whole}"),
            (whole, fraction) => write!(formatter, "{sign}{whole:0>1}.{fraction:0>scale$}"),
        }
    }
}

/// Bits that order as PostgreSQL orders floats: one zero, and one NaN above everything.
pub(crate) fn float_order(float: f64) -> u64 {
    let bits = if float.is_nan() { f64::NAN.abs().to_bits() } else { (float + 0.0).to_bits() };
    if bits >> 63 == 0 { bits | 1 << 63 } else { !bits }
}

impl Ord for Numeric {
    fn cmp(&self, other: &Self) -> Ordering {
        if let Some((left, right, _)) = self.aligned(other) {
            left.cmp(&right)
        } else if self.is_finite() && other.is_finite() {
            let scale = self.scale().max(other.scale());
            self.mantissa_at(scale).cmp(&other.mantissa_at(scale))
        } else {
            float_order(self.outline()).cmp(&float_order(other.outline()))
        }
    }
}

impl PartialOrd for Numeric {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Numeric {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Numeric {}

impl Hash for Numeric {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.is_negative(), self.significand()).hash(state);
    }
}

//! Roots, powers and logarithms of `numeric`: worked out in fixed point with spare digits, then rounded.

use std::f64::consts::LN_10;

use num_bigint::BigInt;
use num_traits::{Signed, Zero};

use super::{
    MAX_WHOLE_DIGITS, Numeric, SIGNIFICANT_DIGITS, divide_rounding, inexact_scale, overflow, power_of_ten,
    shift,
};
use crate::{Error, Result, code};

const SPARE_DIGITS: i32 = 30;
/// e to more than this is refused, as in PostgreSQL.
const MAX_EXPONENT: f64 = 6000.0;
/// log₁₀ e, to as many digits as PostgreSQL has when it chooses a scale.
#[expect(clippy::approx_constant)]
const DECADES_PER_E: f64 = 0.434_294_481_903_252;

/// e^x, with `x` and the result scaled by `one`. Halving first makes the series converge quickly.
fn exponential(x: &BigInt, one: &BigInt) -> BigInt {
    let halvings = (x.bits() + 8).saturating_sub(one.bits());
    let (mut sum, mut term, mut index) = (BigInt::ZERO, one.clone(), 0_u32);
    while !term.is_zero() {
        governor::work(one.bits() as usize);
        sum += &term;
        index += 1;
        term = term * x / ((one * index) << halvings);
    }
    (0..halvings).fold(sum, |root, _| &root * &root / one)
}

/// ln x, scaled likewise. Square roots bring x near 1, where the series of atanh converges quickly.
fn logarithm(mut x: BigInt, one: &BigInt) -> BigInt {
    let mut doublings = 1;
    while (&x - one).abs() * 16 > *one {
        governor::work(one.bits() as usize);
        x = (x * one).sqrt();
        doublings += 1;
    }
    let mut power = (&x - one) * one / (&x + one);
    let square = &power * &power / one;
    let (mut sum, mut index) = (BigInt::ZERO, 1_u32);
    while !power.is_zero() {
        governor::work(one.bits() as usize);
        sum += &power / index;
        power = power * &square / one;
        index += 2;
    }
    sum << doublings
}

/// `above / below` as the mantissa of a result. PostgreSQL works with only eight spare digits, so which way
/// it rounds is in doubt within a few of their units of a tie. That is one result in a million.
fn settle(above: BigInt, below: &BigInt, scale: i32) -> Result<Numeric> {
    let from_tie = ((&above % below).abs() * 2_u32 - below.abs()).abs();
    if from_tie * 1_000_000 < below.abs() {
        return Err(Error::unsupported("a numeric result so nearly halfway between two last digits"));
    }
    Numeric::new(divide_rounding(above, below), scale)
}

fn invalid_power(message: &str) -> Error {
    Error::new(code::INVALID_ARGUMENT_FOR_POWER_FUNCTION, message)
}

/// The checks that `numeric` and floats share. A number's sign is enough for them.
pub(crate) mod domain {
    use super::{Error, Result, code, invalid_power};

    pub fn root(x: f64) -> Result<f64> {
        if x < 0.0 { Err(invalid_power("cannot take square root of a negative number")) } else { Ok(x) }
    }

    pub fn logarithm(x: f64) -> Result<f64> {
        let fail = |what| {
            Error::new(code::INVALID_ARGUMENT_FOR_LOGARITHM, format!("cannot take logarithm of {what}"))
        };
        match x {
            0.0 => Err(fail("zero")),
            ..0.0 => Err(fail("a negative number")),
            _ => Ok(x),
        }
    }

    pub fn power(base: f64, exponent: f64, fractional: bool) -> Result<()> {
        match base {
            0.0 if exponent < 0.0 => Err(invalid_power("zero raised to a negative power is undefined")),
            ..0.0 if fractional => {
                Err(invalid_power("a negative number raised to a non-integer power yields a complex result"))
            }
            _ => Ok(()),
        }
    }
}

impl Numeric {
    fn approximate(&self) -> f64 {
        self.to_string().parse().expect("a numeric reads as a float")
    }

    /// log₁₀ of the magnitude, also far beyond a float's range.
    fn decades(&self) -> f64 {
        let (digits, exponent) = self.significand();
        format!("0.{digits}").parse::<f64>().expect("digits read as a float").log10() + f64::from(exponent)
    }

    pub fn sqrt(&self) -> Result<Numeric> {
        if !domain::root(self.outline())?.is_finite() {
            return Ok(self.clone());
        }
        self.sqrt_to(inexact_scale(2 * self.leading_group().0 + 1, &[self]))
    }

    pub(crate) fn sqrt_to(&self, scale: i32) -> Result<Numeric> {
        Numeric::new(shift(self.mantissa_at(2 * scale + 2).sqrt(), -1), scale)
    }

    pub fn exp(&self) -> Result<Numeric> {
        if !self.is_finite() {
            return Ok(Numeric::from_outline(self.outline().exp()));
        }
        let estimate = self.approximate();
        raise_e(estimate, exponential_scale(estimate, &[self]), |scale| self.mantissa_at(scale))
    }

    /// With more, one logarithm would hold up a gateway's thread for seconds.
    fn check_decimals(&self) -> Result<()> {
        if self.scale() > 2000 {
            Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, "too many decimals for a logarithm"))
        } else {
            Ok(())
        }
    }

    /// Roughly log₁₀ |ln self|.
    fn logarithm_magnitude(&self) -> Result<i32> {
        self.check_decimals()?;
        let distance = self.subtract(&Numeric::from(1))?;
        Ok(if distance.is_zero() {
            0
        } else if distance.abs() <= Numeric::from_parts(1, 1) {
            distance.significand().1 - 1
        } else {
            (self.decades() * LN_10).abs().log10() as i32
        })
    }

    fn logarithm_at(&self, scale: i32) -> BigInt {
        let working = scale + self.scale() + SPARE_DIGITS;
        shift(logarithm(self.mantissa_at(working).abs(), &power_of_ten(working)), scale - working)
    }

    pub fn ln(&self) -> Result<Numeric> {
        if !domain::logarithm(self.outline())?.is_finite() {
            return Ok(self.clone());
        }
        let scale = inexact_scale(self.logarithm_magnitude()?, &[self]);
        settle(self.logarithm_at(scale + SPARE_DIGITS), &power_of_ten(SPARE_DIGITS), scale)
    }

    pub fn log(&self, base: &Numeric) -> Result<Numeric> {
        domain::logarithm(base.outline())?;
        domain::logarithm(self.outline())?;
        if let Some(special) = self.special(base, |x, base| x / base) {
            return Ok(special);
        }
        let magnitudes = (self.logarithm_magnitude()?, base.logarithm_magnitude()?);
        let scale = inexact_scale(magnitudes.0 - magnitudes.1, &[self, base]);
        let working = scale + 2 * magnitudes.1.abs() + SPARE_DIGITS;
        let divisor = Some(base.logarithm_at(working)).filter(|divisor| !divisor.is_zero());
        let dividend = shift(self.logarithm_at(working), scale);
        settle(dividend, &divisor.ok_or_else(Error::division_by_zero)?, scale)
    }

    pub fn power(&self, exponent: &Numeric) -> Result<Numeric> {
        let fractional = exponent.truncate(0)? != *exponent;
        domain::power(self.outline(), exponent.outline(), fractional)?;
        if !self.is_finite() || !exponent.is_finite() {
            return Ok(Numeric::from_outline(self.approximate().powf(exponent.approximate())));
        }
        let (scale, times) = (inexact_scale(0, &[self]), exponent.approximate());
        let is_int4 = !fractional && (i32::MIN.into()..=i32::MAX.into()).contains(&times);
        if self.is_zero() {
            return Numeric::from(i64::from(exponent.is_zero())).round(if is_int4 {
                scale
            } else {
                SIGNIFICANT_DIGITS
            });
        }
        // A whole power is exact, if it is of a size that can be worked out.
        if !fractional && times.abs() * self.mantissa().bits().max(self.scale() as u64) as f64 <= 1e6 {
            let (count, one) = (times.abs() as u32, power_of_ten(self.scale()));
            let (above, below) = if times < 0.0 { (one, self.mantissa()) } else { (self.mantissa(), one) };
            let (above, below) = (shift(above.pow(count), scale), below.pow(count));
            // PostgreSQL too loses nothing in one step, or if there is at most one more digit.
            let is_exact = (-1.0..=2.0).contains(&times) || (&above * 10_u32 % &below).is_zero();
            return if is_exact {
                Numeric::new(divide_rounding(above, &below), scale)
            } else {
                settle(above, &below, scale)
            };
        }
        let extra = exponent.significand().1.clamp(0, 1000);
        let product =
            |scale| shift(self.logarithm_at(scale + extra) * exponent.mantissa(), -extra - exponent.scale());
        // The scale follows from an estimate, which has to be as rough as PostgreSQL's.
        let rough = (8 - self.abs().logarithm_magnitude()?).max(0);
        let estimate = shift(self.logarithm_at(rough) * exponent.mantissa(), -exponent.scale());
        let estimate = Numeric::new(estimate, rough)?.approximate();
        if is_int4 && (MAX_EXPONENT..f64::from(MAX_WHOLE_DIGITS) * LN_10).contains(&estimate) {
            return Err(Error::unsupported("a power with so many digits"));
        }
        let scale = if is_int4 { scale } else { exponential_scale(estimate, &[self, exponent]) };
        let magnitude = raise_e(estimate, scale, product)?;
        let odd = self.is_negative() && exponent.mantissa_at(0).bit(0);
        Ok(if odd { magnitude.negate() } else { magnitude })
    }
}

/// Roughly log₁₀ e^x.
fn decades_of_exponential(x: f64) -> i32 {
    (x.clamp(-MAX_EXPONENT, MAX_EXPONENT) * DECADES_PER_E) as i32
}

fn exponential_scale(x: f64, inputs: &[&Numeric]) -> i32 {
    inexact_scale(decades_of_exponential(x), inputs)
}

/// e^x at `scale`, given an estimate of x and a way to get it at any scale.
fn raise_e(estimate: f64, scale: i32, x_at: impl Fn(i32) -> BigInt) -> Result<Numeric> {
    if estimate >= MAX_EXPONENT {
        return Err(overflow());
    }
    if estimate <= -MAX_EXPONENT {
        return Numeric::ZERO.round(scale);
    }
    let working = scale + decades_of_exponential(estimate).max(0) + SPARE_DIGITS;
    settle(exponential(&x_at(working), &power_of_ten(working)), &power_of_ten(working - scale), scale)
}

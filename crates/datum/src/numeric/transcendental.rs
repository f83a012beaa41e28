//! Roots, powers and logarithms of `numeric`: worked out in fixed point with spare digits, then rounded.

use std::f64::consts::{LN_10, LOG10_E};

use num_bigint::BigInt;
use num_traits::{Signed, Zero};

use super::{Numeric, divide_rounding, inexact_scale, overflow, power_of_ten, shift};
use crate::{Error, Result, code};

const SPARE_DIGITS: i32 = 30;
/// e to more than this is refused, as in PostgreSQL.
const MAX_EXPONENT: f64 = 6000.0;

/// e^x, with `x` and the result scaled by `one`. Halving first makes the series converge quickly.
fn exponential(x: &BigInt, one: &BigInt) -> BigInt {
    let halvings = (x.bits() + 8).saturating_sub(one.bits());
    let (mut sum, mut term, mut index) = (BigInt::ZERO, one.clone(), 0_u32);
    while !term.is_zero() {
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
        x = (x * one).sqrt();
        doublings += 1;
    }
    let mut power = (&x - one) * one / (&x + one);
    let square = &power * &power / one;
    let (mut sum, mut index) = (BigInt::ZERO, 1_u32);
    while !power.is_zero() {
        sum += &power / index;
        power = power * &square / one;
        index += 2;
    }
    sum << doublings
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
        raise_e(self.approximate(), &[self], |scale| self.mantissa_at(scale))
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
        Numeric::new(self.logarithm_at(scale), scale)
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
        Numeric::new(divide_rounding(dividend, &divisor.ok_or_else(Error::division_by_zero)?), scale)
    }

    pub fn power(&self, exponent: &Numeric) -> Result<Numeric> {
        let fractional = exponent.truncate(0)? != *exponent;
        domain::power(self.outline(), exponent.outline(), fractional)?;
        if !self.is_finite() || !exponent.is_finite() {
            return Ok(Numeric::from_outline(self.approximate().powf(exponent.approximate())));
        }
        let scale = inexact_scale(0, &[self]);
        if self.is_zero() {
            return Numeric::from(i64::from(exponent.is_zero())).round(scale);
        }
        let times = exponent.approximate();
        // A whole power is exact, if it is of a size that can be worked out.
        if !fractional && times.abs() * self.mantissa().bits().max(self.scale() as u64) as f64 <= 1e6 {
            let (count, one) = (times.abs() as u32, power_of_ten(self.scale()));
            let (above, below) = if times < 0.0 { (one, self.mantissa()) } else { (self.mantissa(), one) };
            return Numeric::new(divide_rounding(shift(above.pow(count), scale), &below.pow(count)), scale);
        }
        self.check_decimals()?;
        let extra = exponent.significand().1.clamp(0, 1000);
        let product =
            |scale| shift(self.logarithm_at(scale + extra) * exponent.mantissa(), -extra - exponent.scale());
        let estimate = Numeric::new(product(8), 8)?.approximate();
        let magnitude = raise_e(estimate, &[self, exponent], product)?;
        let is_int4 = !fractional && (i32::MIN.into()..=i32::MAX.into()).contains(&times);
        let magnitude = if is_int4 { magnitude.round(scale)? } else { magnitude };
        let odd = self.is_negative() && exponent.mantissa_at(0).bit(0);
        Ok(if odd { magnitude.negate() } else { magnitude })
    }
}

/// e^x, given an estimate of x and a way to get it at any scale.
fn raise_e(estimate: f64, inputs: &[&Numeric], x_at: impl Fn(i32) -> BigInt) -> Result<Numeric> {
    if estimate >= MAX_EXPONENT {
        return Err(overflow());
    }
    let magnitude = (estimate.max(-MAX_EXPONENT) * LOG10_E) as i32;
    let scale = inexact_scale(magnitude, inputs);
    if estimate <= -MAX_EXPONENT {
        return Numeric::ZERO.round(scale);
    }
    let working = scale + magnitude.max(0) + SPARE_DIGITS;
    Numeric::new(shift(exponential(&x_at(working), &power_of_ten(working)), scale - working), scale)
}

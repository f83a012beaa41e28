//! Converts one format's types into the next one's, field by field.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use types::Result;

/// Like `TryInto`, but it also reaches into collections.
pub trait Convert<New> {
    fn convert(self) -> Result<New>;
}

/// For types that both formats share.
macro_rules! unchanged {
    ($($name:ty),*) => {$(
        impl Convert<$name> for $name {
            fn convert(self) -> Result<$name> {
                Ok(self)
            }
        }
    )*};
}

/// Lists the fields that both structs have, then those that only the old one has, then the values of those that only
/// the new one has. The compiler insists on every field of both.
macro_rules! structs {
    ($($old:ty => $new:ty { $($field:ident),* } $(without { $($gone:ident),* })? $(with { $($added:ident: $value:expr),* })?;)*) => {$(
        impl Convert<$new> for $old {
            fn convert(self) -> Result<$new> {
                type New = $new;
                #[allow(unused_variables, reason = "a field may be dropped")]
                let Self { $($field,)* $($($gone),*)? } = self;
                Ok(New { $($($added: $value,)*)? $($field: $field.convert()?),* })
            }
        }
    )*};
}

/// For enums whose variants have kept their names.
macro_rules! enums {
    ($($old:ty => $new:ty { $($variant:ident $(($value:ident))?),* };)*) => {$(
        impl Convert<$new> for $old {
            fn convert(self) -> Result<$new> {
                Ok(match self {
                    $(Self::$variant $(($value))? => <$new>::$variant $(($value.convert()?))?),*
                })
            }
        }
    )*};
}

pub(super) use {enums, structs, unchanged};

unchanged!(bool, u8, u32, u64, usize, i32, i64, f64, String, Range<usize>);

impl Convert<Rc<str>> for String {
    fn convert(self) -> Result<Rc<str>> {
        Ok(self.into())
    }
}

impl<Old: Convert<New>, New> Convert<Rc<New>> for Box<Old> {
    fn convert(self) -> Result<Rc<New>> {
        (*self).convert().map(Rc::new)
    }
}

impl<Old: Convert<New>, New> Convert<Box<New>> for Box<Old> {
    fn convert(self) -> Result<Box<New>> {
        (*self).convert().map(Box::new)
    }
}

impl<Old: Convert<New>, New> Convert<Option<New>> for Option<Old> {
    fn convert(self) -> Result<Option<New>> {
        self.map(Old::convert).transpose()
    }
}

impl<Old: Convert<New>, New> Convert<Vec<New>> for Vec<Old> {
    fn convert(self) -> Result<Vec<New>> {
        // `collect` would leave spare capacity in every catalog that is kept.
        let mut new = Vec::with_capacity(self.len());
        for old in self {
            new.push(old.convert()?);
        }
        Ok(new)
    }
}

impl<Old: Convert<New>, New: Ord> Convert<BTreeSet<New>> for BTreeSet<Old> {
    fn convert(self) -> Result<BTreeSet<New>> {
        self.into_iter().map(Old::convert).collect()
    }
}

impl<K: Convert<NewK>, V: Convert<NewV>, NewK: Ord, NewV> Convert<BTreeMap<NewK, NewV>> for BTreeMap<K, V> {
    fn convert(self) -> Result<BTreeMap<NewK, NewV>> {
        self.into_iter().map(<(K, V)>::convert).collect()
    }
}

impl<A: Convert<NewA>, B: Convert<NewB>, NewA, NewB> Convert<(NewA, NewB)> for (A, B) {
    fn convert(self) -> Result<(NewA, NewB)> {
        Ok((self.0.convert()?, self.1.convert()?))
    }
}

//! Types, known by PostgreSQL's OIDs. A modifier, as in `varchar(10)`, travels beside its type.

use std::fmt;

use crate::{Error, Result, code};

pub const NO_MODIFIER: i32 = -1;

/// PostgreSQL adds this to most modifiers, and clients know it.
pub(crate) const MODIFIER_BIAS: i32 = 4;

/// Each id of the catalog has four OIDs from here on: as an enum, an array of that, a composite type and an array of that.
const FIRST_OF_USERS: u32 = 1 << 30;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Type(u32);

/// Implicit conversions stay within a category. The discriminant is `pg_type.typcategory`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Category {
    Array = b'A',
    Boolean = b'B',
    Composite = b'C',
    DateTime = b'D',
    Enumeration = b'E',
    Network = b'I',
    Number = b'N',
    Pseudo = b'P',
    Range = b'R',
    String = b'S',
    Timespan = b'T',
    Other = b'U',
    BitString = b'V',
    Unknown = b'X',
    Internal = b'Z',
}

struct Builtin {
    array: u32,
    name: &'static str,
    sql_name: &'static str,
    length: i16,
    category: Category,
}

macro_rules! builtins {
    ($($constant:ident $oid:literal $array:literal $name:literal $sql_name:literal $length:literal $category:ident;)*) => {
        impl Type {
            $(pub const $constant: Type = Type($oid);)*

            /// Every built-in type that is not an array.
            pub const BUILTIN: &[Type] = &[$(Type($oid)),*];

            fn builtin(self) -> Option<&'static Builtin> {
                match self.0 {
                    $($oid => Some(&Builtin {
                        array: $array, name: $name, sql_name: $sql_name, length: $length, category: Category::$category,
                    }),)*
                    _ => None,
                }
            }

            fn builtin_element(self) -> Option<Type> {
                match self.0 {
                    $(array if array == $array => Some(Type($oid)),)*
                    _ => None,
                }
            }
        }
    };
}

builtins! {
    BOOL 16 1000 "bool" "boolean" 1 Boolean;
    BYTEA 17 1001 "bytea" "bytea" -1 Other;
    CHAR 18 1002 "char" "\"char\"" 1 Internal;
    NAME 19 1003 "name" "name" 64 String;
    INT8 20 1016 "int8" "bigint" 8 Number;
    INT2 21 1005 "int2" "smallint" 2 Number;
    INT2VECTOR 22 1006 "int2vector" "int2vector" -1 Array;
    INT4 23 1007 "int4" "integer" 4 Number;
    REGPROC 24 1008 "regproc" "regproc" 4 Number;
    TEXT 25 1009 "text" "text" -1 String;
    OID 26 1028 "oid" "oid" 4 Number;
    XID 28 1011 "xid" "xid" 4 Other;
    OIDVECTOR 30 1013 "oidvector" "oidvector" -1 Array;
    JSON 114 199 "json" "json" -1 Other;
    FLOAT4 700 1021 "float4" "real" 4 Number;
    FLOAT8 701 1022 "float8" "double precision" 8 Number;
    UNKNOWN 705 0 "unknown" "unknown" -2 Unknown;
    INET 869 1041 "inet" "inet" -1 Network;
    CIDR 650 651 "cidr" "cidr" -1 Network;
    ACLITEM 1033 1034 "aclitem" "aclitem" 12 Other;
    BPCHAR 1042 1014 "bpchar" "character" -1 String;
    VARCHAR 1043 1015 "varchar" "character varying" -1 String;
    DATE 1082 1182 "date" "date" 4 DateTime;
    TIME 1083 1183 "time" "time without time zone" 8 DateTime;
    TIMESTAMP 1114 1115 "timestamp" "timestamp without time zone" 8 DateTime;
    TIMESTAMPTZ 1184 1185 "timestamptz" "timestamp with time zone" 8 DateTime;
    INTERVAL 1186 1187 "interval" "interval" 16 Timespan;
    BIT 1560 1561 "bit" "bit" -1 BitString;
    VARBIT 1562 1563 "varbit" "bit varying" -1 BitString;
    NUMERIC 1700 1231 "numeric" "numeric" -1 Number;
    REGPROCEDURE 2202 2207 "regprocedure" "regprocedure" 4 Number;
    REGOPER 2203 2208 "regoper" "regoper" 4 Number;
    REGOPERATOR 2204 2209 "regoperator" "regoperator" 4 Number;
    REGCLASS 2205 2210 "regclass" "regclass" 4 Number;
    REGTYPE 2206 2211 "regtype" "regtype" 4 Number;
    RECORD 2249 2287 "record" "record" -1 Pseudo;
    ANY 2276 0 "any" "\"any\"" 4 Pseudo;
    ANYARRAY 2277 0 "anyarray" "anyarray" -1 Pseudo;
    VOID 2278 0 "void" "void" 4 Pseudo;
    TRIGGER 2279 0 "trigger" "trigger" 4 Pseudo;
    ANYELEMENT 2283 0 "anyelement" "anyelement" 4 Pseudo;
    ANYNONARRAY 2776 0 "anynonarray" "anynonarray" 4 Pseudo;
    UUID 2950 2951 "uuid" "uuid" 16 Other;
    PG_LSN 3220 3221 "pg_lsn" "pg_lsn" 8 Other;
    ANYENUM 3500 0 "anyenum" "anyenum" 4 Pseudo;
    TSVECTOR 3614 3643 "tsvector" "tsvector" -1 Other;
    TSQUERY 3615 3645 "tsquery" "tsquery" -1 Other;
    REGCONFIG 3734 3735 "regconfig" "regconfig" 4 Number;
    REGDICTIONARY 3769 3770 "regdictionary" "regdictionary" 4 Number;
    JSONB 3802 3807 "jsonb" "jsonb" -1 Other;
    ANYRANGE 3831 0 "anyrange" "anyrange" -1 Pseudo;
    INT4RANGE 3904 3905 "int4range" "int4range" -1 Range;
    NUMRANGE 3906 3907 "numrange" "numrange" -1 Range;
    TSRANGE 3908 3909 "tsrange" "tsrange" -1 Range;
    TSTZRANGE 3910 3911 "tstzrange" "tstzrange" -1 Range;
    DATERANGE 3912 3913 "daterange" "daterange" -1 Range;
    INT8RANGE 3926 3927 "int8range" "int8range" -1 Range;
    JSONPATH 4072 4073 "jsonpath" "jsonpath" -1 Other;
    REGNAMESPACE 4089 4090 "regnamespace" "regnamespace" 4 Number;
    REGROLE 4096 4097 "regrole" "regrole" 4 Number;
    INT4MULTIRANGE 4451 6150 "int4multirange" "int4multirange" -1 Range;
    NUMMULTIRANGE 4532 6151 "nummultirange" "nummultirange" -1 Range;
    TSMULTIRANGE 4533 6152 "tsmultirange" "tsmultirange" -1 Range;
    TSTZMULTIRANGE 4534 6153 "tstzmultirange" "tstzmultirange" -1 Range;
    DATEMULTIRANGE 4535 6155 "datemultirange" "datemultirange" -1 Range;
    INT8MULTIRANGE 4536 6157 "int8multirange" "int8multirange" -1 Range;
    ANYMULTIRANGE 4537 0 "anymultirange" "anymultirange" -1 Pseudo;
    XID8 5069 271 "xid8" "xid8" 8 Other;
    ANYCOMPATIBLE 5077 0 "anycompatible" "anycompatible" 4 Pseudo;
    ANYCOMPATIBLEARRAY 5078 0 "anycompatiblearray" "anycompatiblearray" -1 Pseudo;
    CITEXT 12800 12801 "citext" "citext" -1 String;
    HSTORE 12802 12803 "hstore" "hstore" -1 Other;
}

impl Type {
    /// Each type that has ranges, with its range and its multirange.
    pub const RANGES: [[Type; 3]; 6] = [
        [Type::INT4, Type::INT4RANGE, Type::INT4MULTIRANGE],
        [Type::INT8, Type::INT8RANGE, Type::INT8MULTIRANGE],
        [Type::NUMERIC, Type::NUMRANGE, Type::NUMMULTIRANGE],
        [Type::DATE, Type::DATERANGE, Type::DATEMULTIRANGE],
        [Type::TIMESTAMP, Type::TSRANGE, Type::TSMULTIRANGE],
        [Type::TIMESTAMPTZ, Type::TSTZRANGE, Type::TSTZMULTIRANGE],
    ];

    /// The type of the bounds, if this is a range or a multirange.
    pub fn subtype(self) -> Option<Type> {
        Type::RANGES.iter().find(|family| family[1..].contains(&self)).map(|family| family[0])
    }

    /// The type of the members, if this is a multirange.
    pub fn member_range(self) -> Option<Type> {
        Type::RANGES.iter().find(|family| family[2] == self).map(|family| family[1])
    }

    /// The range and the multirange whose bounds are of this type.
    pub fn ranges(self) -> Option<[Type; 2]> {
        Type::RANGES.iter().find(|family| family[0] == self).map(|family| [family[1], family[2]])
    }

    /// The type of the user's enum with this id, which must be below 2²⁹.
    pub const fn enumeration(id: u32) -> Type {
        Type(FIRST_OF_USERS + 4 * id)
    }

    /// The type of a row of the composite type, table or view with this id.
    pub const fn composite(id: u32) -> Type {
        Type(FIRST_OF_USERS + 4 * id + 2)
    }

    /// The id of the object that defines this type or its elements, unless it is built in.
    pub fn user_id(self) -> Option<u32> {
        self.0.checked_sub(FIRST_OF_USERS).map(|offset| offset / 4)
    }

    pub fn enumeration_id(self) -> Option<u32> {
        self.user_id().filter(|&id| self == Type::enumeration(id))
    }

    pub fn composite_id(self) -> Option<u32> {
        self.user_id().filter(|&id| self == Type::composite(id))
    }

    /// Whether it is `record` or a composite type.
    pub fn is_record(self) -> bool {
        self == Type::RECORD || self.composite_id().is_some()
    }

    pub const fn oid(self) -> u32 {
        self.0
    }

    pub fn from_oid(oid: u32) -> Option<Type> {
        let ty = Type(oid);
        (oid != 0 && (oid >= FIRST_OF_USERS || ty.builtin().is_some() || ty.builtin_element().is_some()))
            .then_some(ty)
    }

    /// Finds a built-in type by its name in `pg_type`, such as `int4` or `_text`.
    pub fn from_name(name: &str) -> Option<Type> {
        Self::named(name).filter(|ty| ty.extension().is_none())
    }

    /// Likewise a type that a database has only with its [extension](Self::extension).
    pub fn of_extension(name: &str) -> Option<Type> {
        Self::named(name).filter(|ty| ty.extension().is_some())
    }

    /// The name of the extension that brings this type or its elements.
    pub fn extension(self) -> Option<&'static str> {
        match self.element_or_self() {
            Type::CITEXT => Some("citext"),
            Type::HSTORE => Some("hstore"),
            _ => None,
        }
    }

    pub(crate) fn named(name: &str) -> Option<Type> {
        match name.strip_prefix('_') {
            Some(element) => Self::named(element)?.array(),
            None => Self::BUILTIN.iter().copied().find(|ty| ty.name() == name),
        }
    }

    /// The name in `pg_type`; for an array, its element's. Only the catalog knows that of a user's type.
    pub fn name(self) -> &'static str {
        match self.builtin() {
            Some(builtin) => builtin.name,
            None if self.is_record() => "record",
            None => self.element().map_or("enum", Type::name),
        }
    }

    /// The array of this type. An array of arrays has more dimensions, but the same type.
    pub fn array(self) -> Option<Type> {
        match self.builtin() {
            Some(builtin) => Self::from_oid(builtin.array),
            None if self.element().is_none() => Some(Type(self.0 + 1)),
            None => Some(self),
        }
    }

    pub fn element(self) -> Option<Type> {
        match self {
            Type::INT2VECTOR => Some(Type::INT2),
            Type::OIDVECTOR => Some(Type::OID),
            Type(oid @ FIRST_OF_USERS..) => (oid % 2 == 1).then_some(Type(oid - 1)),
            _ => self.builtin_element(),
        }
    }

    pub fn element_or_self(self) -> Type {
        self.element().unwrap_or(self)
    }

    /// `pg_type.typlen`.
    pub fn length(self) -> i16 {
        self.builtin().map_or(if self.enumeration_id().is_some() { 4 } else { -1 }, |builtin| builtin.length)
    }

    pub fn category(self) -> Category {
        match self.builtin() {
            Some(builtin) => builtin.category,
            None if self.enumeration_id().is_some() => Category::Enumeration,
            None if self.is_record() => Category::Composite,
            None => Category::Array,
        }
    }

    /// Whether this type wins ties within its category.
    pub fn is_preferred(self) -> bool {
        matches!(
            self,
            Type::BOOL
                | Type::TEXT
                | Type::FLOAT8
                | Type::OID
                | Type::TIMESTAMPTZ
                | Type::INTERVAL
                | Type::VARBIT
                | Type::INET
        )
    }

    pub fn is_integer(self) -> bool {
        matches!(self, Type::INT2 | Type::INT4 | Type::INT8)
    }

    pub fn is_float(self) -> bool {
        matches!(self, Type::FLOAT4 | Type::FLOAT8)
    }

    /// An OID that prints as its object's name.
    pub fn is_object_name(self) -> bool {
        self.category() == Category::Number && self.name().starts_with("reg")
    }

    /// Queries about the catalog may use it, but nothing that is stored may have it.
    pub fn is_transient(self) -> bool {
        matches!(self.element_or_self(), Type::REGOPER | Type::REGOPERATOR)
    }

    /// Whether values of this type may be compared, grouped and indexed.
    pub fn is_comparable(self) -> bool {
        !matches!(self.element_or_self(), Type::JSON | Type::JSONPATH | Type::VOID | Type::HSTORE)
    }

    /// Packs the numbers of `numeric(10, 2)` or `varchar(5)` as PostgreSQL does.
    pub fn modifier(self, numbers: &[i32]) -> Result<i32> {
        let invalid = |message: String| Err(Error::invalid_parameter(message));
        match (self.element_or_self(), numbers) {
            (_, []) => Ok(NO_MODIFIER),
            (Type::VARCHAR | Type::BPCHAR, &[length @ 1..=10_485_760]) => Ok(length + MODIFIER_BIAS),
            (Type::VARCHAR | Type::BPCHAR, _) => {
                invalid(format!("length for type {} must be between 1 and 10485760", self.name()))
            }
            (Type::BIT | Type::VARBIT, &[length @ 1..=83_886_080]) => Ok(length),
            (Type::BIT | Type::VARBIT, _) => {
                invalid("length for type bit must be between 1 and 83886080".into())
            }
            (Type::NUMERIC, &[precision]) => self.modifier(&[precision, 0]),
            (Type::NUMERIC, &[precision @ 1..=1000, scale @ -1000..=1000]) => {
                Ok((precision << 16 | scale & 0x7ff) + MODIFIER_BIAS)
            }
            (Type::NUMERIC, _) => invalid("invalid NUMERIC precision or scale".into()),
            (Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ, &[precision @ 0..=i32::MAX]) => {
                Ok(precision.min(6))
            }
            (Type::INTERVAL, &[ALL_INTERVAL_FIELDS, precision @ 0..=i32::MAX]) => {
                Ok(ALL_INTERVAL_FIELDS << 16 | precision.min(6))
            }
            (Type::INTERVAL, _) => Err(Error::unsupported("restricting the fields of an interval")),
            _ => Err(Error::new(
                code::SYNTAX_ERROR,
                format!("type modifier is not allowed for type \"{}\"", self.name()),
            )),
        }
    }

    /// The inverse of [`Self::modifier`]: a length, a precision, or a precision and a scale.
    pub fn unpack(self, modifier: i32) -> (Option<i32>, Option<i32>) {
        let unbiased = modifier.saturating_sub(MODIFIER_BIAS);
        match self.element_or_self() {
            _ if modifier < 0 => (None, None),
            Type::VARCHAR | Type::BPCHAR => (Some(unbiased), None),
            Type::BIT | Type::VARBIT => (Some(modifier), None),
            Type::NUMERIC => (Some(unbiased >> 16), Some(unbiased << 21 >> 21)),
            _ => (Some(modifier & 0xffff), None),
        }
    }

    /// The name as SQL spells it, such as `timestamp(3) with time zone`.
    pub fn format(self, modifier: i32) -> String {
        let Some(builtin) = self.builtin() else {
            return self.element().map_or(self.name().into(), |element| element.format(modifier) + "[]");
        };
        let name = builtin.sql_name;
        let (head, tail) = name.split_at(name.find(" with").unwrap_or(name.len()));
        match self.unpack(modifier) {
            (Some(precision), Some(scale)) => format!("{head}({precision},{scale})"),
            (Some(precision), None) => format!("{head}({precision}){tail}"),
            _ => name.into(),
        }
    }
}

const ALL_INTERVAL_FIELDS: i32 = 0x7fff;

impl fmt::Display for Type {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.format(NO_MODIFIER))
    }
}

impl fmt::Debug for Type {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

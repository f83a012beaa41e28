//! How fields are stored whose types do not say so themselves.

pub(super) fn no_modifier() -> i32 {
    types::NO_MODIFIER
}

pub(super) fn is_no_modifier(modifier: &i32) -> bool {
    *modifier == no_modifier()
}

pub(crate) mod collation_as_name {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
    use types::Collation;

    pub(crate) fn serialize<S: Serializer>(
        collation: &Option<Collation>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        collation.map(Collation::name).serialize(serializer)
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<Collation>, D::Error> {
        let name = Option::<String>::deserialize(deserializer)?;
        name.map(|name| Collation::from_stored(&name).map_err(de::Error::custom)).transpose()
    }
}

pub(crate) mod type_as_oid {
    use serde::{Deserialize, Deserializer, Serializer, de};
    use types::Type;

    pub(crate) fn serialize<S: Serializer>(ty: &Type, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u32(ty.oid())
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Type, D::Error> {
        let oid = u32::deserialize(deserializer)?;
        Type::from_oid(oid).ok_or_else(|| de::Error::custom(format_args!("unknown type {oid}")))
    }
}

/// For a map whose keys are structs. The search for unknown fields does not look into keys.
pub(crate) mod map_as_pairs {
    use std::collections::BTreeMap;

    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub(crate) fn serialize<S: Serializer>(
        map: &BTreeMap<impl Serialize, impl Serialize>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(map)
    }

    pub(crate) fn deserialize<'de, K: Deserialize<'de> + Ord, V: Deserialize<'de>, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<BTreeMap<K, V>, D::Error> {
        Vec::<(K, V)>::deserialize(deserializer).map(BTreeMap::from_iter)
    }
}

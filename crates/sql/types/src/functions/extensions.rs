//! The common functions of the extensions `pgcrypto` and `uuid-ossp`. A database has them once it has created those.

use base64::engine::{GeneralPurpose, general_purpose::NO_PAD};
use blowfish::Blowfish;
use hmac::{KeyInit, Mac, SimpleHmac};
use sha2::Digest;

use super::function::{Call, Table};
use crate::{Error, Result, Type, Value, code};

const BCRYPT_BASE_64: GeneralPurpose = GeneralPurpose::new(&base64::alphabet::BCRYPT, NO_PAD);

/// An extension that can be created.
pub struct Extension {
    pub name: &'static str,
    pub version: &'static str,
    /// All of its functions in PostgreSQL. Those that are not defined here are refused.
    functions: &'static str,
}

impl Extension {
    pub const ALL: &[Extension] = &[
        Extension { name: "btree_gin", version: "1.3", functions: "" },
        Extension { name: "btree_gist", version: "1.7", functions: "" },
        Extension {
            name: "citext",
            version: "1.6",
            functions: "citext citext_cmp citext_eq citext_ge citext_gt citext_hash citext_larger citext_le citext_lt \
                citext_ne citext_pattern_cmp citext_pattern_ge citext_pattern_gt citext_pattern_le citext_pattern_lt \
                citext_smaller",
        },
        Extension {
            name: "hstore",
            version: "1.8",
            functions: "akeys avals defined delete each exist hstore hstore_to_array hstore_to_json hstore_to_json_loose \
                hstore_to_jsonb hstore_to_jsonb_loose hstore_to_matrix populate_record skeys slice svals",
        },
        // Its view is in `pg_catalog` whether or not it has been created.
        Extension { name: "pg_stat_statements", version: "1.10", functions: "" },
        Extension {
            name: "pg_trgm",
            version: "1.6",
            functions: "set_limit show_limit show_trgm similarity strict_word_similarity word_similarity",
        },
        Extension {
            name: "pgcrypto",
            version: "1.3",
            functions: "armor crypt dearmor decrypt decrypt_iv digest encrypt encrypt_iv gen_random_bytes gen_salt \
                hmac pgp_armor_headers pgp_key_id pgp_pub_decrypt pgp_pub_decrypt_bytea pgp_pub_encrypt \
                pgp_pub_encrypt_bytea pgp_sym_decrypt pgp_sym_decrypt_bytea pgp_sym_encrypt pgp_sym_encrypt_bytea",
        },
        Extension { name: "unaccent", version: "1.1", functions: "unaccent" },
        Extension {
            name: "uuid-ossp",
            version: "1.1",
            functions: "uuid_generate_v1 uuid_generate_v1mc uuid_generate_v3 uuid_generate_v4 uuid_generate_v5 \
                uuid_nil uuid_ns_dns uuid_ns_oid uuid_ns_url uuid_ns_x500",
        },
    ];

    /// PostgreSQL's own functions of which `citext` has versions.
    pub const OVERLOADED_BY_CITEXT: [&str; 11] = [
        "max",
        "min",
        "regexp_match",
        "regexp_matches",
        "regexp_replace",
        "regexp_split_to_array",
        "regexp_split_to_table",
        "replace",
        "split_part",
        "strpos",
        "translate",
    ];

    /// The name of the extension that brings this version of an operator, or of one of PostgreSQL's own functions.
    pub fn overloading(function: &crate::Function) -> Option<&'static str> {
        let is_operator = !function.name.starts_with(char::is_alphabetic);
        match function.arguments[..] {
            [Type::TEXT, Type::TEXT] if function.name.contains('%') || function.name.contains("<->") => {
                Some("pg_trgm")
            }
            [Type::CITEXT, ..] if is_operator && function.result == Type::BOOL => Some("citext"),
            [Type::CITEXT, ..] if Self::OVERLOADED_BY_CITEXT.contains(&function.name) => Some("citext"),
            _ => None,
        }
    }

    /// The extension without which a database has no function of this name.
    pub fn providing(function: &str) -> Option<&'static Extension> {
        Self::ALL.iter().find(|extension| extension.functions.split_whitespace().any(|own| own == function))
    }
}

/// Hashing a password cannot be interrupted, and takes some seconds at this cost.
const HIGHEST_BCRYPT_COST: u32 = 16;
/// From the start of the Gregorian calendar, when a UUID's clock starts, to 1970.
const UUID_EPOCH_MICROS: i64 = 12_219_292_800_000_000;

/// Evaluates `$body` with `$hash` as the type of the hash function that has this name.
macro_rules! with_hash {
    ($name:expr, $hash:ident => $body:expr) => {
        with_hash!(@ $name, $hash, $body; "md5" md5::Md5, "sha1" sha1::Sha1, "sha224" sha2::Sha224,
            "sha256" sha2::Sha256, "sha384" sha2::Sha384, "sha512" sha2::Sha512)
    };
    (@ $name:expr, $hash:ident, $body:expr; $($known:literal $type:ty),*) => {
        match $name.to_ascii_lowercase().as_str() {
            $($known => { type $hash = $type; Ok($body.to_vec().into()) })*
            other => Err(Error::unsupported(format_args!("the hash function \"{other}\""))),
        }
    };
}

pub(super) fn define(table: &mut Table) {
    table.set(
        "pg_available_extensions() record stable name:name default_version:text comment:text",
        |_, call| {
            let all =
                [("plpgsql", "1.0")].into_iter().chain(Extension::ALL.iter().map(|it| (it.name, it.version)));
            super::rows(Vec::from_iter(
                all.map(|(name, version)| call.record([name.into(), version.into(), Value::Null])),
            ))
        },
    );
    table.scalar(
        "digest(T, text) bytea | text bytea",
        |all, _| with_hash!(all[1].text(), Hash => Hash::digest(bytes(&all[0]))),
    );
    table.scalar("hmac(T, T, text) bytea | text bytea", |all, _| {
        with_hash!(all[2].text(), Hash => {
            let keyed = SimpleHmac::<Hash>::new_from_slice(bytes(&all[1])).expect("a key may have any length");
            keyed.chain_update(bytes(&all[0])).finalize().into_bytes()
        })
    });
    table.scalar("gen_random_bytes(int4) bytea volatile", |length, call| match length[0].int() {
        length @ 1..=1024 => Ok(random_bytes(length as usize, call).into()),
        _ => Err(Error::new(code::EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, "Length not in range")),
    });
    table.scalar("gen_salt(text, int4?) text volatile", |all, call| {
        if !all[0].text().eq_ignore_ascii_case("bf") {
            return Err(other_than_bcrypt());
        }
        match all.get(1).map(Value::int).filter(|&cost| cost != 0).unwrap_or(6) {
            cost @ 4..=31 => Ok(format!(
                "$2a${cost:02}${}",
                base64::Engine::encode(&BCRYPT_BASE_64, random_bytes(16, call))
            )
            .into()),
            _ => Err(Error::invalid_parameter("gen_salt: Incorrect number of rounds")),
        }
    });
    table.scalar("crypt(text, text) text", |all, _| crypt(all[0].text(), all[1].text()));

    table.scalar("uuid_nil() uuid", |_, _| Ok(vec![0u8; 16].into()));
    table.scalar("uuid_ns_dns() uuid", |_, _| Ok(namespace(0)));
    table.scalar("uuid_ns_url() uuid", |_, _| Ok(namespace(1)));
    table.scalar("uuid_ns_oid() uuid", |_, _| Ok(namespace(2)));
    table.scalar("uuid_ns_x500() uuid", |_, _| Ok(namespace(4)));
    table.scalar("uuid_generate_v1,uuid_generate_v1mc() uuid volatile", |_, call| {
        let ticks = ((call.environment.clock_time() + UUID_EPOCH_MICROS) * 10).to_be_bytes();
        let mut bytes = [&ticks[4..], &ticks[2..4], &ticks[..2], &random_bytes(8, call)].concat();
        // The multicast bit says that the node is random, and no machine's address.
        bytes[10] |= 1;
        Ok(uuid(&bytes, 1))
    });
    table.scalar("uuid_generate_v3(uuid, text) uuid", |all, _| Ok(uuid(&md5::Md5::digest(named(all)), 3)));
    table.scalar("gen_random_uuid,uuid_generate_v4() uuid volatile", |_, call| {
        Ok(uuid(&random_bytes(16, call), 4))
    });
    table.scalar("uuid_generate_v5(uuid, text) uuid", |all, _| Ok(uuid(&sha1::Sha1::digest(named(all)), 5)));
}

fn bytes(value: &Value) -> &[u8] {
    if let Value::Bytes(bytes) = value { bytes } else { value.text().as_bytes() }
}

fn random_bytes(length: usize, call: &Call) -> Vec<u8> {
    std::iter::repeat_with(|| call.environment.random().to_be_bytes()).flatten().take(length).collect()
}

fn other_than_bcrypt() -> Error {
    Error::unsupported("a password hash other than bf")
}

/// `setting` is a salt or a whole hash: `$2a$`, the cost, `$`, and 22 characters of salt.
fn crypt(password: &str, setting: &str) -> Result<Value> {
    let rest = setting.strip_prefix("$2a$").ok_or_else(other_than_bcrypt)?;
    let parts = || {
        let cost = rest.get(..3)?.strip_suffix('$')?.parse().ok().filter(|cost| (4..=31).contains(cost))?;
        // The last character has four bits to spare, which need not be zero.
        let salt = base64::Engine::decode(&BCRYPT_BASE_64, format!("{}..", rest.get(3..25)?)).ok()?;
        Some((cost, *salt.first_chunk::<16>()?))
    };
    let (cost, salt) = parts().ok_or_else(|| Error::invalid_parameter("invalid salt"))?;
    if cost > HIGHEST_BCRYPT_COST {
        return Err(Error::unsupported(format_args!(
            "a password hash with a cost above {HIGHEST_BCRYPT_COST}"
        )));
    }
    let hash = bcrypt(password.as_bytes(), cost, &salt);
    let [salt, hash] = [&salt[..], &hash[..23]].map(|bytes| base64::Engine::encode(&BCRYPT_BASE_64, bytes));
    Ok(format!("$2a${cost:02}${salt}{hash}").into())
}

/// Provos and Mazières' hash, with a checkpoint in each round. A library's would go on for seconds after its
/// statement had been stopped.
fn bcrypt(password: &[u8], cost: u32, salt: &[u8]) -> Vec<u8> {
    const LONGEST_KEY_BYTES: usize = 72;
    const WORK_PER_ROUND: usize = 1024;
    let key: Vec<u8> = password.iter().copied().chain([0]).take(LONGEST_KEY_BYTES).collect();
    let mut cipher = Blowfish::bc_init_state();
    cipher.salted_expand_key(salt, &key);
    for _ in 0..1u64 << cost {
        governor::work(WORK_PER_ROUND);
        cipher.bc_expand_key(&key);
        cipher.bc_expand_key(salt);
    }
    let words: Vec<u32> =
        b"OrpheanBeholderScryDoubt".as_chunks().0.iter().map(|it| u32::from_be_bytes(*it)).collect();
    let encrypt = |block: &[u32; 2]| (0..64).fold(*block, |block, _| cipher.bc_encrypt(block));
    words.as_chunks().0.iter().flat_map(encrypt).flat_map(u32::to_be_bytes).collect()
}

/// One of those that RFC 4122 lists.
fn namespace(number: u8) -> Value {
    (0x6ba7b810_9dad_11d1_80b4_00c04fd430c8_u128 | u128::from(number) << 96).to_be_bytes()[..].into()
}

fn named(arguments: &[Value]) -> Vec<u8> {
    [bytes(&arguments[0]), bytes(&arguments[1])].concat()
}

fn uuid(bytes: &[u8], version: u8) -> Value {
    let mut bytes = bytes[..16].to_vec();
    (bytes[6], bytes[8]) = (bytes[6] & 0x0f | version << 4, bytes[8] & 0x3f | 0x80);
    bytes.into()
}

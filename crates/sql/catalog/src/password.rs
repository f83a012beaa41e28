//! What is kept of a password for SCRAM-SHA-256 (RFC 5802): enough to check a client's proof, and
//! not enough to make one.

use std::fmt;
use std::num::NonZeroU32;

use base64::prelude::{BASE64_STANDARD, Engine};
use ring::{digest, hmac, pbkdf2};
use stringprep::tables;
use subtle::ConstantTimeEq;
use unicode_normalization::UnicodeNormalization;

const PREFIX: &str = "SCRAM-SHA-256$";
const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).unwrap();
/// A client may bring a verifier of its own making, and checking it must not take for ever.
const MOST_ITERATIONS: u32 = 1 << 20;

type Key = [u8; 32];

#[derive(Clone)]
pub struct Verifier {
    pub iterations: NonZeroU32,
    pub salt: Vec<u8>,
    stored_key: Key,
    server_key: Key,
}

fn sign(key: &Key, message: &str) -> Key {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message.as_bytes());
    tag.as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

fn hash(key: &[u8]) -> Key {
    digest::digest(&digest::SHA256, key).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

/// SASLprep (RFC 4013) as libpq does it, which looks for forbidden characters before it normalizes, and not after.
/// `None` if there are any. The password then counts as it is.
fn prepared(password: &str) -> Option<String> {
    const FORBIDDEN: [fn(char) -> bool; 9] = [
        tables::ascii_control_character,
        tables::non_ascii_control_character,
        tables::private_use,
        tables::non_character_code_point,
        tables::inappropriate_for_plain_text,
        tables::inappropriate_for_canonical_representation,
        tables::change_display_properties_or_deprecated,
        tables::tagging_character,
        tables::unassigned_code_point,
    ];
    let spaced = password.replace(tables::non_ascii_space_character, " ");
    let mapped = spaced.replace(tables::commonly_mapped_to_nothing, "");
    let has_one_direction = !mapped.contains(tables::bidi_r_or_al)
        || !mapped.contains(tables::bidi_l)
            && mapped.starts_with(tables::bidi_r_or_al)
            && mapped.ends_with(tables::bidi_r_or_al);
    let is_allowed =
        !mapped.is_empty() && has_one_direction && !FORBIDDEN.iter().any(|it| mapped.contains(it));
    is_allowed.then(|| mapped.nfkc().collect())
}

impl Verifier {
    pub fn new(password: &str, salt: Vec<u8>) -> Verifier {
        Verifier::derive(password, salt, ITERATIONS)
    }

    fn derive(password: &str, salt: Vec<u8>, iterations: NonZeroU32) -> Verifier {
        let (password, mut salted) = (prepared(password).unwrap_or_else(|| password.into()), Key::default());
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, iterations, &salt, password.as_bytes(), &mut salted);
        let (stored_key, server_key) = (hash(&sign(&salted, "Client Key")), sign(&salted, "Server Key"));
        Verifier { iterations, salt, stored_key, server_key }
    }

    /// One that no password satisfies, but that looks like a real user's, the same every time. With it
    /// a stranger cannot tell which users exist.
    pub fn decoy(&self, user: &str) -> Verifier {
        let salt = sign(&self.server_key, &format!("decoy {user}"))[..16].to_vec();
        Verifier { salt, stored_key: Key::default(), ..self.clone() }
    }

    pub fn parse(text: &str) -> Option<Verifier> {
        let parts: Vec<_> = text.strip_prefix(PREFIX)?.split([':', '$']).collect();
        let [iterations, salt, stored_key, server_key] = parts[..] else { return None };
        let bytes = |text| BASE64_STANDARD.decode(text).ok();
        Some(Verifier {
            iterations: iterations.parse().ok()?,
            salt: bytes(salt)?,
            stored_key: bytes(stored_key)?.try_into().ok()?,
            server_key: bytes(server_key)?.try_into().ok()?,
        })
    }

    /// For a client that gives the password itself. It takes as many rounds as the verifier names, and refuses too many.
    pub fn accepts(&self, password: &str) -> bool {
        self.iterations.get() <= MOST_ITERATIONS
            && bool::from(
                Verifier::derive(password, self.salt.clone(), self.iterations)
                    .stored_key
                    .ct_eq(&self.stored_key),
            )
    }

    /// If the client's proof over the exchange's `transcript` is right, returns ours.
    pub fn check(&self, transcript: &str, proof: &[u8]) -> Option<Key> {
        let client_key: Vec<_> =
            proof.iter().zip(sign(&self.stored_key, transcript)).map(|(left, right)| left ^ right).collect();
        bool::from(hash(&client_key).ct_eq(&self.stored_key)).then(|| sign(&self.server_key, transcript))
    }
}

impl fmt::Display for Verifier {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let [salt, stored, server] =
            [&self.salt[..], &self.stored_key, &self.server_key].map(|it| BASE64_STANDARD.encode(it));
        write!(formatter, "{PREFIX}{}:{salt}${stored}:{server}", self.iterations)
    }
}

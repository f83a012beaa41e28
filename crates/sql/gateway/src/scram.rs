//! The server's side of SCRAM-SHA-256, without channel binding.

use base64::prelude::{BASE64_STANDARD, Engine};
use protocol::limits;
use session::Verifier;
use types::{Error, Result};

use crate::backend::Authentication;
use crate::frontend::{Reader, violation};
use crate::socket::Socket;

const MECHANISM: &str = "SCRAM-SHA-256";
const RESPONSE: u8 = b'p';

fn malformed() -> Error {
    violation("malformed SCRAM message")
}

/// Whether the client knows the password.
pub async fn challenge(socket: &mut Socket, verifier: &Verifier) -> Result<bool> {
    socket.authentication(Authentication::Mechanisms, format!("{MECHANISM}\0\0").as_bytes());
    let (RESPONSE, body) = socket.receive(limits::SHORT_MESSAGE_BYTES).await? else {
        return Err(malformed());
    };
    let mut body = Reader(&body);
    let (MECHANISM, Some(first)) = (body.text()?, body.value()?) else { return Err(malformed()) };
    let Some((header @ ("n,," | "y,,"), first)) = types::utf8(first)?.split_at_checked(3) else {
        return Err(malformed());
    };
    let their_nonce =
        first.split(',').find_map(|attribute| attribute.strip_prefix("r=")).ok_or_else(malformed)?;

    let nonce = their_nonce.to_owned() + &BASE64_STANDARD.encode(rand::random::<[u8; 18]>());
    let ours = format!("r={nonce},s={},i={}", BASE64_STANDARD.encode(&verifier.salt), verifier.iterations);
    socket.authentication(Authentication::Challenge, ours.as_bytes());
    let (RESPONSE, body) = socket.receive(limits::SHORT_MESSAGE_BYTES).await? else {
        return Err(malformed());
    };
    let (last, proof) = types::utf8(&body)?.rsplit_once(",p=").ok_or_else(malformed)?;
    if last != format!("c={},r={nonce}", BASE64_STANDARD.encode(header)) {
        return Err(malformed());
    }

    let proof = BASE64_STANDARD.decode(proof).map_err(|_| malformed())?;
    let Some(signature) = verifier.check(&format!("{first},{ours},{last}"), &proof) else { return Ok(false) };
    socket.authentication(
        Authentication::Signature,
        format!("v={}", BASE64_STANDARD.encode(signature)).as_bytes(),
    );
    Ok(true)
}

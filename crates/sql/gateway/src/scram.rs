//! The server's side of SCRAM-SHA-256, with channel binding over TLS.

use base64::prelude::{BASE64_STANDARD, Engine};
use protocol::limits;
use session::Verifier;
use types::{Error, Result, code};

use crate::backend::Authentication;
use crate::frontend::{Reader, violation};
use crate::socket::Socket;

const MECHANISM: &str = "SCRAM-SHA-256";
const BOUND_MECHANISM: &str = "SCRAM-SHA-256-PLUS";
const RESPONSE: u8 = b'p';

fn malformed() -> Error {
    violation("malformed SCRAM message")
}

/// Whether the client knows the password. With a `binding`, it may also prove that it has seen our own certificate.
pub async fn challenge(socket: &mut Socket, verifier: &Verifier, binding: Option<&[u8]>) -> Result<bool> {
    let preferred = binding.map_or(String::new(), |_| format!("{BOUND_MECHANISM}\0"));
    socket.authentication(Authentication::Mechanisms, format!("{preferred}{MECHANISM}\0\0").as_bytes());
    let (RESPONSE, body) = socket.receive(limits::SHORT_MESSAGE_BYTES).await? else {
        return Err(malformed());
    };
    let mut body = Reader(&body);
    let (mechanism, Some(first)) = (body.text()?, body.value()?) else { return Err(malformed()) };
    let (header, first) = types::utf8(first)?.split_once(",,").ok_or_else(malformed)?;
    let bound_to: &[u8] = match (mechanism, header, binding) {
        (MECHANISM, "n", _) | (MECHANISM, "y", None) => &[],
        (BOUND_MECHANISM, "p=tls-server-end-point", Some(binding)) => binding,
        (MECHANISM, "y", Some(_)) => {
            return Err(violation("the offer of channel binding did not reach the client"));
        }
        _ => return Err(malformed()),
    };
    let channel = BASE64_STANDARD.encode([header.as_bytes(), b",,", bound_to].concat());
    let their_nonce =
        first.split(',').find_map(|attribute| attribute.strip_prefix("r=")).ok_or_else(malformed)?;

    let nonce = their_nonce.to_owned() + &BASE64_STANDARD.encode(rand::random::<[u8; 18]>());
    let ours = format!("r={nonce},s={},i={}", BASE64_STANDARD.encode(&verifier.salt), verifier.iterations);
    socket.authentication(Authentication::Challenge, ours.as_bytes());
    let (RESPONSE, body) = socket.receive(limits::SHORT_MESSAGE_BYTES).await? else {
        return Err(malformed());
    };
    let (last, proof) = types::utf8(&body)?.rsplit_once(",p=").ok_or_else(malformed)?;
    let their_channel = last.strip_prefix("c=").and_then(|rest| rest.strip_suffix(&format!(",r={nonce}")));
    if their_channel.ok_or_else(malformed)? != channel {
        return Err(Error::new(
            code::INVALID_AUTHORIZATION_SPECIFICATION,
            "SCRAM channel binding check failed",
        ));
    }

    let proof = BASE64_STANDARD.decode(proof).map_err(|_| malformed())?;
    let Some(signature) = verifier.check(&format!("{first},{ours},{last}"), &proof) else { return Ok(false) };
    socket.authentication(
        Authentication::Signature,
        format!("v={}", BASE64_STANDARD.encode(signature)).as_bytes(),
    );
    Ok(true)
}

//! The names of authorities, compared as RFC 5280 has it: whatever their kind of string, their case and their spaces.

use x509_parser::asn1_rs::Tag;
use x509_parser::parse_x509_certificate;
use x509_parser::x509::{AttributeTypeAndValue, X509Name};

/// Each attribute's kind, and its text.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name(Vec<(Vec<u8>, String)>);

impl Name {
    pub fn of(name: &X509Name) -> Name {
        let plain = |attribute: &AttributeTypeAndValue| {
            let text = Vec::from_iter(text_of(attribute).split_whitespace()).join(" ").to_lowercase();
            (attribute.attr_type().as_bytes().to_vec(), text)
        };
        Name(name.iter_attributes().map(plain).collect())
    }
}

fn text_of(attribute: &AttributeTypeAndValue) -> String {
    let value = attribute.attr_value();
    match value.tag() {
        Tag::BmpString => String::from_utf16_lossy(&Vec::from_iter(
            value.data.as_chunks().0.iter().map(|unit| u16::from_be_bytes(*unit)),
        )),
        // OpenSSL writes Latin-1 there.
        Tag::TeletexString => value.data.iter().copied().map(char::from).collect(),
        _ => String::from_utf8_lossy(value.data).into_owned(),
    }
}

pub fn names_as_issuer(certificate: &[u8], issuer: &[u8]) -> bool {
    let [Ok((_, certificate)), Ok((_, issuer))] = [certificate, issuer].map(parse_x509_certificate) else {
        return false;
    };
    Name::of(certificate.issuer()) == Name::of(issuer.subject())
}

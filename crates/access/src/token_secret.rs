//! A caller's secret, and the digest by which a node knows it.

use std::fmt;
use std::str::FromStr;

use aws_lc_rs::{constant_time, digest, rand};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Error;
use crate::constants::MAX_TOKEN_BYTES;

/// Lets secret scanners recognize a leaked token.
const PREFIX: &str = "tidemark_";
const RANDOM_BYTES: usize = 32;

/// A caller's secret. Nothing prints it but [`Token::reveal`].
#[derive(Clone)]
pub struct Token(String);

impl Token {
    /// 256 random bits.
    pub fn generate() -> Result<Self, Error> {
        let mut bits = [0; RANDOM_BYTES];
        rand::fill(&mut bits)
            .map_err(|_| Error("the system's random number generator failed".into()))?;
        Ok(Self(format!("{PREFIX}{}", hex::encode(bits))))
    }

    /// The secret itself.
    pub fn reveal(&self) -> &str {
        &self.0
    }
}

impl FromStr for Token {
    type Err = Error;

    /// Ignores white space around it, such as the end of a file's line.
    fn from_str(text: &str) -> Result<Self, Error> {
        let text = text.trim();
        if is_cut_short(text) {
            return Err(Error("the token is cut short".into()));
        }
        if tidemark_input::is_quoted(text) {
            return Err(Error("the token is in quotes: take them off".into()));
        }
        let fits = (1..=MAX_TOKEN_BYTES).contains(&text.len());
        if fits && text.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Ok(Self(text.into()));
        }
        Err(Error(format!("a token is one word of 1 to {MAX_TOKEN_BYTES} ASCII characters")))
    }
}

/// Whether it is only the start of a generated token, as in a file that is still being written.
fn is_cut_short(text: &str) -> bool {
    match text.strip_prefix(PREFIX) {
        Some(hex) => hex.len() < 2 * RANDOM_BYTES && hex.bytes().all(|it| it.is_ascii_hexdigit()),
        None => !text.is_empty() && PREFIX.starts_with(text),
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Token(..)")
    }
}

/// All that a node keeps of a token. It is compared in constant time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Digest([u8; digest::SHA256_OUTPUT_LEN]);

impl Digest {
    pub(crate) fn of(token: &[u8]) -> Self {
        let mut bytes = [0; _];
        bytes.copy_from_slice(digest::digest(&digest::SHA256, token).as_ref());
        Self(bytes)
    }
}

impl PartialEq for Digest {
    fn eq(&self, other: &Self) -> bool {
        constant_time::verify_slices_are_equal(&self.0, &other.0).is_ok()
    }
}

impl Serialize for Digest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&hex::encode(self.0))
    }
}

impl<'de> Deserialize<'de> for Digest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut bytes = [0; _];
        hex::decode_to_slice(String::deserialize(deserializer)?, &mut bytes).map_err(|_| {
            serde::de::Error::custom("sha256 is the token's digest, in 64 hexadecimal digits")
        })?;
        Ok(Self(bytes))
    }
}

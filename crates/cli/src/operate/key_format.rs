//! Parses and prints keys and values, as escaped text or hex. What is printed can be parsed again.

use crate::exit_code::Exit;

const DIGITS: &[u8; 16] = b"0123456789abcdef";

#[derive(Clone, Copy, clap::Args)]
pub struct KeyFormat {
    // For binary keys. Off since text is easier to read and type. Nothing was measured, and it has
    // no journal entry.
    /// Keys and values are in hex [default: text, with \xNN for any byte and \\ for a backslash]
    #[arg(long)]
    pub hex: bool,
}

impl KeyFormat {
    pub fn show(self, bytes: &[u8]) -> String {
        let mut text = String::with_capacity(bytes.len());
        let spell = |text: &mut String, before: &str, bytes: &[u8]| {
            for byte in bytes {
                text.push_str(before);
                text.extend([byte >> 4, byte & 15].map(|it| char::from(DIGITS[usize::from(it)])));
            }
        };
        if self.hex {
            spell(&mut text, "", bytes);
            return text;
        }
        for chunk in bytes.utf8_chunks() {
            for letter in chunk.valid().chars() {
                match letter {
                    '\\' => text.push_str("\\\\"),
                    _ if letter.is_control() => {
                        spell(&mut text, "\\x", letter.encode_utf8(&mut [0; 4]).as_bytes());
                    }
                    _ => text.push(letter),
                }
            }
            spell(&mut text, "\\x", chunk.invalid());
        }
        text
    }

    /// The error does not quote the key, as one from the parser of arguments would.
    pub fn parse(self, text: &str) -> anyhow::Result<Vec<u8>> {
        let (parsed, rule) = match self.hex {
            true => (text.as_bytes().chunks(2).map(byte).collect(), "pairs of hex digits"),
            false => (unescape(text.as_bytes()), "text, in which a backslash starts \\xNN or \\\\"),
        };
        parsed.ok_or_else(|| Exit::Usage.because(format!("a key is written as {rule}")))
    }
}

fn byte(digits: &[u8]) -> Option<u8> {
    let [high, low] = <[u8; 2]>::try_from(digits).ok()?.map(|digit| char::from(digit).to_digit(16));
    Some((high? << 4 | low?) as u8)
}

fn unescape(mut text: &[u8]) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    loop {
        let (next, rest) = match text {
            [] => return Some(bytes),
            [b'\\', b'\\', rest @ ..] => (b'\\', rest),
            [b'\\', b'x', high, low, rest @ ..] => (byte(&[*high, *low])?, rest),
            [b'\\', ..] => return None,
            [plain, rest @ ..] => (*plain, rest),
        };
        bytes.push(next);
        text = rest;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whatever_is_shown_reads_back_and_cannot_steer_a_terminal() {
        for key_format in [KeyFormat { hex: true }, KeyFormat { hex: false }] {
            for bytes in (0..=u16::MAX).map(u16::to_be_bytes) {
                let shown = key_format.show(&bytes);
                assert!(!shown.contains(char::is_control));
                assert_eq!(key_format.parse(&shown).unwrap(), bytes);
            }
            assert!(key_format.parse("\\x1").is_err());
        }
        assert_eq!(KeyFormat { hex: false }.show(b"caf\xc3\xa9\t\\\xff"), "café\\x09\\\\\\xff");
    }
}

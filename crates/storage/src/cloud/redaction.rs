//! Takes secrets out of text from outside, such as a server's message or a library's error, before
//! that enters one of our errors.

use tidemark_input::{variable, variable_names};

/// Variables with one of these in their names hold a secret, or a path that people mistake for its place.
const SECRET_NAMES: [&str; 5] = ["KEY", "SECRET", "TOKEN", "CREDENTIALS", "SERVICE_ACCOUNT"];
/// A shorter value is a switch or a placeholder, and would match ordinary words.
const SHORTEST_SECRET_BYTES: usize = 8;

/// `text` with each secret variable's name in place of its value, and URLs without logins and queries.
pub(super) fn redact(text: &str) -> String {
    let is_secret = |name: &String| {
        SECRET_NAMES.iter().any(|part| name.contains(part)) && !name.ends_with("_ID")
    };
    let secrets = variable_names().filter(is_secret).filter_map(|it| Some((variable(&it)?, it)));
    let secrets = secrets.filter(|(value, _)| value.len() >= SHORTEST_SECRET_BYTES);
    let text = secrets
        .fold(text.to_owned(), |text, (value, name)| text.replace(&value, &format!("${name}")));
    Vec::from_iter(text.split_whitespace().map(without_login_and_query)).join(" ")
}

/// A server may name a request in percent-encoding, or only its parameters.
fn without_login_and_query(word: &str) -> String {
    let word = match (word.split_once("://"), word.rsplit_once('@')) {
        (Some((scheme, _)), Some((_, rest))) => format!("{scheme}://{rest}"),
        _ => word.to_owned(),
    };
    word.split(['?', '=', '%']).next().unwrap_or_default().to_owned()
}

/// Only the ordinary words of a proxy's page, which may repeat the whole request in any encoding.
pub(super) fn plain_words(page: &str) -> String {
    const LONGEST_WORD_BYTES: usize = 16;
    let is_plain = |word: &&str| {
        let mut letters = word.trim_end_matches(['.', ',']).bytes();
        word.len() <= LONGEST_WORD_BYTES && letters.all(|it| it.is_ascii_alphabetic())
    };
    let texts = page.split('<').map(|part| part.split_once('>').map_or(part, |(_, text)| text));
    Vec::from_iter(texts.flat_map(str::split_whitespace).filter(is_plain)).join(" ")
}

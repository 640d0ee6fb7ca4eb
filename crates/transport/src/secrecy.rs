//! Keeping a file's keys and tokens out of the messages about it.
//!
//! Serde's messages quote what they could not use. If a secret file is given in the wrong place, or holds its JSON as
//! one string, that is a secret.

/// No key or token is shorter than this.
const MIN_SECRET_BYTES: usize = 16;
/// What stands in a message for text that may be secret.
const HIDDEN: &str = "...";

/// `name`, which stood where a field's name should, unless it could be a key or a token.
pub fn shown_name(name: &str) -> &str {
    let is_word = |word: &str| {
        (1..MIN_SECRET_BYTES).contains(&word.len()) && word.bytes().all(|byte| byte.is_ascii_lowercase())
    };
    if name.len() < MIN_SECRET_BYTES || name.split('_').all(is_word) { name } else { HIDDEN }
}

/// One of Serde's messages, without any string that it quotes from the input.
pub fn without_secrets(message: &str) -> String {
    let split = |start: &str, ends: &[&str]| {
        let (head, rest) = message.split_at(message.find(start)? + start.len());
        let end = ends.iter().filter_map(|end| rest.rfind(end)).max().unwrap_or(rest.len());
        Some((head, &rest[..end], &rest[end..]))
    };
    let value = |start| split(start, &["\", expected "]).map(|(head, _, tail)| [head, HIDDEN, tail].concat());
    let name = |start| {
        let (head, name, tail) = split(start, &["`, expected ", "`, there are no "])?;
        Some([head, shown_name(name), tail].concat())
    };
    value("invalid type: string \"")
        .or_else(|| value("invalid value: string \""))
        .or_else(|| name("unknown field `"))
        .or_else(|| name("unknown variant `"))
        .unwrap_or_else(|| message.into())
}

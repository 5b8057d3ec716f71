//! Files that hold secrets. No error message quotes their content.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};

use super::file::read_text_file;

const MIN_TOKEN_BYTES: usize = 16;
const MAX_TOKEN_BYTES: usize = 1024;

/// What a bearer token permits, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TokenScope {
    Read,
    Write,
}

impl TokenScope {
    pub(crate) fn get_setting_name(self) -> &'static str {
        match self {
            Self::Read => "api-read-token-file",
            Self::Write => "api-token-file",
        }
    }
}

pub(crate) type Tokens = BTreeMap<TokenScope, String>;

/// Reads the token of each scope in `files`.
pub(crate) fn read_tokens(files: &[(TokenScope, PathBuf)]) -> anyhow::Result<Tokens> {
    let tokens = files.iter().map(|(scope, path)| Ok((*scope, read_token_file(path)?)));
    check_distinct_tokens(tokens.collect::<anyhow::Result<_>>()?)
}

/// Returns `tokens` unless two scopes have the same token.
pub(crate) fn check_distinct_tokens(tokens: Tokens) -> anyhow::Result<Tokens> {
    ensure!(
        tokens.is_empty() || tokens.get(&TokenScope::Read) != tokens.get(&TokenScope::Write),
        "api-token-file and api-read-token-file hold the same token: expected two different tokens"
    );
    Ok(tokens)
}

/// Reads the API's bearer token: the only line of `path` that is neither blank nor a `#` comment.
pub fn read_token_file(path: &Path) -> anyhow::Result<String> {
    read_text_file(path).and_then(|text| parse_token(&text)).with_context(|| format!("token file {path:?}"))
}

fn parse_token(text: &str) -> anyhow::Result<String> {
    let mut lines =
        (1..).zip(text.lines().map(str::trim)).filter(|(_, line)| !line.is_empty() && !line.starts_with('#'));
    let (line_number, token) = lines.next().context("the file holds no token")?;
    if let Some((line_number, _)) = lines.next() {
        bail!("line {line_number}: expected only one token");
    }
    ensure!(
        (MIN_TOKEN_BYTES..=MAX_TOKEN_BYTES).contains(&token.len()) && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "line {line_number}: expected {MIN_TOKEN_BYTES} to {MAX_TOKEN_BYTES} ASCII characters without spaces"
    );
    Ok(token.to_owned())
}

//! The agent that a command calls and the format of its output.

use std::path::PathBuf;
use std::time::Duration;

use clap::builder::BoolishValueParser;
use clap::{Args, ValueHint};
use zroute_client::{ApiAddress, Client, DEFAULT_API_ADDRESS};

use super::error::Error;
use super::output::Output;
use crate::config::{read_client_tls_config, read_token_file};

/// The flags that all API commands share.
#[derive(Args, Debug)]
#[command(next_help_heading = "Agent and output")]
pub(super) struct SessionArguments {
    /// The agent's API: HOST:PORT, https://HOST:PORT or unix:PATH
    #[arg(long, env = "ZROUTE_API_ADDR", value_name = "ADDRESS", default_value = DEFAULT_API_ADDRESS)]
    api_addr: ApiAddress,
    /// A file with the API's bearer token
    #[arg(long, env = "ZROUTE_API_TOKEN_FILE", value_name = "FILE", value_hint = ValueHint::FilePath)]
    api_token_file: Option<PathBuf>,
    /// A file with the PEM certificates to trust for an https:// address
    #[arg(long, env = "ZROUTE_API_CA_FILE", value_name = "FILE", value_hint = ValueHint::FilePath)]
    api_ca_file: Option<PathBuf>,
    /// Send the token to another host without TLS
    #[arg(long, env = "ZROUTE_ALLOW_PLAIN_TEXT", value_parser = BoolishValueParser::new())]
    allow_plain_text: bool,
    /// How long to wait for each response
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_seconds)]
    timeout: Duration,
    /// Print JSON instead of text
    #[arg(long)]
    pub(super) json: bool,
}

/// Parses a positive number of seconds, with an optional `s` suffix.
pub(super) fn parse_seconds(text: &str) -> Result<Duration, String> {
    const MAX_SECONDS: f64 = 1e7;
    match text.strip_suffix('s').unwrap_or(text).parse() {
        Ok(seconds) if seconds > 0.0 && seconds <= MAX_SECONDS => Ok(Duration::from_secs_f64(seconds)),
        _ => Err(format!("expected a number of seconds above 0 and at most {MAX_SECONDS}, such as 5 or 0.5")),
    }
}

/// What a command needs in order to run.
pub(super) struct Session {
    pub(super) client: Client,
    pub(super) output: Output,
}

impl Session {
    pub(super) fn create(arguments: &SessionArguments) -> Result<Self, Error> {
        let token = arguments.api_token_file.as_deref().map(read_token_file).transpose();
        let token = token.map_err(|error| Error::Invalid(format!("{error:#}")))?;
        let address = &arguments.api_addr;
        if token.is_some() && address.is_remote_plain_text() && !arguments.allow_plain_text {
            return Err(Error::Invalid(format!(
                "the token would travel to {address} in plain text: use --api-addr https://{address} with --api-ca-file, or --allow-plain-text"
            )));
        }
        let client = Client::new(address, token.as_deref())?.with_timeout(arguments.timeout);
        let client = match (address, &arguments.api_ca_file) {
            (ApiAddress::Tls(_), Some(path)) => {
                let config = read_client_tls_config("api-ca-file", path);
                client.with_tls(config.map_err(|error| Error::Invalid(format!("{error:#}")))?)
            }
            (ApiAddress::Tls(_), None) => {
                return Err(Error::Invalid(format!("{address} needs the certificates to trust: set --api-ca-file")));
            }
            _ => client.with_plain_text(arguments.allow_plain_text),
        };
        Ok(Self { client, output: Output::new(arguments.json) })
    }
}

//! The agent's settings: flags, `ZROUTE_*` environment variables and a TOML file, in that order of precedence.

mod certificate_verifier;
mod file;
mod follower_settings;
mod secrets;
mod settings;
mod sources;
mod tls;

pub use follower_settings::FollowerSettings;
pub use secrets::read_token_file;
pub(crate) use secrets::{TokenScope, Tokens, check_distinct_tokens, read_tokens};
pub use settings::Settings;
pub(crate) use settings::{ApiListenAddress, ListenAddresses, LogFormat};
pub use sources::{AgentArguments, FollowerArguments};
pub(crate) use tls::{read_client_tls_config, read_server_tls_config};

/// Validates the settings and the files that they name, and returns each effective setting as (TOML key, value).
pub fn check_config(arguments: AgentArguments) -> anyhow::Result<Vec<(String, String)>> {
    let settings = arguments.resolve_settings()?;
    zroute_transport::ClusterKeys::load(&settings.key_file)?;
    read_tokens(&settings.list_token_files())?;
    settings.api_tls_file.as_deref().map(read_server_tls_config).transpose()?;
    let mut values = arguments.list_effective_values()?;
    for (_, name) in values.iter_mut().filter(|(key, _)| key == "node" || key == "region") {
        name.make_ascii_lowercase();
    }
    Ok(values)
}

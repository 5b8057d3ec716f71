//! Reloads the files that hold secrets.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::signal::unix::Signal;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use zroute_transport::ClusterKeys;

use crate::agent::Agent;
use crate::api::{ApiState, LookupState};
use crate::config::{TokenScope, check_distinct_tokens, read_server_tls_config, read_token_file, read_tokens};

const RELOAD_INTERVAL: Duration = Duration::from_secs(2);

/// Reloads the key, token and certificate files periodically and on SIGHUP. A file that is invalid leaves the loaded secret in use.
///
/// Reading the content, unlike file events, also covers a replaced symbolic link and a network file system.
pub(super) async fn reload_secrets(
    api: Arc<ApiState>,
    (key_path, mut loaded_keys): (PathBuf, ClusterKeys),
    token_files: Vec<(TokenScope, PathBuf)>,
    tls_path: Option<PathBuf>,
    mut hangup: Signal,
) -> anyhow::Result<()> {
    let agent = &api.agent;
    loop {
        let _ = timeout(RELOAD_INTERVAL, hangup.recv()).await;
        let key_path = key_path.clone();
        let keys = spawn_blocking(move || ClusterKeys::load(&key_path)).await?;
        if let Some(keys) = check_reload(agent, "key-file", keys.map_err(Into::into))
            && keys != loaded_keys
        {
            loaded_keys = keys.clone();
            let _ = agent.protocol.send_command(|driver| driver.set_keys(keys)).await;
        }
        if let Some(path) = tls_path.clone()
            && let Some(config) =
                check_reload(agent, "api-tls-file", spawn_blocking(move || read_server_tls_config(&path)).await?)
        {
            api.lookups.access.set_tls_config(config);
        }
        let loaded_tokens = api.lookups.access.get_tokens();
        let mut tokens = loaded_tokens.clone();
        for (scope, path) in token_files.clone() {
            let token = spawn_blocking(move || read_token_file(&path)).await?;
            tokens.extend(check_reload(agent, scope.get_setting_name(), token).map(|token| (scope, token)));
        }
        if let Some(tokens) = check_reload(agent, "api-tokens", check_distinct_tokens(tokens)) {
            for (scope, _) in tokens.iter().filter(|&(scope, token)| loaded_tokens.get(scope) != Some(token)) {
                tracing::info!(setting = scope.get_setting_name(), "loaded a new API token");
            }
            api.lookups.access.set_tokens(tokens);
        }
    }
}

/// Like [`reload_secrets`], for the token of a follower's own API.
pub(super) async fn reload_follower_token(
    lookups: Arc<LookupState>,
    token_files: Vec<(TokenScope, PathBuf)>,
    mut hangup: Signal,
) -> anyhow::Result<()> {
    loop {
        let _ = timeout(RELOAD_INTERVAL, hangup.recv()).await;
        let token_files = token_files.clone();
        match spawn_blocking(move || read_tokens(&token_files)).await? {
            Ok(tokens) => lookups.access.set_tokens(tokens),
            Err(error) => {
                lookups.metrics.reload_errors.increment();
                tracing::warn!("{error:#}; the previous content stays in use");
            }
        }
    }
}

fn check_reload<T>(agent: &Agent, topic: &'static str, result: anyhow::Result<T>) -> Option<T> {
    agent
        .set_warning(topic, result.as_ref().err().map(|error| format!("{error:#}; the previous content stays in use")));
    result.inspect_err(|_| agent.metrics.reload_errors.increment()).ok()
}

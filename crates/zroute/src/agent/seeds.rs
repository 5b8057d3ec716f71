//! Resolves the host names in `join`.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::sleep;
use zroute_transport::can_dial;

use super::Agent;
use super::driver::Driver;

const RESOLVE_INTERVAL: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Returns the sorted addresses of `name` that a socket on `gossip_ip` can dial. If it can dial none, it returns all, so
/// that their failures are reported.
async fn resolve_name(name: String, gossip_ip: IpAddr) -> anyhow::Result<Vec<SocketAddr>> {
    let (sender, receiver) = oneshot::channel();
    // A silent name server would occupy the blocking pool, which also reloads secrets.
    thread::Builder::new().name("resolver".into()).spawn(move || sender.send(name.to_socket_addrs()))?;
    let mut addresses = Vec::from_iter(receiver.await??);
    let is_usable = |address: &SocketAddr| can_dial(gossip_ip, address.ip());
    if addresses.iter().any(is_usable) {
        addresses.retain(is_usable);
    }
    addresses.sort_unstable();
    Ok(addresses)
}

/// Resolves the host names in `seeds` for as long as the agent runs. A name that stops resolving keeps its last addresses.
pub(super) async fn resolve_seeds(agent: Arc<Agent>, seeds: Vec<String>, gossip_ip: IpAddr) -> anyhow::Result<()> {
    let literal_addresses: Vec<SocketAddr> = seeds.iter().filter_map(|seed| seed.parse().ok()).collect();
    let names = Vec::from_iter(seeds.into_iter().filter(|seed| seed.parse::<SocketAddr>().is_err()));
    let mut addresses_by_name = BTreeMap::<String, Vec<SocketAddr>>::new();
    while !names.is_empty() {
        let lookups =
            names.iter().cloned().map(|name| async move { (resolve_name(name.clone(), gossip_ip).await, name) });
        let mut lookups = JoinSet::from_iter(lookups);
        let mut failures = BTreeMap::new();
        while let Some(result) = lookups.join_next().await {
            match result? {
                (Ok(addresses), name) => {
                    if addresses_by_name.insert(name, addresses.clone()) != Some(addresses) {
                        let seeds =
                            literal_addresses.iter().chain(addresses_by_name.values().flatten()).copied().collect();
                        let has_unresolved_seeds = names.iter().any(|name| !addresses_by_name.contains_key(name));
                        let command = move |driver: &mut Driver| driver.node.set_seeds(seeds, has_unresolved_seeds);
                        let _ = agent.protocol.send_command(command).await;
                    }
                }
                (Err(error), name) => drop(failures.insert(name, error)),
            }
        }
        let warning = failures.first_key_value().map(|(name, error)| format!("cannot resolve seed {name}: {error}"));
        agent.set_warning("join", warning);
        sleep(if failures.is_empty() && agent.is_published() { RESOLVE_INTERVAL } else { RETRY_INTERVAL }).await;
    }
    Ok(())
}

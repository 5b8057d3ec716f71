//! One node of an etcd fleet: a gRPC watch that feeds a local table, and a lease that shows the node as live.

mod grpc;
mod server;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tonic::Streaming;
use tonic::transport::{Channel, Endpoint};

use self::grpc::{
    Event, LeaseGrantRequest, LeaseKeepAliveRequest, LeaseResponse, PutRequest, RequestOp, TxnRequest,
    WatchCreateRequest, WatchRequest, WatchResponse,
};
use crate::workload::{LOOKUP_LIMIT, Row};

const LEASE_TTL: Duration = Duration::from_secs(5);
const LEASE_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// etcd's default `--max-txn-ops`.
const MAX_TRANSACTION_OPERATIONS: usize = 128;
const MAX_CONCURRENT_TRANSACTIONS: usize = 2;
const MAX_ATTEMPT_COUNT: usize = 3;
const MEMBER_PREFIX: &str = "member:";

#[derive(Args)]
pub(crate) struct Options {
    node_name: String,
    api_address: SocketAddr,
    endpoint: String,
}

/// One line of the agent's watch stream.
#[derive(Serialize, Deserialize)]
pub(crate) struct WatchEvent {
    pub(crate) id: u32,
    pub(crate) version: u32,
}

impl WatchEvent {
    /// Parses the key and value of [`encode_row`]. Returns `None` for a member's key.
    fn parse_key_value(key: &str, value: &str) -> Option<Self> {
        Some(Self { id: key.rsplit_once('/')?.1.parse().ok()?, version: value.split_once(',')?.0.parse().ok()? })
    }
}

/// The keys of one app share a prefix.
fn encode_row(row: &Row) -> PutRequest {
    let value = format!("{},{},{},{}", row.version, row.state, row.address, row.port);
    PutRequest { key: format!("{}/{}", row.app, row.id), value, lease: 0 }
}

struct Agent {
    channel: Channel,
    runtime: tokio::runtime::Handle,
    table: RwLock<BTreeMap<String, String>>,
}

impl Agent {
    fn write_rows(&self, rows: &[Row]) -> Result<()> {
        let chunks = rows.chunks(MAX_TRANSACTION_OPERATIONS);
        let requests = chunks.map(|chunk| self.commit_transaction(chunk.iter().map(encode_row).collect()));
        self.runtime.block_on(stream::iter(requests).buffer_unordered(MAX_CONCURRENT_TRANSACTIONS).try_collect())
    }

    fn look_up_app(&self, app: &str) -> Vec<String> {
        let table = self.table.read();
        // '0' follows '/' in ASCII.
        let values = table.range(format!("{app}/")..format!("{app}0")).map(|(_, value)| value);
        values.filter(|value| value.contains("running")).take(LOOKUP_LIMIT).cloned().collect()
    }

    fn list_live_members(&self) -> Vec<String> {
        let table = self.table.read();
        let keys = table.range(MEMBER_PREFIX.to_owned()..).map(|(key, _)| key);
        keys.map_while(|key| key.strip_prefix(MEMBER_PREFIX)).map(String::from).collect()
    }

    /// Retries here, so that one timeout does not make the harness repeat a whole batch.
    async fn commit_transaction(&self, puts: Vec<PutRequest>) -> Result<()> {
        let request = TxnRequest { success: puts.into_iter().map(|request_put| RequestOp { request_put }).collect() };
        let send_request = || grpc::call_method(&self.channel, grpc::TRANSACTION_METHOD, request.clone());
        for _ in 1..MAX_ATTEMPT_COUNT {
            if send_request().await.is_ok() {
                return Ok(());
            }
            sleep(RETRY_INTERVAL).await;
        }
        send_request().await
    }

    async fn watch_changes(&self, next_revision: &mut i64, events: &Sender<WatchEvent>) -> Result<()> {
        // This range means all keys.
        let create_request =
            WatchCreateRequest { key: "\0".into(), range_end: "\0".into(), start_revision: *next_revision };
        let requests = stream::iter([WatchRequest { create_request }]).chain(stream::pending());
        let mut responses: Streaming<WatchResponse> =
            grpc::open_stream(&self.channel, grpc::WATCH_METHOD, requests).await?;
        while let Some(response) = responses.message().await? {
            for Event { is_delete, kv } in response.events {
                *next_revision = kv.mod_revision + 1;
                if is_delete {
                    self.table.write().remove(&kv.key);
                    continue;
                }
                let event = WatchEvent::parse_key_value(&kv.key, &kv.value);
                self.table.write().insert(kv.key, kv.value);
                event.map(|event| events.send(event)).transpose()?;
            }
        }
        bail!("the watch stream has ended")
    }

    async fn renew_lease(&self, node_name: &str) -> Result<()> {
        let request = LeaseGrantRequest { ttl: LEASE_TTL.as_secs().try_into()? };
        let LeaseResponse { id, .. } = grpc::call_method(&self.channel, grpc::LEASE_GRANT_METHOD, request).await?;
        let put = PutRequest { key: format!("{MEMBER_PREFIX}{node_name}"), value: String::new(), lease: id };
        self.commit_transaction(vec![put]).await?;
        let requests = stream::repeat(id).then(async |id| {
            sleep(LEASE_RENEWAL_INTERVAL).await;
            LeaseKeepAliveRequest { id }
        });
        let mut responses: Streaming<LeaseResponse> =
            grpc::open_stream(&self.channel, grpc::LEASE_KEEP_ALIVE_METHOD, requests).await?;
        loop {
            let response = timeout(LEASE_TTL, responses.message()).await??;
            ensure!(response.is_some_and(|response| response.ttl > 0), "lease {id} has expired");
        }
    }
}

/// Runs until the process is killed.
pub(crate) fn run_agent(options: Options) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let _guard = runtime.enter();
    let channel = Endpoint::from_shared(options.endpoint)?.connect_timeout(Duration::from_secs(1)).connect_lazy();
    let agent = Arc::new(Agent { channel, runtime: runtime.handle().clone(), table: RwLock::default() });
    let (sender, receiver) = mpsc::channel();

    let watch_agent = agent.clone();
    runtime.spawn(async move {
        let mut next_revision = 1;
        while let Err(error) = watch_agent.watch_changes(&mut next_revision, &sender).await {
            eprintln!("the watch has failed at revision {next_revision}: {error}");
            sleep(RETRY_INTERVAL).await;
        }
    });
    let lease_agent = agent.clone();
    runtime.spawn(async move {
        while let Err(error) = lease_agent.renew_lease(&options.node_name).await {
            eprintln!("the renewal of the lease has failed: {error}");
            sleep(RETRY_INTERVAL).await;
        }
    });
    server::serve_connections(options.api_address, &agent, receiver)
}

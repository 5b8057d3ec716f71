//! One xDS or watch stream, which reports the probe's number in each message.

use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use envoy_types::pb::envoy::service::discovery::v3::aggregated_discovery_service_client::AggregatedDiscoveryServiceClient;
use envoy_types::pb::envoy::service::discovery::v3::{DiscoveryRequest, DiscoveryResponse};
use memchr::memmem;
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tonic::Streaming;
use zroute_client::{JsonLines, WatchEvent};

use super::add_arrival;
use crate::dataset::{PROBE_KIND, UNROUTABLE_KIND, decode_probe, format_segments, list_prefix_segments};
use crate::testbed::Testbed;

const ENDPOINTS_TYPE_URL: &str = "type.googleapis.com/envoy.config.endpoint.v3.ClusterLoadAssignment";

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Interface {
    Xds,
    Watch,
    UnfilteredWatch,
}

impl Interface {
    pub(super) fn get_thread_names(self) -> &'static [&'static str] {
        if self == Self::Xds { &["xds"] } else { &["api", "watch"] }
    }
}

pub(super) enum Subscriber {
    Xds { app: String, requests: mpsc::Sender<DiscoveryRequest>, responses: Streaming<DiscoveryResponse> },
    Watch(JsonLines<WatchEvent>),
}

#[derive(Debug, thiserror::Error)]
#[error("the watcher fell behind and was reset")]
pub(super) struct FellBehind;

pub(super) struct Arrivals {
    /// Indexed by write.
    pub(super) times: Vec<Instant>,
    pub(super) message_count: usize,
}

impl Subscriber {
    /// Returns once the stream has sent the current state. xDS sends it also without `needs_snapshot`.
    pub(super) async fn connect(
        testbed: &Testbed,
        interface: Interface,
        app: &str,
        needs_snapshot: bool,
    ) -> Result<Self> {
        if interface == Interface::Xds {
            let mut client =
                AggregatedDiscoveryServiceClient::connect(format!("http://{}", testbed.xds_address)).await?;
            let (requests, receiver) = mpsc::channel(1);
            requests.send(create_request(app, String::new())).await?;
            let responses = client.stream_aggregated_resources(ReceiverStream::new(receiver)).await?.into_inner();
            let mut subscriber = Self::Xds { app: app.to_owned(), requests, responses };
            subscriber.receive_message().await?;
            return Ok(subscriber);
        }
        let filter = (interface == Interface::Watch).then_some(app);
        let mut lines = testbed.get_local_agent().client.watch_changes(filter, needs_snapshot).await?;
        while !matches!(receive_event(&mut lines).await?, WatchEvent::Synced { .. }) {}
        Ok(Self::Watch(lines))
    }

    /// Reads the stream until it has shown `write_count` writes of the probe.
    pub(super) async fn record_arrivals(mut self, write_count: usize) -> Result<Arrivals> {
        let mut arrivals = Arrivals { times: Vec::with_capacity(write_count), message_count: 0 };
        while arrivals.times.len() < write_count {
            if let Some(number) = self.receive_message().await? {
                add_arrival(&mut arrivals.times, number)?;
            }
            arrivals.message_count += 1;
        }
        Ok(arrivals)
    }

    /// Returns the probe's number if the next message has it.
    async fn receive_message(&mut self) -> Result<Option<usize>> {
        match self {
            Self::Watch(lines) => Ok(match receive_event(lines).await? {
                WatchEvent::Upsert(instance) => decode_probe(instance.address.ip()),
                _ => None,
            }),
            Self::Xds { app, requests, responses } => {
                let response = responses.message().await?.context("the xDS stream ended")?;
                requests.send(create_request(app, response.nonce)).await?;
                let [resource] = &response.resources[..] else { bail!("{} resources", response.resources.len()) };
                find_probe(&resource.value)
            }
        }
    }
}

async fn receive_event(lines: &mut JsonLines<WatchEvent>) -> Result<WatchEvent> {
    match lines.next().await?.context("the watch ended")? {
        WatchEvent::Reset => bail!(FellBehind),
        event => Ok(event),
    }
}

fn create_request(app: &str, nonce: String) -> DiscoveryRequest {
    let mut request = DiscoveryRequest::default();
    request.type_url = ENDPOINTS_TYPE_URL.to_owned();
    request.resource_names = vec![app.to_owned()];
    request.response_nonce = nonce;
    request
}

/// Searches the text of the addresses in an encoded resource. Decoding it would cost more than the server's work.
fn find_probe(resource: &[u8]) -> Result<Option<usize>> {
    let find_prefix = |kind| memmem::find(resource, format_segments(&list_prefix_segments(kind, None)).as_bytes());
    ensure!(find_prefix(UNROUTABLE_KIND).is_none(), "an xDS response has an unroutable address");
    let Some(start) = find_prefix(PROBE_KIND) else { return Ok(None) };
    // A short string's length is the byte before it.
    let text = resource.get(start..start + usize::from(resource[start - 1])).context("the address is incomplete")?;
    Ok(decode_probe(str::from_utf8(text)?.parse()?))
}

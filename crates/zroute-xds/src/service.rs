//! The gRPC service: one task per ADS stream, which drives a [`Session`].

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use envoy_types::pb::envoy::service::discovery::v3::aggregated_discovery_service_server::AggregatedDiscoveryService;
use envoy_types::pb::envoy::service::discovery::v3::{
    DeltaDiscoveryRequest, DeltaDiscoveryResponse, DiscoveryRequest, DiscoveryResponse,
};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Request, Response, Status, Streaming};

use crate::assignments::AssignmentCache;
use crate::quota::{MAX_STREAMS, StreamPermit, StreamQuota};
use crate::resources::ResourceType;
use crate::session::Session;
use crate::statistics::{SharedStatistics, is_logged_occurrence};

/// How often the subscribed apps are compared with the table: the longest delay that the server adds to a change.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// One unacknowledged response per type, and a final status.
const RESPONSE_QUEUE_LENGTH: usize = ResourceType::ALL.len() + 1;

type ResponseSender = mpsc::Sender<Result<DiscoveryResponse, Status>>;

/// The extension of a request that identifies its connection.
#[derive(Clone)]
pub(crate) struct ConnectionInfo {
    pub(crate) peer: SocketAddr,
    /// Each stream that has sent a request holds a strong reference, which keeps the connection from being evicted.
    pub(crate) stream_references: std::sync::Weak<()>,
}

#[derive(Clone)]
pub(crate) struct DiscoveryService {
    pub(crate) cache: AssignmentCache,
    pub(crate) statistics: SharedStatistics,
    /// The streams that have sent no request yet, by connection.
    pub(crate) pending_streams: StreamQuota,
    /// The other streams, by node ID. A process may have one connection for each stream.
    pub(crate) active_streams: StreamQuota,
}

#[tonic::async_trait]
impl AggregatedDiscoveryService for DiscoveryService {
    type StreamAggregatedResourcesStream = ReceiverStream<Result<DiscoveryResponse, Status>>;
    type DeltaAggregatedResourcesStream = tokio_stream::Empty<Result<DeltaDiscoveryResponse, Status>>;

    async fn stream_aggregated_resources(
        &self,
        mut request: Request<Streaming<DiscoveryRequest>>,
    ) -> Result<Response<Self::StreamAggregatedResourcesStream>, Status> {
        let connection = request.extensions_mut().remove().ok_or_else(|| Status::internal("no ConnectionInfo"))?;
        let (service, (sender, receiver)) = (self.clone(), mpsc::channel(RESPONSE_QUEUE_LENGTH));
        tokio::spawn(async move {
            service.statistics.access(|statistics| statistics.stream_count += 1);
            tokio::select! {
                Err(status) = service.serve_stream(connection, request.into_inner(), &sender) => {
                    if status.code() != tonic::Code::Ok {
                        // The send fails only if the client is gone or has stopped reading.
                        let _ = sender.try_send(Err(status));
                    }
                }
                () = sender.closed() => {}
            }
            service.statistics.access(|statistics| statistics.stream_count -= 1);
        });
        Ok(Response::new(ReceiverStream::new(receiver)))
    }

    async fn delta_aggregated_resources(
        &self,
        _request: Request<Streaming<DeltaDiscoveryRequest>>,
    ) -> Result<Response<Self::DeltaAggregatedResourcesStream>, Status> {
        Err(Status::unimplemented("incremental xDS is not served; set api_type to GRPC instead of DELTA_GRPC"))
    }
}

impl DiscoveryService {
    /// Runs until the stream ends, and returns its final status.
    async fn serve_stream(
        &self,
        connection: ConnectionInfo,
        mut requests: Streaming<DiscoveryRequest>,
        sender: &ResponseSender,
    ) -> Result<Infallible, Status> {
        let changes = Arc::<Notify>::default();
        let mut session = Session::new(self.cache.clone(), changes.clone(), self.statistics.clone());
        let permit = self.pending_streams.add_stream(&connection.peer.to_string());
        session.handle_request(&self.run_until_eviction(&permit, receive_request(&mut requests)).await?)?;
        drop(permit);

        let permit = self.active_streams.add_stream(session.get_node_id());
        let _stream_reference = connection.stream_references.upgrade();
        let exchange_messages = async {
            loop {
                permit.set_name_count(session.count_names());
                while let Some(response) = session.poll_response() {
                    sender.send(Ok(response)).await.map_err(|_| Status::cancelled("the client closed the stream"))?;
                }
                let scan_time = session.get_next_scan_time();
                tokio::select! {
                    request = receive_request(&mut requests) => session.handle_request(&request?)?,
                    () = changes.notified() => session.handle_change(),
                    () = sleep_until(scan_time.unwrap_or_else(Instant::now)), if scan_time.is_some() => {
                        session.handle_change();
                    }
                    () = sleep(POLL_INTERVAL), if session.lists_apps() => {}
                }
            }
        };
        self.run_until_eviction(&permit, exchange_messages).await
    }

    async fn run_until_eviction<T>(
        &self,
        permit: &StreamPermit,
        operation: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        tokio::select! {
            biased;
            () = permit.wait_for_eviction() => {}
            result = operation => return result,
        }
        let eviction_count = self.statistics.access(|statistics| {
            statistics.eviction_count += 1;
            statistics.eviction_count
        });
        let client = permit.get_client();
        let message =
            format!("the limit of {MAX_STREAMS} ADS streams is reached, and xDS client {client} has the most");
        if is_logged_occurrence(eviction_count) {
            tracing::warn!(eviction_count, "closed a stream: {message}");
        }
        Err(Status::resource_exhausted(message))
    }
}

async fn receive_request(requests: &mut Streaming<DiscoveryRequest>) -> Result<DiscoveryRequest, Status> {
    requests.message().await?.ok_or_else(|| Status::ok(""))
}
